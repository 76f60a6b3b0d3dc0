# Trusting a disk missed the evidence of a copy with a gap

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** Two reachable copies had the lost revocation and an earlier open gap. `trust-disk` set no quarantine.

**Cause.** It read a copy's acknowledgement as its head. The acknowledgement stops before an open gap, is absent during a fork, and has no hash.

**Fix.** Copies also report their heads, with hashes and commit times.

**Test.** `TestCopyWithAnOpenGapContradictsAnOlderDisk`.

**Cost.** About 55 bytes per shard in each poll.
