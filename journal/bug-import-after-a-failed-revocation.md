# `token import` imported a secret whose revocation had just failed

**Found by** an independent model-run test of batches.

**Symptom.** A file had both a revoked and an unrevoked record for each of 60 secrets. With half of the shards down, the revocations failed, the imports
followed, and 17 secrets were valid after the outage. The command did report the failure.

**Cause.** Each batch sends its revocations first, but then sent its imports whatever the results of those were.

**Fix.** The batch omits each record whose digest has a failed revocation, and reports that revocation's error for it. It compares parsed digests, so their
encodings may differ. No other fix was tried.

**Test.** `TestImportOmitsASecretWhoseRevocationFailed` fails without the fix.

**Cost.** One map lookup for each record of a batch with a failed revocation. It was not measured.

## In another batch

**Found by** a model's review, and then reproduced against a mock. The fix above covered one batch. But eight are in flight, so a later one imported the secret while its revocation failed, and an earlier one did so before that was read.

| Option | Verdict |
|---|---|
| A batch waits for the revocations of the earlier ones | Not built. It serializes the batches, and misses a revoked record further down. |
| Send all revocations in a first pass | Not built. `--start-line` would no longer describe what is done. |
| Copy a pipe to a temporary file | Not built. An export with documents can have hundreds of gigabytes, and the import would wait for its end. |
| **Remember the revoked digests, and send their other records as revocations** | Chosen. No batch depends on another's result, so it replaces the first fix. |

A regular file is first read for its revoked records. `TestImportOmitsASecretThatAnotherBatchRevokes` fails without the fix.

**Cost.** One map entry of 24 bytes for each revoked record. The first pass took 0.07 s for 100,000 records. Whole imports, in ms, in three alternating runs on three cores at a load average of 130:

| Records | Before | After |
|---|---|---|
| 10,000 | 855; 875; 783 | 795; 785; 806 |
| 100,000 | 3,117; 3,232; 3,649 | 3,114; 3,393; 3,608 |
| 1,000 revoked | 243; 268; 318 | 276; 199; 247 |
| 10,000 revoked | 1,103; 1,155; 1,408 | 1,309; 1,167; 1,103 |

**Still open.** From a pipe, a secret is imported if its revoked record comes in a later batch. That is the expected failure in the same test.

## A bad revoked record

**Found by** an independent model-run test of the clients. A revoked record was refused for a field that it should not read, such as a numeric `expire_time`, and the secret's other record was imported.

Such a record now reads only `sha256`. If it is bad for another reason, such as an unknown key, the secret's other records fail too. They are not sent as revocations, since those are permanent and the record may mean something else.
`TestRevokedRecordReadsOnlyItsDigest` and `TestImportOmitsASecretWhoseRevokedRecordIsBad` fail without that.

## The gateway

The revocations had failed on healthy shards too, which is [an open bug](bug-unavailable-shard-blocked-a-batchs-revocations.md).

A model-run test then found that `"revoked": 1` as a JSON number was a bad record, although the manual lists `1`. It is now accepted. A later record that cannot be parsed at all still does not keep its secret from being imported.
