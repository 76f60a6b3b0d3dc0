# Separate machines

## Problem

Every other measurement ran all nodes on one machine, where a killed process loses no unsynced write, a link costs
nothing, and `tessaly dev` does the set-up. These runs follow the documents on separate machines instead. The second series comes first; the
[first series](#the-first-series) preceded the work on speed.

## Hardware

Virtual machines on AMD EPYC hosts, with 4 GiB per vCPU and 24 GiB of free disk each. All traffic passes through a
user-space tunnel, which takes 0.3 to 0.5 cores on a loaded node. Processors differ by up to a factor of two between
machines, and steal time reached 10%. No delay was added between zones. **The latencies here are not those of a real network.**

| Floor | Measured |
|---|---|
| TCP round trip, idle, five pairs | p50 1.7 to 2.2 ms, p99 3.2 to 3.6 ms, also inside a zone |
| The same from generator to server, at the standard load | p50 2.3 to 4.0 ms, p99 6.3 to 10.9 ms |
| One TCP stream | 207 to 232 MB/s inside a zone; 37 to 71 MB/s between zones, while the sender also received a stream |
| Disk | 194 to 238 MB/s; 0.3 to 0.5 ms per synced 4 KiB write |

## The full data set

Commit 10ff216, 84 shards, default configuration. The number of machines follows from their 24 GiB disks, not from the load.

| Machines | vCPU each | Process cores at the standard load | Resident memory | Disk after the load |
|---|---|---|---|---|
| 42 stores | 2 | 0.32 to 0.70, median 0.54 | 0.7 to 0.9 GiB; 2.6 GiB in a restore | 11.1 GiB, of which 0.8 log |
| 6 gateways | 8 | 1.2 to 1.5 | 2.3 to 2.7 GiB, 80 B per token | none |
| 42 vault nodes | 2 | 0.07 to 0.23 | 0.3 GiB; 0.6 GiB in a restore | 12.3 GiB |

The disks also hold the 42 GB of the two incidents below, which were written during the load. Six generators of 4 vCPU used one gateway
each. The TCP round trip from generator to gateway had a p50 of 2.3 to 3.4 ms and a p99 of 5.2 to 8.6 ms when idle, and 1.7 to 3.9 ms and
5.4 to 12.8 ms at the standard load.

```sh
tessaly bench load  --config client.toml --state-file dataset.json --worker-index $I --worker-count 6 --endpoint $GATEWAY --preload-document-bytes 12500
tessaly bench check --config client.toml --state-file dataset.json --worker-index $I --worker-count 6 --endpoint $GATEWAY --start-at $T --json
# On a seventh machine, while the six run bench check:
tessaly bench restore --config client.toml --vault-config vault-client.toml --tokens 15000 --rate 1000 --write-rate 0 --preload-document-bytes 3072
tessaly bench restore --config client.toml --vault-config vault-client.toml --tokens 15000 --rate 1000 --write-rate 0 \
    --bytes 40000000000B --overwrite-document-bytes 100
```

Loading 2 million accounts, 30 million tokens and 400 GB of documents took 449 s, with the loaders on the gateways' machines. To save
machine time, `bench restore` was built with three changes that are not committed: it waits for a file between writing its records and
starting its load, has 36 batches in flight instead of 12, and compares 1,536 accounts at once instead of 256.

No answer was wrong, and no check failed. Latencies are in milliseconds, over the whole run.

| Run | Seconds | Check p50 / p99 / p99.9 / maximum | Revoke p50 / p99 | Failed writes | Vault lag p99 |
|---|---|---|---|---|---|
| Standard load | 60 | 2.8 / 14.5 / 27 / 143 | 17 / 49 | 0 | 0.67 s |
| The same | 60 | 2.8 / 15.0 / 24 / 66 | 18 / 54 | 0 | 0.67 s |
| The same | 60 | 2.5 / 13.4 / 26 / 99 | 16 / 44 | 0 | 0.66 s |
| With 300,000 accounts deleted, restored and read back | 40 | 3.2 / 23.7 / 39 / 148 | 32 / 159 | 0 | 0.77 s |
| With 40.6 GB restored | 130 | 1.9 / 10.6 / 35 / 705 | 51 / 379 | **201 of 782,210** | 4.1 s |
| The same on new machines, at 0f66f2d | 160 | 2.9 / 16.6 / 70 / 688 | 51 / 373 | 0 | 5.2 s |
| A zone is lost, and the other two take the whole load | 25 | 2.3 / 13.3 / 25 / 1,376 | 14 / 864 | 0 | 0.77 s, two copies |
| The zone returns, at three quarters of the load | 50 | 2.1 / 10.7 / 18 / 201 | 14 / 78 | 0 | |

- **Standard load.** In the first run, each generator's check p99 (10 to 21 ms) was 1.5 to 2.1 times the p99 of a bare round trip on its link.
- **Accounts.** They were deleted at 49,581/s and restored in 2.0 s, of which the plan took 0.7 s. The job wrote 38 MB, so it did not
  rewrite the documents. Revocation p99 was at most 112 ms in any second until then; the rest of the tail came from reading the accounts back.
- **Documents.** 112.3 s, or 361 MB/s, with a plan of 2.5 s and no mismatch in 3.26 million documents. The stores were saturated, with 26% of
  a profile in compaction. The failed writes took 2 to 3.6 s. In that period stores handed over about 30 leaders because their apply queues were
  full: the minimum restore rate, 32 MiB/s, is about all that two vCPUs apply. The gateway stall of the first series did not recur, and stays
  unexplained.
- **Documents, at 0f66f2d.** Since eafb7b1 the minimum rate yields to an overloaded store. On a second full load (488 s) the restore took
  **151.6 s**, or 268 MB/s, with no mismatch. No write failed, the longest took 1.35 s, and 6 leaders were handed over. So on these stores the goal of
  120 s is met only at the cost of write timeouts, and is now missed. The two runs used different machines, so part of the difference may be theirs.
  Both miss the goal of a check p99 of 2 ms, which is below the network's round trip.
- **Zone.** Its 30 machines were cut off and then lost power. The longest write took 1.52 s. Check p99.9 over the run's 25 s is within the goal
  of 100 ms, but was 1.2 s in the worst second. The zone's gateways were ready, and the cluster healthy, 17 s after their start; the vault had no gap.
  One of the four generators missed the start of the last run.

## Ten times the traffic

Commit 353594d, machines of 8 vCPU, 30 million tokens without documents, and three vault nodes. Each run lasts 60 s. The TCP round trip
had a p99 of 3 to 5 ms when idle, and of 7 to 20 ms under this load.

```sh
tessaly bench check --config client.toml --state-file dataset.json --worker-index $I --worker-count $WORKERS --endpoint $GATEWAY \
    --start-at $T --rate 1800000 --write-rate 60000 --document-bytes 0 --connections $STREAMS
```

| Machines, without the vault's three | Shards | Streams per gateway | Check p50 / p99 / p99.9 | Revoke p50 / p99 | Failed checks | Gateway and store cores |
|---|---|---|---|---|---|---|
| 6 gateways, 6 stores | 24 | 4 | 6.4 / 31 / 64 | 26 / 53 | 0 | 34 |
| The same | 24 | 4 | 7.1 / 31 / 83 | 27 / 53 | 0 | 35 |
| The same | 24 | 4 | 6.1 / 36 / 77 | 28 / 60 | 0 | 35 |
| 9 gateways, 6 stores | 24 | 4 | 4.9 / 26 / 80 | 27 / 56 | 0 | 39 |
| 9 gateways, 6 stores | 24 | 1 | 11 / timeout | 26 / 52 | 2.6% | 36 |
| 15 of both roles | 30 | 1 | 8.1 / 383 / timeout | 41 / 172 | 0.2% | 46 |

The goal is met with 15 machines including the vault's. No write failed and no answer was wrong. A gateway used 2.6 to 3.5 cores and
2.2 GiB, a store 2.6 to 3.3 cores and 1.7 GiB, and a vault node 1.8 to 3.5 cores; vault lag p99 was 0.65 s.

The runs with one stream failed on machines that were 40 to 67% busy. One goroutine serves a check stream, and in a profile at 200,000 checks/s
it ran for 7.9 of 8 s. So on these machines a caller needs a stream for about every 100,000 checks/s. The first series blamed the machines' total
CPU; its run with more streams was worse, so that was probably true at its 71 cores. Separate roles cost less than combined ones, probably because every
write goes to 6 lease holders instead of 15. In the combined run the vault had not yet caught up with the preload, and lagged by up to 49 s.

### With default settings

The client now [adds streams by itself](client-check-path.md), so `--connections` no longer applies to it. Commit c4d9cfb ran the command above without that flag and with
`--duration 30s`, on new machines: 6 gateways, 6 stores, 3 vault nodes and 6 generators, all of 8 vCPU, with 24 shards and the default configuration.
**This is one run of 30 s with 3 million tokens.** Three runs with 10 million were planned, but most of the machine time went by idle before the set-up.

| Checks/s | Writes/s | Failed or wrong | Check p50 / p99 / p99.9 / maximum | Revoke p50 / p99 | Vault lag p99 | Gateway and store cores |
|---|---|---|---|---|---|---|
| 1,799,814 | 59,999 | 0 | 6.4 / 104 / 256 / 412 | 27 / 173 | 0.63 s | 30 |

The goal is met without an option. A gateway used 2.2 to 3.2 cores, a store 1.9 to 2.6, a vault node 1.2 to 1.4, and a generator 3.0 to 4.1.
The medians are those of the earlier runs, but both p99s are about three times as high. The tail comes from two of the six pairs of generator and gateway:

| Pair | Check p50 / p99 | Revoke p99 | Generator's scheduling lag p99 | Gateway's machine: idle, steal time |
|---|---|---|---|---|
| Four pairs | 4.9 to 5.6 / 17 to 24 | 43 to 66 | 0.6 to 3.9 | 43 to 48%, 1 to 3% |
| The fifth | 9.8 / 74 | 197 | 28 | 58%, 1% |
| The sixth | 26 / 224 | 257 | 8.9 | 32%, 13% |

The fifth pair's generator sent late, and the sixth pair's gateway lost time to its host, as did one store (16%). So the machines are the likely cause, but it
was not isolated: no profile was taken, the bare round trip was not measured, and the old commit did not run on these machines. For the same reason, and with a
tenth of the tokens, the 30 cores against 34 to 35 are not evidence of a gain. The achieved mix had 7.6% invalid and 2.5% recently written tokens, against the nominal 5% and 1%.

## Randomized faults

Two clusters received the same faults, each with a recorder on a machine of its own. Odd seeds ran on three nodes of both roles with small log
segments and memtables, and even seeds on six stores and three gateways with the defaults. Each had three vault nodes, and machines of 1 or 2 vCPU.

```sh
tessaly verify --config client.toml --vault-config vault-client.toml --seed SEED --duration D
```

A fault began every 7 to 11 s. Every run drew from power loss of one machine, of a zone and of all 18 machines in one step; the last happened
19 times to each cluster. A power loss kills the processes, drops unsynced writes and clears the runtime directory.

| Seeds | Commit | Seconds each | Further faults | Operations | Restores | Result |
|---|---|---|---|---|---|---|
| 9201, 9202 | e382e0d | 540 | Symmetric, one-way and partial partitions, pauses, 30 IOPS; one at a time | 991,500; 1,035,428 | 210; 197 | passed |
| 9203, 9204 | 0f66f2d | 540 | Partitions, 100 to 200 IOPS and packet loss, which stay in force during power losses | 965,988; 964,979 | 162; 139 | passed |
| 9205, 9206 | 59d5d3b | 330 | Partitions, pauses, a zone with 80 to 120 ms of delay and packet loss; on the previous runs' data | 595,172; 580,599 | 138; 121 | passed |

That is 47 minutes of recording in 23.5 minutes of elapsed time. A rehearsal (seed 9101, 1b62674, 200 s) passed too, and no other run was made. No
node logged a panic. `minority_refusal`, `availability` and `node_health` were not exercised, and no clock was stepped.

## 102 stores

The goal is a write rate of at least 70% of linear from 12 stores. A rehearsal with 105 processes and 408 shards on one machine
formed in 1.7 s, and showed that an idle store used 0.2 cores, largely for probes. The separate machines had one vCPU per store,
so that the stores and nothing else set the rate. Such a machine is 73% busy and 23% stolen at saturation, and the process gets
0.33 cores; the tunnel and the virtual machine take the rest.

### Every flush caused elections

Twelve saturated stores refused 1 to 11% of the checks, and elected about 270 leaders in 90 s. The elections came on all stores
in the same seconds, 30 s apart, which is the flush interval. The machines did not stall: a sleeping process woke at most 24 ms late.

| Tried | Result |
|---|---|
| `GOMAXPROCS=4` on the one core | Worse: 253 handovers in 35 s, because the measured fsync latency then includes the wait for the core |
| `election_timeout = "1s"` | No elections, but 3% of the checks still failed |
| An execution trace | Network readers were runnable for 200 to 490 ms each, while no goroutine ran longer than 30 ms |

Pebble builds a table on one goroutine and writes it on another, and the two wake each other for each block: 2,718 times in 650 ms.
A woken goroutine inherits the time slice and stays in the local run queue. The scheduler looks at the global queue, where network
readers wait while no processor is idle, once per 61 time slices. Package `yieldfs` makes the writer yield once per millisecond,
which puts it behind them. Three stores then refused 0 of 12,635 checks instead of 454 of 12,694, at 5,424 writes/s instead of
5,118 (one run each). The effect on machines with more cores was not measured.

### Probes

- Before the bootstrap a node probed each peer every 50 ms, which is 2,000 calls per second with 100 peers.
- All probes of one node left in one burst. The first pause is now random.
- A report counted for 3 s, whatever the probe interval, so above about 200 stores reports would have expired between probes.
- With an interval above 0.5 s, the transport also sent a health check on each silent connection, so a store made and served about 420
  calls per second. Now it probes the stores that share a group with it every 200 ms and the others 33 times per second in total, and
  a connection without calls gets no health check. The interval depends only on the topology, because a recovery waits for it.

### Rates

Two shards and 50,000 tokens per store, no vault. Both sizes had nine gateways of 8 vCPU, at most 57% busy, and nine generators.

```sh
tessaly bench write --config client.toml --state-file dataset.json --worker-index $I --worker-count 9 --endpoint $GATEWAY \
    --rate 0 --duration 12s --concurrency $((256 * STORES)) --document-bytes 0    # with documents: 128 per store
```

The three small clusters ran at the same time, on 36 of the same machines, after the large one. So the runs did not alternate.

| Commit | Writes | 12 stores, per second | 102 stores, per second | Median share of linear |
|---|---|---|---|---|
| affade0 | Small | 14,639; 17,049; 19,796 | 109,966; 106,251; 104,708 | 73% |
| affade0 | 12 KB | 10,271; 9,854; 11,152 | 54,757; 57,990; 57,069 | 65% |
| 43f1023 with the last probe change | Small | 20,835; 18,893; 20,673 | 155,960; 144,630; 142,536 | 82% |
| The same | 12 KB | 12,974; 11,545; 9,571 | 65,654; 66,733; 60,803 | 67% |

Other changes to the write path lie between the two commits, so the probes' own share of the gain is not known. A write counts if it
was answered within 2 s. In the later large runs up to 770 writes took longer and up to 55 of 24,000 checks were refused; in the small
ones none. The bootstrap of 111 nodes took 3.5 and 6.5 s, and `cluster status` 0.1 s.

Small writes meet the goal, and writes with documents miss it. The likely reason, not isolated, is that every shard gets the same
load, so the slowest of 34 groups of machines sets the rate of a closed loop: the least busy store was 41 to 56% busy, against 65 to
69% with 12 stores. Placement balances counts, not load.

A local cluster supports that. With one of four replica sets confined to half a core, a closed loop of 1,536 writes fell from 15,245 to 5,933
per second, with a median of 27 ms and a p99 of 1.7 s: nearly all of the loop's writes were waiting for that set, and some timed out. An open loop on the
same cluster committed 14,894 per second (one run each, `da300ba`). The [limits that all shards shared](overload.md#one-slow-shard) were a fault of their own,
but each generator of the large runs had about 1,450 writes in flight, which is below the stream's 4,096 and the gateway's memory budget. Fixing them
is therefore not expected to change the 67%, and the large run was not repeated. With equal load per shard, only moving shards from slow machines to fast ones would.

## The first series

| Cluster | Gateway and store | Vault | Generators | Shards |
|---|---|---|---|---|
| Small | 3 × 8 vCPU | 3 × 4 vCPU | 3 × 8 vCPU | 12 |
| Large | 15 × 8 vCPU | 18 × 4 vCPU | 9 × 8 vCPU | 60 |
| Faults | 3 × 2 vCPU | 3 × 1 vCPU | 1 × 4 vCPU | 12 |

### Following the documents

The commands of `deployment.md` and `vault.md` formed all three clusters at the first attempt. Four obstacles were in the
text, and are fixed: nothing said where `$CLUSTER_ID` comes from, that the vault must be initialized before the cluster,
which ports a vault node needs, or where its history is stored.

From the runbook, these worked as written: bad automation, revoking a stolen admin token, a store that reboots while a zone
is lost (`trust-disk`), a lost disk, and an empty vault node. After the last three together, the cluster was healthy 4 s
after `trust-disk`. A lost cluster, a full disk and the systemd units were not tried.

### Faults

`tessaly verify --config client.toml --vault-config vault-client.toml --seed SEED --duration D`, with faults from outside.
A power loss kills the processes, drops unsynced writes and clears the runtime directory. Runs with partitions and clock
steps used `--record-only`, and `tessaly verify history --clock-error 0` with a fault file.

| Seed | Commit | Seconds | Faults | Operations | Restores | Result |
|---|---|---|---|---|---|---|
| 9001 | dcdb48b | 180 | Power loss of a node, a zone, all stores, all vault nodes | 318,577 | 63 | **`restore_result`: 16 violations** |
| 9002 | dcdb48b | 150 | Symmetric, one-way and partial partitions, pauses, clock steps of +20 and -5 s, 20 IOPS, packet loss | 285,855 | 49 | **`restore_result`: 9 violations** |
| 9003 | 8868751 | 300 | Power loss of a node, a zone and all six nodes, also with slow disks, in a partition, in a pause and twice in 3 s | 485,604 | 91 | passed |
| 9004 | 8868751 | 320 | The kinds of 9002 with steps of +30 and -6 s and 10 IOPS, combined with power loss of a node, a zone and all nodes | 594,417 | 102 | passed |
| 9005 | 1649b9c | 300 | Random power loss of a node, a zone, all stores or all vault nodes; pauses; 30 IOPS | 572,553 | 126 | passed |

Each failed run printed three violations. The three of 9001 were tokens of an account that was already deleted at the target
time, which local runs had found too and 8868751 fixes. Those of 9002 also expected an invalid token, and were not traced.
No other checker failed. `availability` and `node_health` are not exercised with `--config`. "All nodes" is two steps,
stores and vault nodes, less than a second apart. The restart script could skip a restart that followed its power loss within a
second, which left that node down until its next one.

### The standard load

Small cluster, one worker per zone, combined with `tessaly bench merge`. Loading 32 million records took 244 and 252 s, and
64 and 66 s on the large cluster.

```sh
tessaly bench load  --config client.toml --state-file dataset.json --worker-index $I --worker-count 3 --zone $ZONE
tessaly bench check --config client.toml --state-file dataset.json --worker-index $I --worker-count 3 --zone $ZONE --start-at $T --json
```

No benchmark on this page got a wrong answer, and no request failed in this table. Latencies are in milliseconds.

| Run | Commit | Seconds | Check p50 / p99 / p99.9 | Revoke p50 / p99 | Server cores |
|---|---|---|---|---|---|
| Lease, profiled | dcdb48b | 60 | 7.3 / 104 / 177 | 41 / 155 | 13.6 |
| Lease, traced for 2 s | dcdb48b | 15 | 4.2 / 125 / 171 | 25 / 121 | 12.4 |
| Lease, profiled | ecf9b1d | 60 | 6.6 / 87 / 195 | 31 / 129 | 14.1 |
| Lease | ecf9b1d | 60 | 7.8 / 112 / 197 | 36 / 151 | 13.5 |
| Lease | ecf9b1d, one node 1649b9c | 60 | 9.1 / 169 / 322 | 41 / 187 | 13.4 |
| `--connections 12` | the same | 30 | 6.4 / 98 / 204 | 40 / 174 | 13.5 |
| `--write-rate 0` | the same | 30 | 2.6 / 8.3 / 13 | | 4.2 |
| `--path barrier` | ecf9b1d | 30 | 29 / 266 / 336 | 33 / 166 | 13.8 |

The load holds, but the latency misses its goals (check p99 1 ms, revocation p99 15 ms, barrier p99 8 ms) by far more than
the floor explains: the check p99 is roughly ten times that of a bare round trip under the same load. A check costs 19 to 31 µs
of server CPU here, 44 µs on the barrier path, and a write 1.3 to 1.7 ms. The index takes 55 bytes per token.

#### A spoiled series

To gain disk space, half of each vault copy's shard directories were moved behind symbolic links to another file system. The
object store publishes by hard link, so those shards failed to ingest and kept retrying. `vault status` said so; it was read
13 minutes later. The cluster was reloaded. These runs at 51a2925 therefore had a half-broken vault:

| Run | Seconds | Check p50 / p99 / p99.9 | Revoke p50 / p99 |
|---|---|---|---|
| Lease | 15; 60 | 5.3 / 37 / 86; 5.2 / 74 / 127 | 27 / 90; 29 / 129 |
| `--write-rate 0` | 15 | 2.4 / 8.0 / 13 | |
| `--connections 12` | 30 | 6.0 / 83 / 173 | 44 / 167 |
| `GOGC=400` on the servers | 60 | 10 / 383 / 455 | 41 / 168 |
| `--path barrier` | 60 | 42 / 412 / 502 | 49 / 239 |

#### Where the time goes

One server at ecf9b1d, 4.5 cores. Shares are cumulative, and system calls and allocation overlap the others.

| Cost | Share | Cost | Share |
|---|---|---|---|
| Pebble compaction, soon after the preload | 22% | Allocation | 6.6% |
| System calls | 15% | Document compression | 6.0% |
| gRPC's writers | 11% | gRPC's server readers | 5.9% |
| The check stream, of which index lookups 3.0% | 7.7% | Forwarding writes | 3.7% |
| State reads of write evaluation | 7.5% | The Raft log writer | 3.4% |

Most seconds have a check p99 of 10 to 40 ms, and about every fourth has 60 to 200 ms. A server collects garbage about every
3.5 s, and the mark phase takes 120 to 160 ms. In a trace from the spoiled series, the one goroutine that serves a check stream
ran 32 to 60% of the time, and had little idle time left during marking. Neither guess that followed gave a fix:

- More streams per gateway: see `--connections 12` in both tables.
- `GOGC=400` gave p99 28 ms on the node whose heap had stopped growing, and 125 and 432 ms on the two whose heaps still grew.
  First-touch page faults in a virtual machine would explain that; they were not measured.

#### Cold start

Seconds from the start of a gateway-and-store process with 30 million tokens until it is ready:

| Commit | Case | Seconds |
|---|---|---|
| 51a2925 | One node, after a power loss | 21 |
| 51a2925 | Three nodes, a second apart | 20, 27, 59 |
| 51a2925 | Two nodes at once | about 67 each |
| 1649b9c | One node, after a power loss | 18 |

The slow nodes read every snapshot from one remote store. Since dee585e a gateway prefers its own zone, as the last run did.
Simultaneous restarts were not repeated.

### Faults at the standard load

Small cluster; the fault begins 10 s into the measured period. The surviving zones failed no check and no write.

| Fault | Commit | Longest check in the surviving zones | Longest write |
|---|---|---|---|
| A zone is cut off | ecf9b1d | 1.34 s | 1.51 s |
| The same, spoiled series | 51a2925 | 1.24 s | 1.56 s |
| A zone's store and vault node lose power | ecf9b1d | 0.15 s | 1.44 s |
| The same, spoiled series | 51a2925 | 1.40 s | 1.62 s |

The minority refused every check from the second after the cut. The goal of 99.9% of checks within 100 ms over the next 10 s is
missed in the cut: at ecf9b1d the p99 of the first two seconds was 620 to 950 ms. These machines also miss it without a fault.

With one store's disk limited to 30 IOPS (ecf9b1d), the store handed over its leaders, the longest write took 1.06 s, and nothing
failed. Over the 40 s, check p99 was 108 ms and revocation p99 200 ms. In the spoiled series, with `GOGC=400`, 43 writes timed out
about 29 s after the same fault; the cause was not found.

### Restores

`tessaly bench restore --config client.toml --vault-config vault-client.toml` on one worker, while the others run `bench check`. For
documents it has `--bytes 40000000000B --overwrite-document-bytes 100`; overwrites of full size would not fit the vault's disks.
Each restore is one job, and the latencies are those of the restoring worker.

| Restore | Cluster, commit | Load | Seconds | Check p99 | Vault lag p99 | Mismatches |
|---|---|---|---|---|---|---|
| 300,000 accounts, deleted at 48,000/s | small, ecf9b1d | standard | 8.6, of which the plan 4.3 | 181 ms; 293 ms while deleting | 0.7 s | 0 |
| 40.6 GB | large, 51a2925 | a ninth of standard | 124 (326 MB/s) | 56 ms | 7.7 s | 0 |
| 40.6 GB | large, 1649b9c | standard | 131 (309 MB/s) | 70 ms | 5.7 s | 0 |

The goals are 15 s for the accounts, and 120 s with a check p99 of 2 ms for the documents. Two open problems appeared in the last run:

- One gateway refused 6,138 checks within about 2 s (of 43 million from the other workers), while it and another node logged each
  other as unreachable. Why the link stalled is not known.
- Four stores handed over their leaders, one of them at a sync latency of 21 ms. Two others then logged 186 and 116 attempts to
  transfer leaders, repeating the same group and target twice a second, and one follower needed a snapshot. Nothing spaces the
  attempts. Whether they delay writes was not measured.

The vault's index of the preload was larger than its objects: 8.6 GB against 6.1 GB, at about 90% of the records.

### Ten times the traffic

Large cluster, `tessaly bench check --rate 1800000 --write-rate 60000 --document-bytes 0` on nine workers. The vault's 18 machines
come on top of the 15.

| Checks/s, writes/s | Commit | Seconds | Check p50 / p99 | Revoke p50 / p99 | Failed checks | Server cores |
|---|---|---|---|---|---|---|
| 1,800,000, 60,000 | dcdb48b | 60 | 56 / timeout | 188 / 520 | 5.0% | 71 |
| 1,800,000, 60,000 | 1649b9c | 40 | 47 / timeout | 125 / 303 | 4.3% | 71 |
| The same with `--connections 135`, after the restore | 1649b9c | 40 | 70 / timeout | 167 / 479 | 19.5% | 73 |
| 1,350,000, 45,000, after the restore | 1649b9c | 40 | 22 / timeout | 115 / 360 | 2.8% | 66 |
| 900,000, 30,000 | dcdb48b | 60 | 8.8 / 146 | 89 / 221 | 0 | 55 |
| 1,800,000, none | dcdb48b | 20 | 3.6 / 15 | | 0 | 29 |

No write failed. The goal is missed; the largest mixed load that held is half of it. The two sampled machines were 11 and 16% idle
in the first run, with 6 and 10% steal time, so the likely limit is CPU. The profile is flat: leaders' evaluation 12%, applying
validity changes 11% (all 15 gateways receive every one), gRPC's writers 10%, checks 10%, compaction 7%. Writes keep their rate while
checks time out, although checks are meant to have priority; that is the first thing to fix.
