# The cost of the simplifications and the voter rules

The question was whether the fixes that came with format level 5 changed the main job. None of them aimed at speed. e4225d2 and 501d2c7 ran alternately,
three times, on a virtual machine with 32 cores, each with its own benchmark. No answer was wrong and no request failed in any of the 18 runs.

```sh
tessaly bench check --dataset varied --tokens 1000000 --duration 15s
tessaly bench check --dataset varied --tokens 1000000 --duration 11s --fault-at 1s --failover --fault kill-zone
tessaly bench check --dataset varied --tokens 1000000 --duration 12s --restore-bytes 1GiB
```

| Measure | e4225d2 | 501d2c7 |
|---|---|---|
| Wait for the host's CPUs during the three commands, s | 47; 21; 6 | 115; 4; 6 |
| Check p50, ms | 3.5; 3.7; 3.6 | 4.6; 3.5; 3.6 |
| Check p99, ms | 5.9; 7.2; 6.2 | 10.9; 6.4; 6.2 |
| Revocation p99, ms | 14.8; 17.2; 15.0 | 23.7; 16.4; 15.6 |
| CPU per check, µs | 25; 27; 26 | 29; 25; 26 |
| Gateway and store CPU per write, µs | 861; 934; 878 | 764; 890; 918 |
| Zone killed: check p99, ms | 9.7; 10.0; 9.3 | 12.1; 9.0; 8.3 |
| Its longest write, ms | 126; 132; 132 | 127; 130; 215 |
| During a restore: check p99, ms | 173; 103; 38 | 151; 209; 88 |
| Its revocation p99, ms | 291; 264; 241 | 221; 118; 207 |
| That restore, s | 17.0; 14.1; 15.5 | 15.6; 6.6; 13.8 |

Apart from the first run, in which the host was busy, the standard load is unchanged. The longest write of 215 ms occurred once and was not investigated.
The figures during a restore vary too much to rank the versions.

A second comparison, of 0188dd4, repeated the first two commands. Check p99 was 6.0, 6.6 and 6.1 ms, against 6.6, 115 on a stalled host, and 6.1. With a zone killed, the
longest write was 109, 209 and 110 ms, against 132, 127 and 132. So a write of about 210 ms occurred in 2 of 6 runs, and in none of e4225d2's 6. Its cause is unknown.
