# A rebuild that met an unreadable segment forgot request IDs

**Found by** a model-run review of the code, and reproduced in a unit test.

**How it showed.** The rebuilt shard lacked the request IDs of that segment and of every later one, so a repeated request could take effect again.

**Cause.** The index has no request rows, so a rebuild reads them from the last 16 minutes of entries. It stopped at the first error, and logged it.

**Fix.** It takes a damaged frame from another copy, if that one's entries have the indexed commit times, and continues after it. Any other error, such as a bucket's timeout, fails the transfer, which the operator repeats.

**Still open** if no reachable copy can read the frame: only its own IDs are then missing. A shard whose lost frame had request R, and one whose lost frame had another, have the same rows. Refusing the state would lose every
write since that frame instead, and refusing every write for 16 minutes would prolong the outage.

**Tests.** `TestRequestIDsOfALostSegmentComeFromAnotherCopy`, `TestPeerReaderReturnsExactlyTheRequestedEntries`. `TestRequestIDsOfASegmentThatNoCopyCanReadAreKept` is expected to fail.

**Cost.** One call to another copy for each damaged frame.
