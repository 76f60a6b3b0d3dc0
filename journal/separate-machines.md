# Separate machines

## Problem

Every other measurement ran all nodes on one machine, where a killed process loses no unsynced write, a link costs
nothing, and `tessaly dev` does the set-up. These runs follow the documents on separate machines instead.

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

| Cluster | Gateway and store | Vault | Generators | Shards |
|---|---|---|---|---|
| Small | 3 × 8 vCPU | 3 × 4 vCPU | 3 × 8 vCPU | 12 |
| Large | 15 × 8 vCPU | 18 × 4 vCPU | 9 × 8 vCPU | 60 |
| Faults | 3 × 2 vCPU | 3 × 1 vCPU | 1 × 4 vCPU | 12 |

## Following the documents

The commands of `deployment.md` and `vault.md` formed all three clusters at the first attempt. Four obstacles were in the
text, and are fixed: nothing said where `$CLUSTER_ID` comes from, that the vault must be initialized before the cluster,
which ports a vault node needs, or where its history is stored.

From the runbook, these worked as written: bad automation, revoking a stolen admin token, a store that reboots while a zone
is lost (`trust-disk`), a lost disk, and an empty vault node. After the last three together, the cluster was healthy 4 s
after `trust-disk`. A lost cluster, a full disk and the systemd units were not tried.

## Faults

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

## The standard load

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

### A spoiled series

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

### Where the time goes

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

### Cold start

Seconds from the start of a gateway-and-store process with 30 million tokens until it is ready:

| Commit | Case | Seconds |
|---|---|---|
| 51a2925 | One node, after a power loss | 21 |
| 51a2925 | Three nodes, a second apart | 20, 27, 59 |
| 51a2925 | Two nodes at once | about 67 each |
| 1649b9c | One node, after a power loss | 18 |

The slow nodes read every snapshot from one remote store. Since dee585e a gateway prefers its own zone, as the last run did.
Simultaneous restarts were not repeated.

## Faults at the standard load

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

## Restores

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

## Ten times the traffic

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
