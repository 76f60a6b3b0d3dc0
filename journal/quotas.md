# Quotas

## Problem

One caller could stop the checks and revocations of all others in three ways.

| Caller | Effect |
|---|---|
| Issues tokens with 64 scopes and 16 distinct audiences of 255 bytes | 41 KB of index per token. With 1.5 GiB per node every gateway exited, and again after each restart. Revoking freed nothing. |
| Sends 16 batches of 5,000 disables on accounts with the longest scope lists | 2 MB of requests became over 1 GiB of log, and admission had counted only the requests. |
| Rotates a token with a 1 MiB document on full disks | A rotation counted as a revocation, so it used up the reserve. The restore that would have freed space was refused. |

The figures below are single runs on a shared 32-core machine with a load average near 75.

## Gateway memory

A gateway measures a shard's index and sends the size, with its sequence, in each write. The leader adds an upper bound for every later entry
(`registry.EstimateIndexBytes`) and compares the sum with the shard's part of the lowest limit in the topology.

| Option | Why not |
|---|---|
| A replicated counter of row costs | It cannot know which lists are shared. The bound for a token with two short scopes is about 1 KB, against 50 bytes, so an ordinary cluster would be refused. A leader of the first release would not maintain it, and each shard would need a scan to start it. |
| Each gateway refuses writes when it is full | The smallest gateway need not be the one that forwards them, and concurrent batches overshoot. |
| The limit in probes | Stores do not probe gateways, and would forget one that has crashed. The topology keeps it. |

**Who is refused.** From 75% on, a principal is refused if its recent growth is at least the free remainder. Refusing only the largest consumer was rejected: once it
has been refused for a while, the largest is a legitimate writer. Applying the rule from 0% would stop a bulk load at half of the limit. Recent growth uses the upper bound,
so a busy writer of shared lists is overcharged, and its limit is in effect 75%. A caller that keeps retrying can still approach 100% over hours, or faster with
several tokens or across leader changes, but cannot pass it. An alert fires at 75%.

Removing scopes is refused like adding them, since a million accounts with one shared list can be turned into a million lists. Disabling is never refused for memory.

**Release.** No check reads the lists of a revoked token, so the index drops them, also while it loads a snapshot. A revocation by name needs a pass over the token table, which holds
the shard's lock for 4,096 entries per tick, so it runs only from half of the limit on. A deleted account is different: a restore brings its tokens back by writing only the
account row, so the index cannot drop their lists. The shard instead sweeps those tokens at once, and a restore then recreates them. It does not while a restore is open, because the
sweep postpones each fenced account by rewriting its row, which would then repeat every 50 ms.

With `ulimit -d` at 1.5 GiB and 12 shards, all three nodes ran out of memory before the change. After it the writer was refused at 4,032 tokens, peak resident
memory was 695 to 836 MiB, another account could be created, and a gateway restarted.

The first test waited for the smallest gateway to reach 75%, and hung: the forwarding gateway had reached it with a few blocks more. That also showed that the pass must start below the
threshold of refusal, or a gateway just under it would keep its lists.

## Bytes in flight

The size of an entry is known only after its evaluation, and a worst case in advance (1 MiB per rotation) would refuse ordinary batches. So a store counts each principal's
entries from evaluation to release, and at 4 MiB leaves its tasks queued while others pass. Bounding all writes together would have made every writer wait behind the
large one. An entry in evaluation counts like the principal's previous one, or every shard would start one at the same moment.

| 16 batches of 5,000 disables | Before | After |
|---|---|---|
| Another caller's revocation, median and longest | 50 ms, 1,140 ms | 13 ms, 164 ms |
| Its longest check | 39 ms | 32 ms |
| The batches | 2.7 s | 4.2 s |

"Before" already had the quorum barrier, with which no check timed out. The rest of the revocation's delay is probably one 4 MiB entry ahead of it; a part of 256 operations is part of the stored format.

## Bytes per minute

Each store enforces a token's limit in proportion to the shards that it leads. A central bucket, as for revocations, would be exact, but the gateway learns the size only from the
reply, and a caller that cancels its calls would never be charged. The price is that one account gets a store's share only.

The default of 4 GiB per minute follows from the benchmark, whose one token writes 3,900 documents of 12 KB per second, or 2.8 GB per minute if none compresses.
That is far too much to protect the vault, so the vault has an alarm, and an operator should give ordinary automation a lower limit. The alarm counts entries' bytes in memory, because the timeline has no
sizes and no rejected requests. It does not extrapolate from less than an hour, which would raise it for every burst.

## Full disks

The reserve has two halves. Restores and an operator's deletes may use the first, and only revocations and restore steps of at most 1 KiB on average the second. Other callers' deletes
are refused, because each rejected one stores a result. [The state database](state-database.md#freeing-space-on-a-full-disk) then has to give the space back.
The tests raise `store.minimum_free_space` instead of filling a disk.

## The default limits under the benchmarks

On a machine with 125 GiB, nothing was refused for a quota in a load of 30 million uniform tokens, in 300,000 deletes with their restore, or in 70 s of 6,000 varied writes per second from
one admin token. 30 million varied tokens [loaded later](compact-index.md#look-ups-and-the-whole-process) with 8 GiB.
