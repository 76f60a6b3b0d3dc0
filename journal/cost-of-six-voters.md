# The cost of six voters

The target is check and revocation p99 within 10% of three voters on the same six nodes, and CPU per write within 50%.

One binary, 673a5fc, ran with each setting alternately, three times, on a quiet virtual machine with 32 cores. No answer was wrong, and no request failed.

```sh
tessaly bench check --dataset varied --tokens 1000000 --duration 15s --nodes-per-zone 2 --voters-per-zone 1   # or 2
```

| Measure | Three voters | Six voters | Ratio of the medians |
|---|---|---|---|
| Check p50, ms | 7.4; 6.0; 5.9 | 8.6; 7.9; 8.1 | 1.35 |
| Check p99, ms | 19.8; 13.8; 13.7 | 26.0; 25.1; 24.5 | **1.82** |
| Revocation p99, ms | 34.3; 26.0; 25.6 | 44.0; 40.5; 43.0 | **1.66** |
| Gateway and store CPU per write, µs | 443; 435; 432 | 493; 511; 478 | 1.13 |
| Server CPU per check, µs | 63; 64; 66 | 67; 68; 72 | 1.08 |
| Busy server cores | 15.0; 15.0; 15.4 | 15.7; 16.2; 16.7 | 1.08 |

The host delayed the first run's CPUs by 18 s, and the others' by about 1 or 2 s.

The CPU target is met, and both latency targets are missed. Six nodes already keep 15 cores busy with three voters, and a check costs 64 µs instead of the
25 µs of three nodes. So the likely cause of the longer tail is 8% more work on nearly saturated processes, not the larger quorum. That was not isolated.
Measure again once a probe's cost no longer grows with shards and stores.
