# The gateway's index

## Problem

Every gateway holds 30 million tokens and 2 million accounts in at most 64 bytes per token, with no allocation per look-up and no long pause
when it grows. A Go map needs about 84 bytes per entry before the garbage collector's headroom doubles that.

This page is about tokens that share a few lists. [Varied data](compact-index.md) changed the lists, the names and the loading.

## Layout

The key must contain expiry and slot as well as the digest. A client that generates its own token also builds the ID, and with a key of only the
digest it could register a token whose string carries a later expiry than the ID that the lifetime limit was checked against.

| Entry | Bytes | Result |
|---|---|---|
| 24-byte ID, account UID, name index, sequence, profile | 48 | 56 at 85% load plus 6 for accounts: no room for the process itself |
| 22-byte ID, account reference, 46-bit sequence with two flags, profile | 36 | 54.9 bytes per token with accounts, measured at 30 million: no room for the heap |
| The same with an [18-byte key](#the-key-without-its-expiry) | 32 | Chosen: 49.7 |

The UID moved into the account table, which has one entry per name and UID. A name's revocations are copied into each of its entries, so a check
reads two entries and no third. Doubling a table would leave it 43% full, so it grows by 16% at a time, in 4,096 partitions of about 7,000 entries.

## Memory

The first version mapped each partition separately, and loaded snapshots with doubling followed by a compaction. Its replacement draws 4.6 KB blocks from
regions on huge pages, which needs no system call per resize and no loading phase.

`BenchmarkLookup` (30 million tokens, uniformly random, one thread), both at the same time on a machine with a load average of 45, one run:

| Version | Look-up | Build and run | System time |
|---|---|---|---|
| A mapping per partition | 967 ns | 48 s | 10.3 s |
| Blocks on huge pages | 897 ns | 48 s | 6.7 s |

The guess was a look-up in half the time. The difference is within the noise: the two dependent cache misses dominate, probably because the virtual machine's
host maps the guest with small pages. The blocks stayed because the code is shorter. Memory that a mass expiry frees is now reused but not returned.

Not tried: prefetching the entries of a whole batch. Look-ups are 30% of a gateway's CPU at peak load, but the [caller limits that load](client-check-path.md#what-limits-the-closed-loop).
A prefetch would take each shard's lock a second time, and needs assembly, because the atomic operation that releases the lock waits for an ordinary load.

## The whole process

A gateway without a store had 80 bytes per token resident on separate machines, or 750 MB beyond its index. That excess does not depend on the number of tokens, so it was
sampled every 2 s with few of them, from `/proc` and the runtime's metrics, at the standard load.

| Part | MiB | Bytes per token at 30 million |
|---|---|---|
| Token table, 78% full | 1,320 before, 1,173 now | 46.1 before, 41.0 now |
| Account table | 250 | 8.7 |
| Live heap: pending changes and buffers | 10 to 30; about 50 while four snapshots load | 0.3 to 1.8 |
| [Heap headroom](garbage-collection.md) | 256 nominal, from half of that to a quarter more | 8.9 |
| Stacks and the runtime's metadata | about 20 | 0.7 |
| The executable's pages | 42 | 1.5 |
| Heap left by a preload with 12 KB documents | up to 430 more, returned 10 s after the next collection | up to 15 |

Blocks left by growth were a wrong guess: the next resize reuses them, and anonymous memory equalled the index plus the runtime's own count within 5 MiB.

So an index of 55 bytes could never fit: the headroom alone made it 64. The preload's peak, a heap of 729 MiB, matches the 80 bytes. Why it stayed resident on those machines was
not reproduced. The likely cause is that huge pages were advised on twice the headroom, where the kernel fills a partly returned huge page again. The advice now covers the headroom only.

| Option | Result |
|---|---|
| Half the headroom for a gateway alone | Rejected without a run: it saves 4.5 bytes and doubles the collections. |
| Account entries of 96 bytes | Rejected without a run: it saves 2.1 bytes, and names beyond 40 bytes would need a Go map. |
| A 32-byte token entry | Kept: 5.1 bytes less. |
| And growing to 78% load instead of 74% | 47.5 bytes, but filling the table took 11% more CPU, which a cold start would pay. Not kept. |

`BenchmarkLookup`, the three versions at the same time, twice, on a busy machine. A third run did not finish.

| Version | Bytes per token | Look-up, ns | User time with the fill, s |
|---|---|---|---|
| 36 bytes | 54.8 | 1,055; 900 | 52.6; 52.4 |
| 32 bytes | 49.7 | 1,068; 1,027 | 51.5; 51.0 |
| 32 bytes, 78% | 47.5 | 1,039; 1,034 | 57.0; 56.9 |

Partitions grow at nearly the same time, so the index varies from 47.4 to 51.3 bytes between 24 and 36 million tokens.
One run of `tessaly bench check --no-vault --cold-start --tokens 8000000 --warm-up 2s --duration 15s` had 366 MB beyond the index after the load, and 394 MB when the restarted
gateway became ready, after 2.8 s. At 30 million that predicts 62 and 63 bytes per token.

### The key without its expiry

The table never needs an ID back, only equality and a hash. So it stores `digest + expiry * multiplier` modulo 2^128, and the slot. The multiplier is odd, random and private to one table.
A client that registers an ID with a false expiry would need the multiplier to make it match its token. Two expiries differ by less than 2^32, so their difference times the
multiplier is uniform over at least 2^96 values, which bounds the chance of each attempt. Shortening the digest instead would have weakened every token, and fewer bits for the
sequence and the references would have added limits.
