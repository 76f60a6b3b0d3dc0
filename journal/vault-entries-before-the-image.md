# Entries before the image

**Problem.** When the stores have truncated a copy's next entry, each second that it waits loses more. An image takes minutes at full size. See [the bug](bug-image-delayed-the-backlog.md).

## Options

1. **Sign the stores' present as the head, and backfill.** A backfill is staged until it reaches an archived hash, is dropped if the store truncates under it, and runs for four shards at a time. Nothing is
   acknowledged meanwhile. Not built.
2. **Append forward from the oldest entry.** This is the ordinary path: all shards at once, acknowledged frame by frame. Chosen.

No hash connects the new extent with the old head. The image used to prove that the stores were of the same cluster and epoch and had not been rolled back, by three rows, of which two come last in key order.
`ReadLineage` returns only those. One store suffices for the entries, as it does at any other head. The states still need two stores' rows, at a position on the archived chain.

The contradiction of rolled-back stores needed the head's extent to be restorable. It now also holds for an extent without a base, unless an epoch lies between.

## What failed

The first version kept the order of the questions: each store, each other copy for entries and for two kinds of image, and then the stores' oldest entries. With 150 ms of added delay the first entry was archived
9.0 s after the return, and 237 of 384 writes were still lost. Asking all sources at once took 2.1 s and lost none. Both are single runs with one shard of 96 MiB on a saturated machine. A copy that answers over a second after
the stores is not awaited, because it can fill the gap later.

Reading the image beside the catch-up was rejected without a measurement: its two streams would take two thirds of a slow link while the stores are at their budget.

## Runs in the middle of a gap

Stores that are short of space keep runs with holes between them, and such a run reaches no archived hash. `skips_missing_entries` finds it. A copy divides its gap there before it signs anything as permanent, and asks the other copies likewise.
