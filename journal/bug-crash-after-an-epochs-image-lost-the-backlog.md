# A crash after an epoch's image lost the stores' backlog

**Found by** a model-run review, and reproduced by starting a vault node on the archive that such a crash leaves.

**Cause.** After it has signed an epoch's image, a copy takes the entries before it from the stores, and acknowledges nothing meanwhile. Only a flag in memory recorded that step. After a crash or an error
the copy acknowledged the image, the stores discarded those entries, and they became part of the permanent boundary.

**Fix.** The signed state decides: while the head is the image after a boundary, the copy acknowledges nothing, and takes those entries before each attempt to extend the head.

**Test.** `TestCrashAfterTheImageOfAnEpochLosesNoEntriesThatTheStoresHave`.

**Cost.** The first acknowledgement of every epoch waits for its first entry after the image, about a second.
