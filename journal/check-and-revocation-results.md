# Check and revocation results

The release e4225d2 ("old") and main ("new") ran alternately, three times, on an AMD EPYC virtual machine with 32 vCPUs. No answer was wrong, and no restore had a mismatch.
Latencies are in milliseconds. A failed check counts as 2,007.

```sh
bench="tessaly bench check --dataset varied --json"
$bench --tokens 1000000 --duration 15s
$bench --tokens 600000 --warm-up 4s --duration 11s --fault-at 1s --failover --fault kill-zone
$bench --tokens 1000000 --duration 12s --restore-bytes 1GiB
$bench --protocol fleet --tokens 600000 --warm-up 5s --duration 6s   # e4225d2: this generator, with --server-binary
$bench --protocol http --rate 60000 --write-rate 2000 --tokens 300000 --warm-up 3s --duration 5s
$bench --rate 0 --write-rate 0 --gateway-cores 2 --tokens 300000 --warm-up 2s --duration 3s
go test -tags testhooks ./tests -run '^$' -bench TokenEndpoint -benchtime 24000x
```

Revocations take about half as long, and a batched check half the CPU. The standard load's check latency and the peak rate did not improve, and CPU per write rose in every run without saturation.

## Steady loads, at 5247d306

The vCPUs waited for the host for 380, 32 and 22 s in the old runs, and for 26, 181 and 1 s in the new ones. No write failed. Failed checks found no idle connection within 1 s.

| Run | Checks/s | Check p50/p99/p99.9 | Revocation p50/p99 | µs per check/write | Server cores | Failed checks |
|---|---|---|---|---|---|---|
| Standard old 1 | 180028 | 4.8/11.2/17.02 | 13.63/23.55 | 27.75/763 | 10.16 | 0 |
| Standard old 2 | 180075 | 3.69/6.88/11.71 | 11.26/16.64 | 28.12/857 | 10.77 | 0 |
| Standard old 3 | 180062 | 3.6/6.46/9.98 | 11.01/15.74 | 27.66/867 | 10.73 | 0 |
| Standard new 1 | 180237 | 3.76/7.1/10.37 | 5.12/8.83 | 13.76/1050 | 9.33 | 0 |
| Standard new 2 | 180237 | 4.64/10.37/14.59 | 6.27/13.05 | 14.54/1036 | 9.44 | 0 |
| Standard new 3 | 180237 | 3.46/6.5/9.92 | 4.67/8.7 | 12.7/957 | 8.53 | 0 |
| Fleet old 1 | 78549 | 2007/2007/2007 | 32.51/81.92 | 46.28/532 | 12.12 | 608903 |
| Fleet old 2 | 99304 | 1114/2007/2007 | 13.95/22.02 | 61.64/445 | 14.34 | 484374 |
| Fleet old 3 | 102526 | 1114/2007/2007 | 13.38/23.93 | 60.95/472 | 14.37 | 465039 |
| Fleet new 1 | 180033 | 128/346/371 | 10.49/22.14 | 62.01/749 | 16.25 | 0 |
| Fleet new 2 | 148535 | 1065/2007/2007 | 16.0/34.3 | 70.49/289 | 15.01 | 188987 |
| Fleet new 3 | 180033 | 10.24/103/121 | 7.93/17.02 | 55.98/858 | 15.78 | 0 |
| HTTP old 1 | 59994 | 4.48/24.45/37.12 | 12.61/24.96 | 156.87/741 | 11.11 | 0 |
| HTTP old 2 | 59915 | 3.55/20.09/27.65 | 10.18/18.18 | 156.55/1131 | 11.87 | 0 |
| HTTP old 3 | 59887 | 3.33/11.71/15.17 | 9.79/14.85 | 144.57/1218 | 11.32 | 0 |
| HTTP new 1 | 60203 | 3.31/4.67/5.82 | 4.45/6.62 | 87.87/1648 | 8.77 | 0 |
| HTTP new 2 | 60203 | 4.08/8.03/10.88 | 6.43/12.73 | 93.54/1642 | 9.16 | 0 |
| HTTP new 3 | 60203 | 3.15/4.67/6.94 | 4.08/9.21 | 75.36/1385 | 7.5 | 0 |
| Peak old 1 | 1102712 | 6.82/14.59/20.73 | - | 4.73 | 5.21 | 0 |
| Peak old 2 | 1045286 | 7.17/15.74/20.35 | - | 4.95 | 5.17 | 0 |
| Peak old 3 | 1221554 | 6.14/12.99/17.92 | - | 4.14 | 5.06 | 0 |
| Peak new 1 | 1118614 | 6.72/12.93/20.48 | - | 3.95 | 4.42 | 0 |
| Peak new 2 | 960738 | 7.81/16.38/24.7 | - | 4.77 | 4.58 | 0 |
| Peak new 3 | 1209245 | 6.17/11.97/18.18 | - | 3.55 | 4.29 | 0 |

Except in the fleet, each version used its own generator. Over HTTP, the old one's scheduling lag had a p99 of 14.4, 14.1 and 5.6 ms, and the new one's 0.4, 1.3 and 0.4.
Much of that row's latency gain may therefore be the generator's.

## Faults and restores, at 120f0769

The vCPUs waited for 364, 232 and 2 s in the old runs, and for 630, 243 and 3 s in the new ones, which include the token endpoint.
Latencies are those of `fault.all` and `restore_traffic`. Failures and the vault's lag cover the whole run.

| Run | Check p50/p99/p99.9 | Revocation p50/p99 | Longest write | Failed checks/writes | Vault lag p99, s | Restore, s |
|---|---|---|---|---|---|---|
| Zone old 1 | 6.08/18.3/28.29 | 16.13/36.35 | 124 | 0/0 | 0.62 | - |
| Zone old 2 | 5.28/13.82/23.42 | 14.4/28.67 | 153 | 0/0 | 0.64 | - |
| Zone old 3 | 4.38/11.07/18.43 | 12.35/25.21 | 222 | 0/0 | 0.63 | - |
| Zone new 1 | 8.83/24.32/37.38 | 13.63/38.66 | 149.5 | 0/0 | 0.63 | - |
| Zone new 2 | 4.83/12.1/18.69 | 7.52/19.71 | 128 | 0/0 | 0.63 | - |
| Zone new 3 | 3.74/8.38/13.38 | 5.54/15.42 | 89 | 0/0 | 0.61 | - |
| Restore old 1 | 9.6/111.1/226.3 | 61.44/325.63 | 426 | 0/0 | 2.22 | 16.17 |
| Restore old 2 | 6.88/30.34/47.36 | 80.89/393.21 | 1499 | 6579/0 | 1.48 | 18.2 |
| Restore old 3 | 4.58/24.45/51.71 | 56.58/473.09 | 2179 | 0/701 | 1.78 | 15.23 |
| Restore new 1 | 9.92/39.94/74.24 | 69.63/181.25 | 254 | 0/0 | 1.6 | 14.68 |
| Restore new 2 | 8.83/28.03/43.52 | 40.96/98.3 | 124 | 0/0 | 0.86 | 10.89 |
| Restore new 3 | 5.89/18.94/29.57 | 9.47/25.73 | 50 | 0/0 | 0.96 | 6.49 |

Over the whole run, the longest write with a zone killed was 182, 142 and 97 ms (old: 142, 164 and 222). With a restore, revocation p99 was 171, 95 and 94 ms (old: 365, 381 and 467).

## The token endpoint

Each run has 6,000 issuances/s for 4 s, and none had a failure. Cells are p99. The first column of figures is from "Record the use of a client secret that only authenticates", and the second
follows "Spread the token endpoint's refusals over time". They did not alternate, so the difference may be the host's. A flood has 2,000 callers, sends 16,000 to 19,000 requests/s, and shares a process with the measuring client.

| Measure | cd94f904 | 120f0769 |
|---|---|---|
| `POST /v1/tokens` | 17.7; 23.8; 13.0 | 27.1; 14.9; 14.9 |
| The endpoint, whose target is within 2 ms of that | 18.4; 20.9; **17.6** | 22.4; 14.7; 13.6 |
| Checks beside it | 8.2; 9.5; 7.2 | 9.4; 5.9; 5.3 |
| Flood of wrong secrets: checks | 25.9; 38.9; 15.4 | 32.3; 16.4; 11.2 |
| Its issuances | 58; 96; 38 | 70; 31; 23 |
| One workload in a loop: checks | 32.3; 36.4; 17.8 | 56.6; 24.2; 16.6 |
| Its issuances | 88; 90; 68 | 80; 42; 47 |
