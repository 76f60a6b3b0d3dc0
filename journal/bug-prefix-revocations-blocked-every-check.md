# 33 unreleased prefix revocations blocked every check of a shard

**Found by** an independent model-run test of the gateway's fixes. It was a regression from [the bound on comparisons](bug-account-updates-stall-gateway.md).

**Symptom.** 40 revocations of unrelated prefixes were unreleased when the leader failed. Checks of other tokens then waited for the election, although a majority answered their probes.

**Cause.** All prefix revocations were listed under the one key on which every check depends, and more than 32 changes of a key block whatever they contain.

**Fix.** Such a change is also listed under a hash of its prefix. With more than 32 of them, a check looks up each prefix of its account's name instead, so its work is bounded by that name's length.

The first version passed its tests and failed the finder's script: a wrapper of waiting checks hid the new optional method, and the test's checks had a lease and never waited.

Rejected: the finder's suggestion to compare the strings beyond the bound. That is cheaper than a look-up, but still waiters times changes under the shard's lock.

**Tests.** `TestUnreleasedPrefixRevocationsBlockOnlyTheirOwnChecksWithoutALeader`, on processes, and `TestManyUnrelatedChangesOfOneKeyBlockNoQuery`, which also counts the comparisons.

**Cost.** Eight more bytes per pending change. A check of an account that has over 32 unreleased changes of its own still waits.
