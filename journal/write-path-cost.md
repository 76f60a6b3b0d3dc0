# The cost of a write

## Problem

At commit `b0b76ff` a write cost 429 µs of CPU on all replicas at the peak rate, and 1,500 to 1,900 µs at 6,000 writes/s. The
targets are 100 µs, and 350 µs with a 12 KB document. The same processes answer checks, so this work is also their tail latency.

A profile at the standard load gave, per write on three nodes: 193 µs to flushes and compactions, 143 µs to zstd, 100 µs to
look-ups, 90 µs to Pebble commits, and most of the rest to gRPC, system calls and wake-ups.

Figures marked *shared* come from a 32-core virtual machine that ran other builds and benchmarks, with a load average of 40 to 90.
There a slow disk makes batches larger and CPU per write lower, so runs differ by a factor of up to 1.6.

## Roofline

A small write changes 2.5 rows on three replicas. The floor assumes that messages, fsyncs and wake-ups are shared by a large
batch, and that a cache miss costs 0.1 µs. It is an estimate. The measured column divides a profile's total among its stages
(*shared*, 42,000 small writes/s, 235 µs in all, before the last row of the next table).

| Stage, on all nodes | Floor | Why | Measured |
|---|---|---|---|
| Gateway: authenticate, validate, route, reply | 5 µs | One token check, two codec passes, one goroutine switch each way | 37 µs |
| Look-ups on the leader | 7 µs | 2.4 uncached, of about 30 misses each | 26 µs |
| Evaluate, encode, hash | 3 µs | 400 bytes | 20 µs |
| Verify and decode on three replicas | 3 µs | | 8 µs |
| Memtable insertion | 15 µs | 7.5 insertions of about 20 misses | 21 µs |
| Flush and compaction | 15 µs | 7.5 rows, written 4 times, at 0.5 µs | 8 µs; too short a run for deeper levels |
| Validity stream and index on three gateways | 3 µs | | 11 µs |
| System calls, scheduler, Raft, the rest | 0 | Shared | 104 µs |
| Total | 51 µs | | 235 µs |

A 12 KB document, which 65% of the writes carry, adds about 45 µs of compression. Its 3.3 KB are then hashed,
encrypted, copied or written about 25 times at 1 ns per byte. So the floor with documents is about 51 + 0.65 × 130 = 135 µs.

At 6,000 writes/s the shared costs dominate. One round of proposals takes about 14 messages and 3 fsyncs. At 35 µs per message and
60 µs per fsync, 1,500 rounds per second cost 170 µs per write, and the four messages of the write's own two hops up to 140 µs.
Every cache is also cold, because other work has run since the previous round.

## Result

Three alternating runs on an otherwise idle 32-vCPU AMD EPYC virtual machine. The first run of `b0b76ff` had a noisy host. No
answer was wrong and no write failed. `558298a` also has the changes to replication and to the validity stream.

```sh
tessaly bench write --no-vault --tokens 600000 --accounts 60000 --warm-up 1s --duration 5s --check-rate 0 \
    [--rate 0] [--document-bytes 0] [--shards N]
```

| CPU per write on all replicas, µs | `b0b76ff` | `558298a` | Ratio of medians |
|---|---|---|---|
| Peak, small writes | 556, 446, 464 | 146, 143, 152 | 0.31 |
| Peak, 12 KB documents | 859, 765, 736 | 282, 280, 283 | 0.37 |
| 6,000 writes/s, 12 KB documents | 2,222, 2,169, 2,185 | 846, 842, 858 | 0.39 |
| The same, with no interval between rounds | | 1,279, 1,284, 1,321 | |
| The same, with 3 shards | | 768, 768, 790 | |
| The same, with 192 shards | | 983, 1,028, 1,116 | |

| Other figures of those runs | `b0b76ff` | `558298a` |
|---|---|---|
| Peak small writes per second | 31,075, 41,022, 39,427 | 81,716, 82,371, 79,132 |
| Peak writes with documents per second | 21,463, 24,708, 25,855 | 61,043, 60,868, 61,018 |
| Revocation p99 at 6,000 writes/s, ms | 16.3, 13.8, 13.5 | 12.0, 12.2, 12.0 |
| The same, with no interval between rounds | | 10.5, 10.7, 11.1 |
| Preload, s | 2.6, 2.4, 2.4 | 1.4, 1.5, 1.5; with 3 shards 3.3, 3.2, 3.4 |

The target with documents is met at the peak rate, at 2.1 times the floor. That for small writes is missed, at 2.9 times the floor.
The closed loop has 1,024 writes in flight and leaves 9 of 21 cores idle, so a round is still shared by few writes. At 6,000
writes/s the interval between rounds saves a third of the CPU, for 1.4 ms of revocation p99. Runs of 5 s include almost no
compaction, which adds about 30 µs per write and replica in the long run ([the state database](state-database.md)).

## Changes

Each row includes those above it. One run each, *shared*, 300,000 tokens, 6 s. Replication changed at the same time, so only the
first three rows show one change each.

| Change | 6,000 writes/s with documents | Peak, small writes |
|---|---|---|
| Start | 1,929 µs | 480 µs |
| Sorted apply batches | 1,453 µs | |
| Write streams, and a direct call of the local store | 1,007 µs | |
| Rounds | 1,041 µs | 233 µs |
| Row cache, ordered request IDs, fewer compactions | 670 µs | 235 µs |
| DEFLATE, worker reuse, fewer allocations, one view per 100 ms (4 s, 2,048 in flight, three runs) | 812, 921, 1,182 µs | 99, 125, 139 µs |

The disk was slow in the runs of rows 2 to 5 (revocation p50 of 23 to 36 ms), which batched the writes with or without rounds.

**Apply batches.** A replica used to commit each entry by itself: a wake-up, an extra row for the applied state, and a skiplist
search through cold memory. It now collects 100 ms, sorts the rows and keeps the last version of each. A read that needs a
sequence ends the wait. One caller had assumed that the applied state is current without asking for a sequence: a restore plan
missed the newest writes, until it waited for the committed entries.

**Write streams.** `internal/transport/callstream` carries concurrent calls on one stream, from the client to the gateway and from there to
each store. A caller encodes its item straight into the next message, so nothing refers to its memory after it gives up. A stream
sends at once unless it exceeds an average of one message per 0.5 or 1 ms. Writes above 128 KiB stay unary, so that a revocation
never waits behind one. Each write still has a goroutine in the gateway, so both kinds share all code after authentication.

The first version had a bug that a test of token replacement found. A stream is authenticated by the token that opened it, but a
shard remembers a request ID per principal. A retry on a stream with the new token was evaluated again. A write that began with
another token than its stream's is now unary.

**Rounds.** Batching within a shard does little at 500 writes/s per shard, which is why an earlier pacing experiment saved nothing.
One goroutine now proposes for all led shards together. Three alternating runs, *shared*, 6,000 writes/s, no checks, at `20eb1c7`:

| Shortest interval, with / without a revocation | CPU per write, µs | Revocation p50, ms |
|---|---|---|
| None | 841, 993, 1,373 | 7.4, 7.7, 9.2 |
| 1 ms / 2 ms | 741, 767, 1,088 | 7.6, 7.9, 9.7 |
| 1 ms / 4 ms | 719, 752, 981 | 7.7, 7.7, 9.7 |
| 2 ms / 4 ms | 598, 654, 708 | 7.9, 8.1, 9.0 |

A revocation arrives within 2 ms in most intervals, so the second figure matters little, and one interval of 2 ms remains.

**Look-ups.** A leader caches singleton and account rows, present or absent, which removes about half of the look-ups. Generated
request IDs start with the time, and a request row's key with the ID's first bytes, so these rows are searched and inserted where
the previous ones were. In `BenchmarkStandardWrites` that saved 2 µs of 15 per commit, which is within the noise, and no compaction.

**Request filter.** Almost every write reads its own request row, which is absent. A filter of all rows was rejected at first, because each new
leader would scan 30 minutes of them. But generated IDs are ordered by time, so a filter of the range from the current key onward is enough. It has 8 KiB,
and a scan of at most 512 rows rebuilds it after 2,048 new rows, or after 1,024 reads outside the range. Other IDs are looked up as before.
These look-ups fell from 6.1% of a profile of peak small writes to 0.8%. The total hardly shows it: 159, 160 and 157 µs against 160, 167 and 163 µs in
alternating runs of `da300ba` and `a057b1b`, *shared*, with `--tokens 300000 --accounts 30000 --duration 4s`.

**Compression.** The guess was that zstd is slow. It takes 60 µs in a loop, but 220 µs in a server, because its 256 KiB hash
table has left the cache. Median time and ratio for 12 KB, *shared*; cold means after writing 96 MB of other memory:

| Encoder | Warm | Cold | Benchmark documents | OpenAPI JSON | Markdown |
|---|---|---|---|---|---|
| zstd, fastest | 60 µs | 262 µs | 4.06 | 5.5 | 2.19 |
| DEFLATE, level 1 | 57 µs | 195 µs | 3.73 | 5.4 | 2.19 |
| DEFLATE, stateless | 54 µs | 83 µs | 3.67 | 5.4 | 2.17 |
| S2, then Huffman | 42 µs | 73 µs | 3.22 | 4.7 | 1.90 |
| S2 | 16 µs | 27 µs | 2.29 | 4.1 | 1.56 |

Stateless DEFLATE is used below 32 KiB. In server profiles, compression fell from 134 µs to 30 µs per write. It costs up to 11% more bytes in every replica and vault copy. S2 would save
0.2 cores more at the standard load, and add 60% to 14 days of history.

## Few shards or many

Three nodes, three alternating runs, *shared*, 150,000 tokens, no checks. CPU per write in µs:

| Shards | 6,000 writes/s with documents | Peak, small writes | Peak rate, thousands per second |
|---|---|---|---|
| 3 | 723, 922, 1,039 | 88, 143, 143 | 75, 77, 108 |
| 12 | 812, 921, 1,182 | 99, 125, 139 | 95, 106, 113 |
| 48 | 854, 929, 1,286 | 156, 160, 173 | 69, 86, 92 |
| 192 | 1,040, 1,155, 1,474 | 199, 216, 221 | 67, 71, 82 |

Rounds share the messages and fsyncs of all shards, so what remains per shard is Raft's own work, the grants and smaller apply
batches. The default stays 12: it costs 10% more than 3 on the idle machine, loads twice as fast, and lets 12 stores lead. A cluster that will grow further should start
with one to four shards per future store.

## What did not help

- **Huge pages for memtables.** Pebble allocates them through C, so the experiment found them in `/proc/self/maps`. Commits took
  11.9 µs per write against 13.1 µs, and total CPU was 41.8 µs in both. It was removed.
- **An average of 1 ms instead of 0.5 ms between a server's stream messages.** Peak small writes cost 220 to 236 µs against 221
  to 246 µs in four alternating runs, *shared*.
- **Larger or uncompressed table blocks.** No difference beyond the noise.

## What remains

- A write with documents allocates about 45 KB on all nodes. The largest parts are the decoded document (7 KB), and one copy of
  the entry each in the leader's evaluation, its Raft log and the two followers.
- The profile of peak small writes is flat. Before the request filter: evaluation 23%, of which look-ups 14%; applying 11%; the gateway's
  goroutine per write 10%; the validity stream on the gateways 8%; the scheduler 8%. System calls (17%) and allocation (8%) overlap those.
  Reaching 100 µs needs about ten changes of 1 to 3% each. None of these was built: one clock system call per write instead of about eight (3%), a
  validity stream to the process's own gateway without a socket (estimated 3%), and no second decoding of a leader's own entries (1%).
- At 6,000 writes/s, system calls take 28% and waking threads 10%, mostly per round. Holding back writes other than revocations for 4 ms would
  save an estimated 6%, and was rejected on paper because it slows every closed-loop writer.
