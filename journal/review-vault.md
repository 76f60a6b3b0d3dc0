# Review of the vault and of restores

A language model read the code from the store's feed to the object store, and from the restore command to the shard. Each
defect below has a test that failed before its fix.

## Defects

| Symptom | Cause | Fix |
|---|---|---|
| A store could replace the restorable state at any archived time with rows of its choice, and no gap or alarm showed it. | It answered `OUT_OF_RANGE`, then sent an image with a genuine old position. The image became the base of all later states until the next entry arrived, which the store could withhold. | An image of a restorable state is refused. |
| Forged rows outlived the backfill that should have removed them. | Only the imported image was discarded, not the daily images built on it. | The later images of its extent are discarded too. |
| Rows of an aborted image appeared in the vault's own image. | Index versions name an image by sequence alone, so a later image of that sequence inherited them. | A version counts only if its segment is newer than the image's ID. |
| A store could discard entries that no copy had. | After taking an image from a store with a short log, the vault acknowledged its new head to every store, including one that was briefly unreachable and had the entries. | A store that may have entries of a temporary gap is acknowledged only up to that gap. |
| After a restart and a truncation, a fork looked like an ordinary gap. | The fork was a flag in memory, and another copy's entries cleared it. | It is signed in the manifest. Only a store's matching entry or an epoch clears it. |
| A fork inside a gap raised no alarm. | The backfill counted a contradiction as "does not have the entries". | It is signed and reported as a fork. |
| Needed objects lost their locks after a corrected forward clock jump. | Lock extension stopped at the first manifest with a sufficient lock, which was the one from the future. | It continues past such a manifest. |
| On a cluster that had lost its newest entries, a restore sent wrong differences and reported success. | The fence was looked up by sequence alone, which the archive held for another entry. The vault sees such a fork only when the cluster passes its head. | The fence's commit time must match too; otherwise the live rows are compared. |
| An open restore job stopped the sweep of every later deleted account. | The sweep's one cursor waited at the first name in the job's range. | That account is scheduled again, a retention period later. |
| A restore left the tokens of an account that was already deleted at the target time as they were. `tessaly verify` found this. | Steps covered only the target UID's tokens, and both reference models were lenient about the others. | They are restored after the account row, stay invalid, and are scheduled for the sweep again. |
| A copy on an empty disk reported no gap for its first 10 s. `tessaly verify` found this. | The lag test exempted a shard without entries. | The exemption is gone. |

## Background work

Damage stayed unnoticed until someone ran `vault verify`. Calling that on a timer was rejected: at the measured 36 MB/s it
would hold a shard's maintenance lock, and so its backfills, for about 11 hours of a 14-day history. Each minute a node
instead verifies the share of its manifests that is due, from a cursor in the index. This does not look for extra index
records, which fail authentication when they are read.

Images and index pruning now share a limit in bytes per second, and pruning no longer holds the maintenance lock. The
default of 100 MiB/s is arithmetic, not a measurement: an image of 400 GB takes about an hour, and a pass over 2.1 TB of
index six.

An entry that cannot be decoded now counts as a fork, so that the vault tries the next store. A vault that is older than the
stores' entry format therefore raises that alarm, with the version in its message.

## Left as it is

The snapshot, the extent of a gap and the job rows were changed later; see [unarchived entries and exact gaps](vault-backlog.md).

- **A snapshot discards the receiver's unarchived log.** Refusing the snapshot would make a shard's redundancy wait for the
  vault. Keeping the entries needs a second log on the store, with its own share of the backlog budget, which was not built.
- **A permanent gap reaches the store's image.** The entries before the image would make no time restorable.
- **Finding changes reads a key for every row of the range.** Avoiding that needs a second index by time. At the measured
  450,000 rows/s per shard, a tenth of the registry on 12 shards takes under a second, if the index is cached.
- **Closed job rows stay.** Only an operator creates one, and it is what refuses a delayed or repeated open.
