# The cost of the fixes since 61c3ceb4

**Question.** The fixes add work to the main job: a use's time in each check, the tracking of backlogs and of voters' progress, space reservations, and a test for gaps
in time. Do they slow it?

**Method.** 61c3ceb4 and b5984672 ran alternately, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. Semicolons separate the runs.

```sh
tessaly bench check --dataset varied --tokens 600000 --duration 12s
tessaly bench check --dataset varied --tokens 300000 --warm-up 3s --duration 9s --fault-at 1s --failover --fault kill-zone
```

| Measure | 61c3ceb4 | b5984672 |
|---|---|---|
| Check p99, ms | 7.5; 7.0; 6.4 | 6.7; 6.4; 6.4 |
| Revocation p99, ms | 9.8; 9.6; 8.7 | 9.0; 8.2; 9.1 |
| CPU per check, µs | 15.2; 15.1; 13.5 | 13.5; 13.4; 13.1 |
| CPU per write, µs | 1,064; 1,127; 1,107 | 1,168; 1,132; 1,134 |
| Zone killed: check p99, ms | 6.6; 6.9; 6.7 | 7.1; 6.7; 6.1 |
| Zone killed: longest write, ms | 99; 121; 112 | 126; 115; 113 |

No answer was wrong, and no request failed.

**Result.** The latencies are within the noise. CPU per write is 2% higher in the median, and CPU per check lower. The benchmark charges to the writes whatever the checks
do not explain, and the total CPU time of the runs did not rise, so those two may only have traded places. The runs are short and small, and do not separate the fixes.

**With a restore.** 61c3ceb4 and 66b4b5cd ran in the same way, with `--tokens 600000 --restore-bytes 1GiB --duration 15s`. Each restored 420 MB, with no mismatch, wrong
answer or failed request.

| During the restore | 61c3ceb4 | 66b4b5cd |
|---|---|---|
| Duration, s | 15.1; 9.6; 8.4 | 6.5; 14.7; 13.0 |
| Check p99, ms | 17.7; 16.1; 15.9 | 19.5; 16.6; 15.6 |
| Revocation p99, ms | 98; 114; 91 | 198; 131; 126 |

The durations overlap. The revocation p99 was higher in all three runs, and the cause was not looked for then. A [later trace](bulk-disk-bursts.md) points to the machine's disk.

## After the fixes of overload and space

Three alternating runs of 61c3ceb4 and 7f7f1672 on one machine of 32 cores, whose host withheld 120 to 210 s of CPU time in five of the six runs. No answer was wrong, and no record differed.

```sh
tessaly bench check --dataset varied --accounts 70000 --tokens 1000000 --duration 20s --restore-bytes 1GiB --json
```

| | 61c3ceb4 | 7f7f1672 |
|---|---|---|
| Check p99, ms | 51; 31; 33 | 25; 23; 10 |
| Revocation p99, ms | 142; 424; 155 | 1,556; 91; 45 |
| The vault's lag p99, s | 1.3; 1.4; 2.3 | 3.5; 1.1; 0.8 |
| The restore, s | 10; 15; 11 | 18; 13; 16 |
| Failed requests | 0; 0; 0 | 11,192; 0; 0 |

The first run of 7f7f1672 had a write p99 of 2 s during the restore, and the most withheld time. Its failures are unexplained, because the reasons were not kept. Its last run was the only one on a quiet host.
