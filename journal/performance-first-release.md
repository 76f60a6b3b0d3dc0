# Measurements of the first release

These runs led up to `67ce6ce`, on uniform data and against the targets of that time. [Performance](../docs/performance.md) has the current figures.

[Benchmarks](../docs/benchmarks.md) defines the standard load (180,000 checks/s, 6,000 writes/s, 30 million tokens, three zones 2 ms
apart, with the vault) and the method. No run gave a wrong answer. The main target, a check p99 of 1 ms, is missed at the full size.
[Sizing](../docs/sizing.md) turns these figures into machine counts.

| Measure | Target | Measured | Result |
|---|---|---|---|
| Check p99 / p99.9 | 1 ms / 5 ms | 1.5 ms / 3.8 ms; p99 0.9 to 1.2 ms with 1.5 million tokens and no vault | Missed / met |
| Check p99 and CPU, 10,000 gRPC connections | 2 ms; 25 µs | 37 to 729 ms on a noisy host, 1.8 to 2.2 ms without writes; 38 to 48 µs | Missed |
| Check p99, barrier path | 8 ms | 11.8; 8.5; 6.2 ms on a noisy host; 4.7 to 6.2 ms with up to 600,000 tokens | Met in one of three runs at the full size |
| Revocation p99 | 15 ms | 14.8 ms; 14.5 to 26 ms on a noisy host | Met narrowly, but not on a noisy host |
| Peak checks on 6 gateway cores | 2 million/s; 3 µs each | 2.42 to 2.67 million/s; 1.7 to 2.0 µs | Met |
| CPU per write on all replicas, small / 12 KB | 100 µs / 350 µs | 121 to 128 µs / 247 to 250 µs, at the peak rate | Missed / met |
| A zone is killed or isolated | Other zones fail no check, p99.9 100 ms; writes resume in 1.5 s; the minority refuses in 1 s | None failed, p99.9 24 to 42 ms, but 299 ms in one run; 1.29 to 1.37 s; 0.87 to 0.89 s | Met in five of six runs, with 600,000 tokens on a noisy host |
| A delayed store or a slow disk | The check and revocation targets hold | Slow disk: check p99 2.2 ms, revocation p99 14 ms. Either fault on a noisy host: 4 to 5 ms, 23 ms | Missed |
| Delete and restore 300,000 accounts | 50,000/s; 15 s | 49,600 to 49,900/s of 50,000/s offered; 2.0 to 8.3 s | Met |
| Restore overwritten documents | 40 GB in 120 s, check p99 2 ms; on one machine, half the disk limit | 40.6 GB in 152 s, check p99 17 ms; 0.33 of the limit with 2 GB, check p99 8.5 ms | Missed |
| Vault lag p99; catch-up after a 10-minute outage | 2 s; 2 minutes, while the check and revocation targets hold | 0.6 to 0.7 s; 100 s, with check p99 1.7 ms and revocation p99 34 ms | Lag and catch-up met; latency missed |
| Gateway memory per token; cold start | 64 B; 30 s | 61 to 63 B for the process; 8.1 s | Met |
| 1.8 million checks/s and 60,000 small writes/s | At most 15 machines of 8 cores | 15 machines including the vault's, no failure | Met |
| 400 GB; 100 store nodes | Standard load held; 70% of linear write scaling | Held; 82% with small writes, 67% with 12 KB | Met, except with 12 KB |

## Conditions

Except under [separate machines](#separate-machines), all processes, including the load generator, ran on one AMD EPYC virtual
machine with 32 vCPUs, 125 GiB of memory and one disk. Its host has other tenants. *CPU wait* is the total time that the vCPUs
waited for the host during a group of consecutive runs. Above about 10 s it inflates latencies, and above 200 s, called a *noisy
host* here, by up to ten times. Figures separated by semicolons are separate runs, in order. Latencies are in milliseconds, and
no request failed unless stated. Most runs are smaller and shorter than the standard load, as their commands show.

The [baselines](baseline.md) ran alternately with the stated commit, and ratios are of medians. Part of the gain is the
harness's: later commits confine each process to its own cores, and have a faster delay proxy.

## Checks and revocations

`tessaly bench check` is the full standard load, with 30 million tokens and the vault. `c4d9cfb` lacks the check stream's short time slice; a
temporary change let its three periods share one preload. CPU wait includes the preload of four to five minutes.

| Commit, `--duration` | Check p50 | p99 | p99.9 | Worst second's p99 | Revocation p50 | p99 | Server cores | Vault lag p99 | CPU wait |
|---|---|---|---|---|---|---|---|---|---|
| `1701334`, 180 s | 0.36 | 1.53 | 3.8 | 4.4 | 9.5 | 14.8 | 9.2 | 0.62 s | 94 s |
| `c4d9cfb`, 60 s | 0.42; 0.39; 0.39 | 4.5; 1.74; 1.94 | 10; 3.8; 4.6 | 15; 2.8; 4.3 | 10.2; 9.8; 9.9 | 26; 14.5; 16.1 | 9.9; 9.7; 10.0 | 0.62 s | 593 s |

In the three minutes of the first row, the median second had a check p99 of 1.01, 1.27 and 1.14 ms. Revocations share one disk with the compactions
of three stores and three vault copies; the vault's are [paced](vault-ingest.md#pacing-the-indexs-compactions). The benchmark waits for the stores to finish
the preload's compactions, so a load that follows a bulk import at once is slower.

```sh
tessaly bench check --no-vault --tokens 1500000 --warm-up 3s --duration 10s
```

| | `1701334` | `baseline` | Ratio |
|---|---|---|---|
| Check p50 | 0.33; 0.35; 0.33 | 1.36; 1.56; 1.25 | 0.24 |
| Check p99 | 0.88; 1.18; 0.87 | 8.8; 11.5; 8.1 | 0.10 |
| Check p99.9 | 2.7; 2.9; 2.8 | 15.0; 18.8; 14.5 | 0.19 |
| Revocation p99 | 12.2; 12.9; 12.4 | 47; 54; 48 | 0.26 |
| Server cores | 6.5; 7.0; 6.6 | 15.1; 14.5; 14.6 | 0.45 |
| CPU wait, seconds | 1; 7; not separable | 5; 29; 12 | |

| `tessaly bench check --path barrier` with | Commit | Check p99 | p99.9 | Revocation p99 | CPU wait, seconds |
|---|---|---|---|---|---|
| `--duration 15s`, three periods after one preload of 30 million tokens | `c4d9cfb` | 11.8; 8.5; 6.2 | 18; 14; 10 | 23; 17; 15 | 429 in all |
| `--tokens 600000 --duration 6s` | `898a628` | 4.7 | 7.2 | 12.8 | 0.6 |
| `--tokens 600000 --duration 6s` | `16bfd04` | 42; 23; 21 | 58; 37; 29 | 66; 35; 38 | 492; 247; 268 |
| `--tokens 100000 --accounts 10000 --duration 4s --no-vault` | `f3a56e3` | 6.1; 4.7; 6.2 | 8.3; 7.2; 12.0 | 13.3; 11.1; 12.6 | 74; 25; 8 |

**The barrier path's bottleneck** is the host: the median was 3.4 to 3.8 ms in every period, and each of a barrier's thread wake-ups can wait for a vCPU.

**Memory and cold start.** `tessaly bench check --cold-start` runs gateways without a store. In one run at `7bcc98d` with 30 million tokens, a gateway's process had 61.3 B per
token after the load, and 62.6 B after a restart that took 8.1 s. The index is 49.3 B of that. A process that is also a store had 95 B.

**The check latency's bottleneck.** 0.47% of checks meet a pending change and wait a median of 1.3 ms for its release, by design. That
uses a third to a half of the 1% that may exceed the target; the rest is queueing for cores. The servers' threads wait in the kernel's run queues
for about a quarter of their running time, and at the full size the slow seconds are mostly those with compactions or time lost to the host.
See what was tried for [leases](check-latency.md) and for [barriers](barrier-confirmation.md).

### Latency against load

![Check latency against offered load](latency-against-load.svg)

`tessaly bench check --tokens 600000 --duration 4s --rate RATE` at `898a628`, one run each, with a CPU wait of 14 s
([data](latency-against-load.csv)). From 700,000 checks/s the generator's own lag is about half of the p99, so the curve is an upper bound for the
servers, which used about 8 cores throughout. On a noisy host, `16bfd04` had a p99 of 1.2, 9.0, 8.4, 21 and 31 ms, and failed 8% of checks at 1.5 million/s.

## Throughput and CPU

```sh
tessaly bench write --no-vault --tokens 300000 --accounts 30000 --warm-up 1s --duration 4s --rate 0 [--document-bytes 0]
```

| | `1701334` | `baseline` | Ratio |
|---|---|---|---|
| Small writes, 1,000/s | 85.9; 82.7; 85.4 | 27.5; 26.0; 27.3 | 3.1 |
| Small writes, µs each | 121; 128; 123 | 587; 599; 587 | 0.21 |
| 12 KB writes, 1,000/s | 55.9; 55.6; 57.5 | 19.9; 19.2; 19.8 | 2.8 |
| 12 KB writes, µs each | 250; 247; 249 | 925; 936; 915 | 0.27 |
| µs per write at 6,000/s, in the check runs above | 735; 789; 742 | 1,720; 1,641; 1,695 | 0.44 |

CPU wait was as in the check runs. On a noisy host, `c4d9cfb` needed 136 to 171 µs and 279 to 289 µs. Runs this short include almost no compaction, which adds an estimated 30 µs per replica.
**A write's bottleneck** is system calls, scheduling and Raft messages, which only larger batches share; see
[what was tried](write-path-cost.md).

| `tessaly bench check` with | Commit | 1,000 checks/s | µs each | p99 | CPU wait, seconds |
|---|---|---|---|---|---|
| Peak checks: `--tokens 600000 --accounts 40000 --duration 4s --no-vault --rate 0 --write-rate 0 --gateway-cores 2` | `c4d9cfb` | 2,490; 2,417; 2,672 | 1.9; 2.0; 1.7 | Closed loop | 428; 265; 85 |
| 10,000 connections: `--tokens 600000 --accounts 40000 --duration 5s --protocol grpc --connections 10000 --gateway-cores 5` | `c4d9cfb` | 180; 180; 180 | 48; 47; 45 | 729; 51; 37 | 428; 265; 85 |
| 10,000 connections with `--tokens 200000 --accounts 20000 --write-rate 0`, on another machine | `c4d9cfb`, instrumented | 180; 180; 180 | 39; 39; 38 | 2.0; 2.2; 1.8 | Not recorded |

**The bottleneck with 10,000 connections** is the cost of a message on these machines. A TLS echo server in the same pattern needs 34 µs and has a p99 of 2.5 ms; of a check's
38 µs, the kernel takes 16. With writes, the servers and the generator need about 22 of the 32 vCPUs, and their threads wait in run queues. See
[what was tried](many-connections.md).

### PostgreSQL and Valkey

`TOKENS=300000 DURATION=2s tools/peers/compare.sh tessaly postgresql valkey` at `1cb60b7`, each system on the same six cores, with a
CPU wait of 62; 20; 5 s. The peers are unreplicated and [do less work](../docs/benchmarks.md#postgresql-valkey-and-empty-servers).

| Scenario | Tessaly | PostgreSQL | Valkey | Over PostgreSQL | Over Valkey |
|---|---|---|---|---|---|
| `batched`, 1,000 checks/s | 1,448; 1,584; 1,702 | 402; 468; 534 | 1,358; 1,642; 1,752 | 3.4 | 0.96 |
| `batched`, µs per check | 2.5; 2.2; 2.1 | 14.8; 12.7; 11.1 | 2.7; 2.5; 2.4 | 0.17 | 0.88 |
| `single`, 1,000 checks/s | 166; 181; 203 | 77; 89; 100 | 184; 216; 234 | 2.0 | 0.84 |
| `single`, µs per check | 26.5; 24.3; 22.6 | 77.7; 67.0; 59.6 | 24.5; 22.9; 21.4 | 0.36 | 1.06 |
| `fixed`, p99 | 1.48; 1.14; 1.03 | 1.28; 1.19; 1.21 | 1.36; 0.95; 0.93 | 0.94 | 1.20 |

Only PostgreSQL used all six cores, so the other rates are lower bounds. The generator did not keep Valkey's pipelines full, so
`batched` understates Valkey.

## Faults

![Latency in each second around the loss of a zone](zone-failure.svg)

The plot is the `--failover` run below ([data](zone-failure.csv)): all 180,000 checks/s were answered in every second. Writes wait for the
dead gateway's lease to expire and for elections.

```sh
tessaly bench check --tokens 600000 --accounts 40000 --duration 12s --fault-at 2s --fault FAULT    # 5cbe86d
tessaly bench check --tokens 600000 --duration 13s --fault-at 3s --fault FAULT                     # 16bfd04
tessaly bench check --tokens 150000 --accounts 30000 --duration 11s --fault-at 1s --fault FAULT    # b0fad14
```

The figures cover the callers of the surviving gateways for 10 s after the fault. The runs at `5cbe86d` and `16bfd04` had a noisy host.

| Fault | Commit | Check p99 | p99.9 | Revocation p99 | Longest write | Minority's first refusal |
|---|---|---|---|---|---|---|
| `kill-zone` | `5cbe86d` | 21; 20; 19 | 42; 33; 299 | 987; 999; 987 | 1,319; 1,368; 1,294 | |
| `kill-zone --failover` | `16bfd04` | 17 | 25 | 983 | 1,335 | |
| `isolate-zone` | `5cbe86d` | 19; 19; 15 | 31; 27; 24 | 983; 991; 1,008 | 1,303; 1,327; 1,368 | 873; 889; 872 |
| `delay-apply` | `16bfd04` | 4.8 | 17 | 23 | 49 | |
| `slow-disk` | `16bfd04` | 4.4 | 6.9 | 23 | 55 | |
| `slow-disk` | `b0fad14` | 2.2; 2.3; 2.2 | 4.7; 4.3; 4.6 | 14.0; 14.1; 14.0 | 25; 26; 28 | |

The cause of the p99.9 of 299 ms, which about one run in six shows, is not isolated. The target with a slow store inherits the miss of the check latency: on the noisy host,
its runs were no slower than those without a fault. The [journal](fault-findings.md) has the findings under faults.

## Restores

```sh
tessaly bench restore --tokens 1000000 --warm-up 2s                                                   # deleted accounts
tessaly bench restore --tokens 300000 --warm-up 2s --bytes 500000000 --overwrite-document-bytes 100   # overwritten documents, at a quarter of its bytes
```

| | `5cbe86d` | `baseline-vault` | Ratio |
|---|---|---|---|
| Deleted accounts: seconds | 8.3; 3.2; 3.6 | 7.2; 10.0; 7.7 | 0.47 |
| Deletes per second | 49,626; 49,867; 49,844 | 49,395; 48,109; 49,597 | 1.01 |
| Check p99 during the restore | 29; 6.2; 8.4 | 196; 391; 153 | 0.04 |
| Revocation p99 during the restore | 92; 27; 35 | 295; 428; 270 | 0.12 |
| Overwritten documents: seconds | 6.7; 5.9; 4.8 | 16.8; 7.6; 4.5 | 0.78 |
| Share of the disk limit | 0.26; 0.28; 0.32 | 0.09; 0.20; 0.42 | 1.4 |
| Check p99 during the restore | 121; 14; 8.7 | 9,437; 198; 84 | 0.07 |
| Revocation p99 during the restore | 210; 65; 65 | 10,551; 393; 217 | 0.16 |
| CPU wait, seconds | 1,017; 541; 326 | 705; 842; 303 | |

The host was noisy, and the baseline's first document restore failed 2.8 million requests. No restore had a mismatch. In the quietest pair, documents were restored
6% more slowly than at the baseline, because stores [pace](background-pacing.md) a restore to protect live traffic.

At the full 2 GB (`--tokens 3000000 --bytes 2000000000`, one run at `b0751b5` on a busy machine), the restore reached 118 MB/s, or 0.33 of the disk limit, with a check p99 of
8.5 ms and a revocation p99 of 111 ms. **The bottleneck for overwritten documents** is CPU: three vault nodes and the delay proxy saturate the six cores that they share. A store's processors are all
busy, or its collector is marking, for more of the time than a p99 allows. See [what was tried](restore-throughput.md).

## Vault outage

```sh
tessaly bench check --tokens 3000000 --document-bytes 1024 --fault isolate-vault --fault-duration 10m
```

In one run at `9e7f8f3`, the gap was reported after 10.0 s, the vault caught up in 100 s, and no gap was permanent. None of 128 million checks and
4.3 million writes failed. Test suites shared the machine for the first minutes of the outage.

| Period | Check p99 | p99.9 | Revocation p99 | Longest write |
|---|---|---|---|---|
| Outage | 3.1 | 8.4 | 18 | 279 |
| Catch-up | 1.7 | 6.2 | 34 | 279 |

The catch-up ran at its minimum pace. It shares the stores' cores and the one disk with live traffic; see
[what was tried](background-pacing.md).

## Separate machines

These AMD EPYC virtual machines have 24 GiB disks and communicate through a user-space tunnel that uses their own cores. **A bare TCP round
trip has a p99 of 3 to 13 ms when idle, and 5 to 20 ms under load**, so the latencies say little about the check and revocation targets. The
[journal](separate-machines.md) has the commands and the failed configurations.

**400 GB.** Commit `10ff216`, 30 million tokens, 84 shards, 6 gateways of 8 vCPUs, and 42 stores and 42 vault nodes of 2 vCPUs.
The disks' size dictated those counts. Loading took 449 s. `bench restore` had uncommitted changes to its set-up and verification, which the journal lists.

| At the standard load | Check p99 | p99.9 | Revocation p99 | Result |
|---|---|---|---|---|
| Three runs of 60 s | 14.5; 15.0; 13.4 | 27; 24; 26 | 49; 54; 44 | No failure; vault lag p99 0.67 s |
| 300,000 accounts deleted and restored | 23.7 | 39 | 159 | 49,581 deletes/s; restored in 2.0 s |
| 40.6 GB restored at `0f66f2d`, on other machines | 16.6 | 70 | 373 | 152 s, with no failure; the pacer yields to the saturated stores |
| The same at `10ff216`, before it yielded | 10.6 | 35 | 379 | 112 s; the stores were saturated, and 201 of 782,210 writes timed out |
| A zone is lost | 13.3 | 25 | 864 | No failure; the longest write took 1.52 s |

**Ten times the traffic.** 6 gateways, 6 stores and 3 vault nodes of 8 vCPUs. No request failed.

| Commit | Tokens, duration | Check p99 | Revocation p99 | Gateway and store cores |
|---|---|---|---|---|
| `353594d`, whose client was set to four streams per gateway | 30 million, 60 s | 31; 31; 36 | 53; 53; 60 | 34 to 35 |
| `c4d9cfb`, with default settings | 3 million, 30 s | 104 | 173 | 30 |

In the last run, four gateways had a check p99 of 17 to 24 ms. Of the other two, one lost 13% of its time to its host, and one had a late generator.

**102 stores.** Stores of 1 vCPU with two shards each, 9 gateways, no vault, closed loop for 12 s, at `43f1023` plus a change to the
probe interval. The two sizes did not alternate.

| 1,000 writes/s | 12 stores | 102 stores | Share of linear |
|---|---|---|---|
| Small | 20.8; 18.9; 20.7 | 156; 145; 143 | 82% |
| 12 KB | 13.0; 11.5; 9.6 | 65.7; 66.7; 60.8 | 67% |

At 102 stores, up to 770 writes per run timed out and up to 55 of 24,000 checks were refused. **The bottleneck** is probably the slowest of 34 replica sets,
which determines a closed loop's rate because placement ignores a machine's speed. On one machine, slowing one of four sets cut a closed loop from 15,245 to 5,933
writes/s, while an open loop committed 14,894.

## Rooflines

The limits are estimates for the 32-vCPU machine, derived in the linked entries. Only 12 KB writes reach a factor of two.

| Path | Limit | Measured | Factor |
|---|---|---|---|
| [Check](check-latency.md#roofline-and-what-remains), median latency | 0.15 ms | 0.36 ms | 2.4 |
| [Small write](write-path-cost.md#roofline), CPU on all replicas | 51 µs | 123 µs | 2.4 |
| 12 KB write, CPU on all replicas | 135 µs | 249 µs | 1.8 |
| [Vault ingest](vault-ingest.md#the-limit), CPU per write on three copies | 30 µs | 120 µs | 4 |
| [Restore](restore-throughput.md), at nine disk writes per byte | 335 to 390 MB/s | 118 MB/s | 3 |

## Other operations

`go test ./tests -run '^$' -bench Scale -benchtime 1x -timeout 2h`, one run on a busy machine, where a factor of two or three in time is noise.
The listings, the export and the restore are from 32 cores at `f485c33`, and the rest from 8 cores at `e48c3e0`. A CPU ratio of 10 is linear, and 1 constant. The [journal](operation-scaling.md) has every step.

| Operation | Size | Time | At ten times the size | Server CPU ratio |
|---|---|---|---|---|
| Read an account | 20,000 accounts | 3.9 ms | 6.1 ms | 1.6 |
| List all accounts | 20,000 | 0.18 s | 1.6 s | 8.7 |
| Export | 20,000 | 1.3 s | 15 s | 11 |
| List an account's tokens | 10,000 | 0.10 s | 0.95 s | 10.5 |
| Revoke an account's tokens | 10,000 | 25 ms | 14 ms | |
| Revoke a prefix | 2,000 earlier revocations | 20 ms | 13 ms | 0.9 |
| Sweep tokens that expired at once | 100,000 | 3.8 s | 19 s | 11 |
| Plan the restore of an account's tokens | 10,000 | 0.20 s | 1.7 s | 8.6 |
| Restore them | 10,000 | 1.5 s | 8.1 s | 6.4 |
| Restart a node after a crash | 200,000 tokens | 1.2 s | 4.1 s | 2.9 |
| Rebuild a node from an empty disk | 200,000 tokens | 6.1 s | 8.4 s | 3.8 |

A narrow restore from a long history reads [under four bytes per restored byte](../docs/vault.md#capacity).
