# Final review of the vault

A language model read the object stores, the keyring, segments, the history package, ingest's follower and repair, and restore
planning and transfer against the source of minio-go 7.4.1, Pebble 2.1.7 and Tink 2.9.0. A second language model read the gRPC
services, status, timeline and ingest's sources, stores and peer server. S3 behavior was tested on MinIO only; statements about AWS come from its documentation.

## Defects

Each has a test that failed before its fix.

| Symptom | Cause | Fix |
|---|---|---|
| One start with an unmounted volume or a mistyped prefix signed the whole intact history as lost, and the gap stayed after the correction. | The checkpoint proved that manifests existed, and the empty store that they were gone. | A node with checkpoints refuses an object store that has no shard's object. |
| A segment was locked for 17 days under a retention of 30, and its lock was never extended. | Retention grew between its upload and its manifest. Lock extension reads only the manifest's lock time, which was sufficient. | The commit extends the segment's lock if retention has grown since the upload began. |
| A start with an outdated keyring deleted the open segment, whose entries may have been acknowledged. | A data key that could not be unwrapped counted as a torn write. Only manifests were checked for unknown keys. | The node refuses to start. |
| A proxy's 404 counted as a missing object, which verification signs as lost and lock extension skips. | minio-go reports a 404 without an XML body as `NoSuchKey` (`httpRespToErrorResponse`). | A listing must confirm the absence. |
| A malformed credentials file put the secret access key into errors, which are logged and shown in alarms. | The INI parser quotes the offending line (`error.go` of ini.v1 1.67.3), and minio-go returns that error. | Only file system errors are passed on. |

## Assumptions that hold

| Assumption | Source |
|---|---|
| `If-None-Match: *` fails with 412, or with 409 in a race. A 409 is an ordinary error here, and the seal is repeated. A repeated upload that finds its own object compares the content. | AWS SDK reference, `ifNoneMatch`; `upload` and `storeManifest` |
| A delete marker frees a name for a conditional write, so `Create` lists versions first. COMPLIANCE mode binds root, and a lock can be extended behind a marker. | `TestS3/LockBindsRoot` |
| A locked upload carries `Content-MD5`, and is a single request. | The options in `S3.Create` |
| Version listings follow both markers across pages, and use `StartAfter` as the key marker. A cancelled one ends without an error, which `Stat` and `List` check. | minio-go, `listObjectVersions` |
| With a file name and a profile, the environment selects no credentials. The file is read again for each request. | minio-go, `file_aws_credentials.go` and `Expiry.IsExpired` |
| A seek clears a Pebble iterator's error. The cursor seeks only from a valid position, so no read error becomes an absent row. | Pebble, `iterator.go` |
| Without a write-ahead log, a crash loses a suffix of the index's batches. Pebble's own comment calls `DisableWAL` untested, so this rests on the project's tests. | Pebble, `options.go`; `history/crash_test.go` |
| Segment nonces are unique: each segment has a random key, the nonce is the block index, and a writer is never reopened. | `segment/writer.go` |
| Index nonces are unique: each is a distinct byte of an immutable segment, under a random key for each index. Deriving a record again gives the same plaintext. | `history/indexer.go`, `history/revocations.go` |
| Rotation starts from the old keyset's entries, and wrapped keys carry their key ID. | Tink, `NewManagerFromHandle` and `AES256GCMKeyTemplate` |

The duplicate search found only generated code, import blocks and boilerplate. The dead code search found only test support packages.

## Left as it is

These come from reading, and were not reproduced. The last three were fixed later; see [forks and wrong commit times](vault-divergence.md).

- **A plan does not count revocations inside a gap.** They are enforced, and the plan is flagged. A token's revocation names
  no account, so without its entry it cannot be assigned to a range from that row alone.
- **A hold sets no S3 legal hold.** The node renews COMPLIANCE locks three days ahead, so they end one to three days after it
  stops. A principal with the permission can clear a legal hold, and a longer lock would outlast the hold's release.
- **A volume that disappears is recognized only if `storage.directory` is then empty or absent.** With other files below the
  mount point, its objects still count as damage.
- **One store can report a shard count above that of the others**, and ingest takes the maximum. An archive that is not yet
  initialized would pin it.

## Second pass

Each defect has a test that failed before its fix, except the body timeout, whose test needs the new transport.

| Symptom | Cause | Fix |
|---|---|---|
| After a restart with a backward clock step, rows of an aborted or discarded image were read as part of a later image of the same sequence. | Readers tell them apart by the order of segment IDs, which followed the system clock across a restart. | An index counter and the replayed descriptors bound the next ID. A node whose clock is behind them skips a random number of IDs, because the object store may have aborted segments that a rebuilt index does not know. |
| A volume that was unmounted under a running node was signed as lost. | Every object was `ErrNotFound`. | The directory store fails while a root that had a subdirectory is empty. A check before signing alone would not do: the next seal would fill the mount point. |
| A status 200 with other XML was an empty listing, so an object counted as missing. | minio-go ignores the root element (`ListVersionsResult.UnmarshalXML`). | The HTTP transport checks it. |
| A stalled response body held a read indefinitely. | minio-go's `DefaultTransport` bounds only the wait for headers. | Each read of a body has the same timeout, one minute. |
| A foreign lock on one object kept all later ones. | Deletion stopped at the first refusal. | A second pass continues after overdue objects. The first attempt counted an object as overdue when its manifest's lock ended. Segments are locked an hour longer, so the cursor followed the vault's own locks and never returned. The margin is now four days. |
| A timeline claimed to be complete while a shard had no entry, as on an empty disk. | That shard has no `archived_through`, so the minimum ignored it. | It sets `has_gap`. So does a node that has not reached a store, which has no test. |
