# Write amplification of the state database

## Problem

On 30 machines with 30 million tokens, compactions took 21 to 24% of a store's CPU. On three nodes with 2 million tokens they took 114 µs per write. Earlier profiles had 200,000 tokens and a few seconds, and showed none.

A row costs about 1 µs each time that it is rewritten, and no part of that is above an eighth. A write has 3.3 rows, so eight rewrites of each would cost 26 µs per replica. The amount had to fall, not the price.

**The cause** is that Pebble counts a document toward the size of the level that refers to it, although the document stays in its blob file. Documents are over 90% of the bytes, so every level overflows ten times as often as its keys
require. Pebble then pushes down the files with the least overlap, which would be the documents' own. But those shared their files with the tokens before them and the markers after them, at every level.

## Options

The model was `BenchmarkStandardWrites` with names of 85 bytes and documents of 4.5 KB. To fit the disk, memtables, files and levels were a quarter or a sixteenth of their size, so that a run stands for a larger database and a longer time.
That exaggerates the cost of each file, so the table compares the megabytes of tables that compactions wrote during 240,000 writes. Each cell is one run. A *span* is a range of keys at whose end a file ends.

| Spans per shard | Flushes in level 0 | Base level, MiB | Other | 9 million tokens, 160 s | 20 million, 640 s |
|---|---|---|---|---|---|
| None (before) | 6 | 256 | | 475 | 674 |
| None | 6 | 32 | | 911 | |
| None | 6 | 64 | | 651 | |
| None | 6 | 64 | Files of 4 MiB | 477 | |
| None | 6 | 128 | Levels grow fivefold | 737 | |
| None | 6 | 256 | Memtables of 128 MiB | 390 | |
| None | 12 | 256 | | 333 | 576 |
| None | 12 | 512 | | 660 | |
| None | 12 | 256 | Memtables of 128 MiB | 282 | |
| Documents; the rest | 6 | 256 | | 352 | |
| The same | 12 | 256 | | 279 | |
| The same | 12 | 128 | | 182 | 426 |
| Documents; markers; the rest | 6 | 128 | | | 400 |
| The same | 8 | 128 | | | 420 |
| **The same** | **12** | **128** | | | **354** |
| The same | 12 | 256 | | | 402 |
| The same | 12 | 64 | | | 319 |
| The same | 12 | 128 | Files of 8 MiB | | 382 |
| The same | 12 | 256 | Base level not compressed | | 408 |

The first guess was a smaller base level. Without spans that is worse, because the documents then pass through it even faster. A base level of 64 MiB with spans wrote a tenth less than the chosen one, but adds a level, and its load of the tokens took 26% more CPU.
Larger memtables take their memory from the block cache. Blocks of 16 KiB changed nothing beyond the noise.

## Result

| Measurement, one run each on a shared machine | Before | After |
|---|---|---|
| The model at its real sizes, 4.5 million tokens and 600,000 writes: tables that compactions wrote | 1,466 MB | 383 MB |
| The same: CPU per write of one replica | 71 µs | 45 µs |
| Three nodes, 2 million tokens, 22 s of the standard load: compactions per write | 114 µs | 41 µs |
| The same, with compactions while idle | | Under 1 µs |

A window of 22 s is shorter than the 36 s between two compactions of level 0, so the last two rows depend on where it falls. The model's run stands for 100 s.

**What it costs.** A look-up of a token passes up to 12 files of level 0 instead of 6. A flush writes about 52 files instead of 32, each with an fsync. So a store with less than 2 MiB of memtable per shard, which by default means over 32 shards, uses no spans.
Overwritten documents are noticed 18 s later. Rows other than documents no longer go to blob files.

## What a load leaves behind

On a quiet machine, [the first comparison](write-allocations.md#all-changes-together) showed no gain per write, and a load that was a third faster. The likely cause of both is that a load of 2 million tokens is about twelve memtables of keys, so it now stayed in level 0, and
was compacted during the writes that followed. The benchmark already waits for a load's compactions, but Pebble starts none below its threshold.

A store that writes almost nothing for 250 ms now compacts level 0 down to 16 MiB of tables. **That moves work and removes none**: an import pays for its own compactions when it ends, and later look-ups pass fewer files. Under a steady load it never runs.
That change was not measured on a quiet machine.
A limit on the bytes of level 0 that also holds under load was rejected on paper: writes without documents would compact after every second flush.

Pebble has no call that compacts one level. Its `Compact` goes through all of them, so the store cancels it once its first compaction has begun.

## What remains

In the long run, rewrites of blob files copy 0.8 bytes for each byte of documents, because popular ones are overwritten. More garbage than 20% would reduce that, at the price of disk space. Flushes cost 6 µs per write and replica, and the memtable 8.
Nothing here was measured with 30 million tokens or 100 GB of documents.
