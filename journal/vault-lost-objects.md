# No loss of an object is final

**Problem.** A model-run review found that a temporary `SlowDownRead` was signed as a loss, and the object never read again. [Two](bug-damaged-bucket-object.md)
[earlier](bug-unreadable-segment-stopped-verification.md) fixes had each added errors to a list of final ones. No list is right: a listed error can pass, and an unlisted one, such as `EACCES`, stopped verification and backfills.

**Decision.** Every failed read of one object becomes an open gap, and the node keeps reading the object. Only wrong bytes allow `permanent`, and that gap closes too.

| How a gap closes | Verdict (by reasoning; the rejected ones were not built) |
|---|---|
| Remove the number from `lost_manifests` | The index has no log and replays only newer manifests, so a crash would leave claimed entries unindexed. |
| Backfill from the old segment | It doubles a lost bucket and drops receipt times. Used only for a segment that extends beyond the gap, or whose manifest no successor signed. |
| Append a manifest with the old descriptor | Chosen. Replay, holds and the previous release treat it as any segment, so the format is unchanged. |

A manifest that the chain skipped never fills an epoch boundary. An image is copied under a new ID, and only if its state is not restorable: one that was built on a store's image must not return after a backfill has replaced that.
Expiry used to pass over an unreadable manifest, and now keeps it until a later segment has expired.

**Wrong guess.** The entries of an unreadable manifest are bounded by its neighbors' heads. Always adding one sequence, for a skipped manifest, kept an unrelated adjacent gap open.

**Evidence.** Three copies of e4225d2 signed a copied MinIO bucket as permanently lost. 12 s after their upgrade they had no gap, and a restore succeeded (one run). `TestAnyLostObjectsAreRecovered` hides random objects.

**Cost.** A deleted object is an open gap until it expires, which raises only the warning alert. An object with wrong bytes is downloaded every 10 s while no source fills its gap.

## The resulting rules

- A failed read becomes a gap only if it still fails after the object store has written and read a new manifest, which rules out an outage of the whole store.
- While a gap remains, the node reads its objects again every 20 flush intervals, and in each `vault verify`. An epoch boundary never closes this way.
- In a bucket, a 404 counts as a missing object only if a listing confirms it. The node reads the version that has the signed hash. A segment whose name holds another party's object is stored under a new name, and a transfer that makes no progress for a minute is repeated.
- A node that finds a damaged table in its local index stops serving, and replays the segments that no index file covers. A running `verify` fails. After a restart, the replay resumes where it stopped, or at the first damaged object.
- A node does not reuse a local index from an earlier time at which it owned the shard, unless the objects continue the chain that it had then.
