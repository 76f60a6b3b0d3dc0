# A replaced machine sent nothing to its replacement

**Found by.** An independent model-run test of the recoveries.

**How it showed.** A lost machine booted again. It merged its revocations into four shards, but not into the two that its replacement led, and 7 of 24 revoked tokens stayed valid.

**Cause.** It called leaders by name, and its own configuration resolved that name to itself. Finding no leader was no error.

**Fix.** Without a leader, it asks any reachable store to relay the request, and reports a failure.

**Test.** `TestStoreThatReachesNoLeaderSendsItsRevocationsThroughAnother`.

**Cost.** One more hop.
