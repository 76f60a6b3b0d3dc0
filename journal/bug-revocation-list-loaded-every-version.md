# `vault revocations` loaded every version of a row

**Found by** a model-run review of the vault, and shown in a unit test.

**How it showed.** Listing one revoked account with 3,000 versions of 8 KiB took 57 MB of heap. The principal under investigation chooses that number, so it could exhaust a vault node's memory.

**Cause.** The replay that leaves out a principal's writes runs oldest first, and the index is newest first, so all versions were collected. So were those of the document, and the sequences of the trusted writes.

**Fix.** The replay reads the index backwards, and the document's versions in step with the record's. An account takes two passes: one selects the UID, and one computes its fields.
Of other principals' revocations of a name, only the one that covers most is kept. The scan for lost issuances after a recovery had the same fault, and the same fix.

The old and the new code gave identical lists for 600 random histories with gaps and images, 3,933 records in all.

**Test.** `TestRevocationListDoesNotHoldEveryVersionOfARow`.

**Cost.** Two more index seeks for each listed token. Memory still grows with the revoked names of a shard, the listed revocations, and the UIDs that one name has had.
