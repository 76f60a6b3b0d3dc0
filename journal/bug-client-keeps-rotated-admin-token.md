# The Go client kept a rotated admin token for a request ID

**Found by** an independent model-run test of the clients.

**Symptom.** A program that went on using a chosen request ID after the rotation of its admin token failed without end.

**Cause.** A repeat uses the token of its first call, and each failed repeat restarted the retention of that record.

**Fix.** A repeat that [cannot have committed](bug-client-forgets-an-unknown-write.md) leaves the record as it is, so it ends after 10 to 30 minutes.

**Test.** `TestFailedRepeatsDoNotProlongTheRecordOfAWrite`.

**Cost.** None.
