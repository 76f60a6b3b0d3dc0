# Review of the vault and of restores

The code was read from the store's feed to the object store, and from the restore command to the shard. Each defect below
has a test that failed before its fix.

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
