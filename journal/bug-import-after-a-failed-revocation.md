# `token import` imported a secret whose revocation had just failed

**Found by** an independent model-run test of batches.

**Symptom.** A file had both a revoked and an unrevoked record for each of 60 secrets. With half of the shards down, the revocations failed, the imports
followed, and 17 secrets were valid after the outage. The command did report the failure.

**Cause.** Each batch sends its revocations first, but then sent its imports whatever the results of those were.

**Fix.** The batch omits each record whose digest has a failed revocation, and reports that revocation's error for it. It compares parsed digests, so their
encodings may differ. No other fix was tried.

**Test.** `TestImportOmitsASecretWhoseRevocationFailed` fails without the fix.

**Cost.** One map lookup for each record of a batch with a failed revocation. It was not measured.

The revocations had failed on healthy shards too, which is [another bug](bug-unavailable-shard-blocked-a-batchs-revocations.md).
