# The leader's reads of Pebble

## Problem

A write's evaluation took 109 µs of CPU, and 62 of those were reads of Pebble, with only 200,000 tokens. With 2 million they took 78 µs. A read costs 20 to 45 µs in a server, where every level's file, filter and
index has left the CPU cache since the last one. They also run on the goroutine of the round, ahead of its revocations. The limit is one read for each marker, token or account that no recent write has touched.

The figures are from single CPU profiles of three nodes on a shared 32-core Xeon, divided by the number of writes:

```sh
tessaly bench write --check-rate 0 --dataset varied --tokens 200000 --accounts 20000 --duration 8s --profile-dir profiles
tessaly bench check --dataset varied --tokens 2000000 --accounts 130000 --duration 22s --profile-dir profiles
```

| Read | µs per write before its change | Change |
|---|---|---|
| The request's own row, absent | 20 | A filter of the whole time bucket |
| The marker of a new ID, absent | 10 | A filter of the latest expiries |
| The row of a revoked token | 13 | Not read unless its account can write |
| Accounts; markers and rows of existing tokens | 11; 23 | A better cache, and a second iterator |

| State | Reads, 200,000 tokens | Reads, 2 million tokens |
|---|---|---|
| Before | 62 µs | 78 µs |
| Request filter, and written tokens cached | 35 µs | |
| [A deeper level 0](write-amplification.md), and a second iterator | | 58 µs |
| Marker filter, renewal in the cache, no row for a revocation | 25; 26; 21 µs, beside 70; 59; 55 without any change | 57 µs |

The last run with 2 million tokens had a busier machine, on which compression, which had not changed, took 58 µs instead of 45. Its reads were all of markers, tokens and accounts that exist. With that many tokens they remain half of the evaluation.

## Filters

[An earlier estimate](write-cost-floor.md#not-built) gave the request IDs 1%, as "the cheapest reads". They were a third of the reads' time. The Go client removes the time from the ID of a write that supplies its
token, so 40% of the benchmark's IDs are random, and each thousandth of them moved the one range that the filter covered away from the others.

A filter now has 1 MiB at 12 shards, and covers everything but one gap. The gap is at first the whole bucket. One in 128 of the absent rows in it starts two scans of up to 512 rows: one from the gap's start, and
one from that key, which closes the gap's end if it gets there. So a new bucket is covered by the first scan, and a new leader covers time-ordered IDs at once, and random ones within minutes. A scan of the whole bucket at the start of a
term was rejected: it has 600,000 rows, and a failover is the worst time for that.

Token IDs start with their expiry, so the same filter serves new markers, with only the second scan. It starts again after a million rows.

**Where they stop working.** Above about four times the standard rate for 20 minutes, a request filter has 3 bits per row, and by calculation lets a quarter of the reads through. With several lifetimes in use, the marker filter covers only the
longest. In both cases the reads are those of before.

## The cache

A token that a small entry writes now stays cached, since a recent token is the likeliest to be revoked or updated. A row that is read in the older half of the ring moves to its end. The caches grew from 24 to 48 MiB per cluster,
and the filters take 36 MiB more. These three changes were not measured separately.

## The row of a revoked token

A revocation read it only to learn whether the token could write, in which case its writes must be fenced. No token can if its account neither has nor ever had such a scope, which is the rule that a deleted token already used.
The account's row is needed by the issuance that usually follows. For revocations of uniformly random tokens it is one miss instead of another, and a deletion may read one row more.

A flag in the marker would save both reads. It was not built, because a restore writes token rows, and a wrong flag would skip a fence.

## A second iterator

An iterator keeps one file of each level open, and a revocation alternated between markers and tokens. In a model of one store that chose the variant at random for each view, a token's row took 36 µs instead of 45, and a marker 19 instead of 21.

## Not built

| Idea | Bound on its gain | Why not |
|---|---|---|
| Skip the memtables for a key that no unflushed batch has | 10 µs before the last changes | It needs a third kind of filter, which must agree with the flushes. |
| Open a new table before a round needs it | One stall of 16 ms in `openat` was traced during a restore | Pebble has no call for that, short of a read of each file. |
