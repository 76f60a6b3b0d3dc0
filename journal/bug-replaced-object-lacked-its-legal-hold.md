# An object that was put back from a backup lacked its legal hold

**Found by** a model-run test with MinIO.

**How it showed.** During a hold, a lost segment was uploaded again. `vault verify` locked it and then exited with 0, but it never got the S3 legal hold.

**Cause.** The pass over the holds visits each manifest once, and the verification repaired only locks.

**Fix.** While the shard has a hold, a verification sets the legal hold of each object that it checks. If the hold ends meanwhile, it removes it again, because the pass that removes the holds may be past that object.

**Test.** `TestVerificationGivesReplacedObjectsTheLegalHold`.

**Cost.** During a hold, a verification makes one more request for each object.
