# The index on varied data

## Problem

The [index](validity-index.md) was sized with tokens that share a few scope lists. It kept each distinct list on the Go heap twice, as
strings and as a map key, and each name beyond 72 bytes in a map. In `internal/devtools/dataset` every account and every tenth token has its own list.
At 30 million tokens the index alone was resident with 204 bytes per token and charged with 299, and a forced collection took about a second.
With the collector's headroom that is more than the 8 GiB of the gateway in the sizing guide.

The goal is 80 bytes for the process. The token table takes 41 to 43 and the rest of the process 12 to 14, which leaves 23 for accounts, names and lists.

## Layout

| Option | Verdict |
|---|---|
| Intern the names, and keep a `[]string` per list | 16 bytes per scope, all of them pointers. Rejected by arithmetic, as were the next three. |
| An arena with size classes | A writer that fills and frees one class after another holds the limit once per class. |
| Size classes with compaction | A list has many owners, so moving it needs a handle, which is one more cache miss. |
| A 64-byte account entry with the whole name elsewhere | No smaller on varied data, and one more miss for short names. |
| Chains of 32-byte cells | Chosen. One size cannot fragment. Nine scopes fit in one cell with its count and hash link, and the same cells hold the tails of names. |

A page of cells is a block of the token table's pool and returns there when it is empty. The hash tables of lists and symbols use linear hashing:
a shard has half a million lists, and rehashing them at once would miss the cache for each under the shard's lock.

The text of a symbol stays a Go string. A response is encoded after the lock is released, so text in a cell would have to be copied for every check.
Only the string headers are copied now, with the name, to an `index.Storage`. A batch reuses its storage. A single check leaves its part to the collector and
the next one continues in the same 4 KiB, which replaces an allocation per HTTP check with about one in twenty.

**The charge.** Charging only the cells in use would let a writer hold memory for free by keeping one cell per page. Charging whole pages would
keep a shard at its limit after that writer's revocation, if other principals' lists lie between. An unused cell counts half: the charge then falls below the threshold
of refusal, and the memory is at most twice the charge. Distinct names still cost their text twice, so the largest token fell only from 105 to 46 KB.

`BenchmarkVariedData`, 30 million tokens in 12 shards, one run each on a busy machine, before the change to loading:

| Bytes per token | Index | Charged | Resident after a collection | Forced collection |
|---|---|---|---|---|
| Strings | 174.6 | 299.3 | 204.3 | 954 ms |
| Cells and symbols | 58.0 | 58.9 | 59.2 | 42 ms |

The old index's own figure was 30 bytes below its resident memory.

## Cold start

The guess was that interning, one hash look-up per scope, would slow the load most. It was 12% of the profile. Half was the token table: a cache miss
for each insertion, and about six moves of each entry as its partition grew by 16% at a time.

| Option | Verdict |
|---|---|
| Double the partitions while loading | Every shard loads at once, and the pool never returns memory, so the peak would stay resident. Not built. |
| A token count in the snapshot | A store has none. |
| Append each token to a list for its partition, and build the table once | Chosen. The lists are full blocks, so there is no peak, and a partition is built within the cache. |

Every partition then starts at 74% load, which is up to 5 bytes per token more than a table that has grown by itself.

The snapshot was the other half. Each token's key repeats its account's name, 5.5 GB in all by the sizes of 1 million, through a link that the local cluster limits to
800 MB/s, and the gateway made three allocations per row. Keys now omit the prefix that they share with the previous one. A gateway asks for that, and accepts plain
rows from an older store. With 3 million tokens on a busy machine, two restarts before and one after, the gateway's CPU went from 4.9 and 5.4 to 3.3 s, the store's from 3.4 and 2.8 to 1.7 s,
and the load from 3.9 and 3.7 to 1.9 s. Not tried: compressing the chunks, whose scope names would shrink further, which matters on links of 200 MB/s.

## Look-ups and the whole process

`BenchmarkVariedData -tokens 6000000` on a quiet 32-core machine, three processes of each version at the same time. A look-up includes reading the name and the scopes' text.

| | Strings | Cells, symbols and staging |
|---|---|---|
| Uniform keys, ns | 1,630; 1,669; 1,717 | 1,474; 1,538; 1,583 |
| Zipf keys, ns | 1,262; 1,283; 1,334 | 1,028; 1,088; 1,122 |
| Load on one thread, s | 8.4; 8.5; 8.9 | 5.2; 5.2; 5.3 |

With one shared list and 30 million tokens, a look-up took 1.21 µs of CPU before and 1.18 after, in one run on a busy machine.

A cluster without a vault then loaded 2 million accounts and 30 million varied tokens on the quiet machine, with default settings under `ulimit -d` of 8 GiB. The fullest shard
reached 48% of its limit. One gateway was restarted alternately with each version, at `GOMAXPROCS=8`, from stores of the new one:

| Gateway | Ready, s | Its CPU, s | The store's CPU, s | Resident bytes per token |
|---|---|---|---|---|
| Before | 14.0; 12.6 | 94; 85 | 45; 35 | 248; 253 |
| After | 5.9; 5.2; 5.3 | 30; 30; 29 | 37; 28; 26 | 67.0; 67.1; 68.1 |

After 10 s of the standard rates, with no wrong answer and no failure, it had 66.6 bytes per token, of which the index took 60.6. With 3 million tokens, the process once had 409 MB
beyond its index, which would make 74. The state database took 168 bytes per token.

## Bytes on disk

1 million varied tokens on 66,666 accounts, without documents, through `bench load`. An earlier figure of 1.3 GB per store and 2 GB per vault copy was
not reproduced: 67ce6ce took 689 and 764 MiB, and the code before this change 696 and 757.

| Part | MiB | Content |
|---|---|---|
| Raft log | 516 | 390 of entries, and two preallocated files. `raft.retained_log_size` bounds it, whatever the number of tokens. |
| State database | 181 | Level 0 is uncompressed. Written as one compressed table per kind, tokens take 56 MB, markers 35, accounts 16 and request rows 10. |
| Vault objects | 400 | The entries. Each issuance has the name three times, about 230 bytes: in its key, its marker and its operation record. |
| Vault index | 357 | Tokens and accounts 206 MB, markers 152. Values are ciphertext, and a marker's holds the name. |

The same rows were written again with other table options:

| MB | Uncompressed | MinLZ | MinLZ, 16 KiB blocks | Pebble's balanced profile |
|---|---|---|---|---|
| State: accounts, tokens and markers | 236 | 107 | 92 | 103 |
| Vault index | 358 | 323 | 309 | 318 |

The vault's index was uncompressed, on the belief that Pebble's prefix encoding removes repeated names. It left 78 of the 127 MB of keys. The last level now uses MinLZ,
which saves a tenth there. Larger blocks were rejected, because a look-up or a narrow restore would read four times as much.

The repeated names stay. A replica or vault of the first release reads both the marker's and the operation's, and compressing a segment's frames
would end the random access to its documents. With the standard load's documents they are a tenth of an entry.
