# A restore removed the replacement of a token that was imported after its fence

**Found by** a model-run test of the operator's tools, with a vault that had not archived the fence.

**Symptom.** A token was imported and rotated while a job returned a scope to its account. The job deleted the replacement, so the workload had no credential.

**Cause.** A rotation is recorded for the job only if its token precedes the fence. That test used the creation sequence, which is the same for all
imported tokens. The job's own test already used their commit time.

**Fix.** Both use one function.

**Test.** `TestRestoreKeepsTheReplacementOfATokenImportedAfterTheFence`.

**Cost.** One more row read for the rotation of an imported token inside a fence.
