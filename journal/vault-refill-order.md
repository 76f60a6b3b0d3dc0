# Refilling a vault copy newest first

## Problem

An empty copy followed another copy from sequence 1, and archived no new write until it had caught up. If that sequence had expired, it took the stores' image and filled backwards, but
nothing became restorable before the end. An earlier model-run review estimated 2 to 4 days for 14 days at 6,000 writes/s, one shard at a time. That was not repeated.

## Options

| Option | Verdict |
|---|---|
| Copying the other copy's objects | Each copy has its own keys, so everything must be decrypted and signed again anyway. |
| Another copy's image inside the gap, then forwards from it | Written first, and dropped before it was committed. Only the hash at a gap's end vouches for its entries, so this would seal up to a day of entries on one copy's word. |
| Every daily image on the way back | By arithmetic 14 more images, all discarded when the gap closes. |
| **Entries backwards to an image, then that image; each one doubles the restorable span** | Chosen. Every part ends at a hash that the copy already has. Ten days took the images of days 10, 9, 7, 3 and 1 in the test. |

A step asks for a known range of at most 200,000 entries, so it no longer transfers a run that is too long and discards it. The signed state is the cursor.

A copy skips to the stores' image only if it is over an image interval behind, and another copy is archiving from those stores. An empty copy first takes one entry, which dates
the history and gives it a lineage. Without that it would accept the image of any epoch.

## Limits

An image of a later epoch signs the gap before it as a boundary, after which nothing older would be fetched. So a gap that holds a recovery is filled as before. For an empty copy, that is any recovery in the cluster's past.
Only the order was tested, with mock stores. The throughput of a refill was not measured.

## The resulting rules

- A copy that is empty, or over `image_interval` behind, first takes an image on which stores of two zones agree. It then refills four shards at a time, and stages at most half of the space above `minimum_free_space`.
- If a recovery lies in the missing history, the copy takes the newest epoch first, and each epoch from its start. The gap at a boundary holds no write of the new epoch if the copy has the state that the recovery continued from.
- A store that exceeds its backlog budget still has the newest part of its log. That gives two adjacent gaps, `entries_missing` and then `image_missing`, and `vault timeline` counts the writes of the second. A store that has a gap's entries keeps them, within its budget.
- Once a gap is filled, the copy discards the stores' image after it, and those that it built on that image. It accepts no image of a state that it already knows.
