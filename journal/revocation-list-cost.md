# The cost of `vault revocations`

## Problem

An operator needs this list right after a theft. An earlier model-run review measured 2 s for 60,000 revoked tokens and 159 s for 600,000, or 53 s with a larger block cache. Its workload
was repeated: 200,000 accounts, 600,000 tokens of which a third belong to one account, and one prefix revocation.

The command ran each shard's first page on all three copies, took the shards in turn, and read one record at a time. Each page scanned every revocation in the history.

## Changes

| Change | Gain |
|---|---|
| An empty query selects the copy; 12 shards and 64 rows are read at once; only the interval's index files are scanned | With the larger cache, 97 s at e4225d2 became 20, 22 and 27 s, with the same records in the same order. The whole cluster shared three cores of a busy machine. These were not measured apart. |
| Replays start at the last image before the interval | For 500 tokens after 15 million writes, 29 s and 15,322 requests became 2.5 s and 944. The disk cache grew from 1 to 2 GiB between the two runs, which explains some of it. |

Every version before the interval is trusted, so an image summarizes them, and the list is the one that a copy would give whose earlier history has expired. Only skipped lines can differ.
On 600 random histories, the records to reissue were those of the whole history. A gap turns this off, because a recovery can bring back an earlier version.

## Rejected

- Deciding from an account's newest row that its history needs no replay. That is a second copy of the replay's rules.
- Skipping the files before a token's creation. A token that a recovery lost can be issued again under the same ID.

## Open

600,000 tokens take 48 s of one copy's CPU: 40% in Pebble's seeks, of which a token needs about six, and 18% in growing the stacks of short-lived goroutines. So 10 s needs at least five cores, and was not measured.
Reusing iterators across the sorted rows of a page should remove most of both.
