# The gateway's index

## Problem

Every gateway holds 30 million tokens and 2 million accounts in at most 64 bytes per token, with no allocation per look-up and no long pause
when it grows. A Go map needs about 84 bytes per entry before the garbage collector's headroom doubles that.

## Layout

The key must contain expiry and slot as well as the digest. A client that generates its own token also builds the ID, and with a key of only the
digest it could register a token whose string carries a later expiry than the ID that the lifetime limit was checked against.

| Entry | Bytes | Result |
|---|---|---|
| 24-byte ID, account UID, name index, sequence, profile | 48 | 56 at 85% load plus 6 for accounts: no room for the process itself |
| 22-byte ID, account reference, 46-bit sequence with two flags, profile | 36 | Chosen: 54.9 bytes per token with accounts, measured at 30 million |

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

Not tried: prefetching the entries of a whole batch, which should hide most of both misses at peak load.
