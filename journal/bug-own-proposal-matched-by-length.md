# A leader matched its own proposal by length

**Found by** a model-run review. No run has shown it.

**Cause.** A leader caches the entries of its own proposal, so that the commit need not decode them. It reuses the proposal's buffer, and so compared only the term, the previous hash and the length with the log's entry.

**When that was sound.** A term has one leader, which proposes after each position once, and removes a refused proposal from the cache. So it held under the documented assumptions. Two voters whose disks and marks are rolled back together
can elect a second leader in the same term. If that one's entry replaces the first one's in the log and has the same length, the first store applies entries that its log does not contain. Only the next proposal's hash would reveal that.

**Fix.** The cache compares an XXH64 checksum of the bytes instead of their length. The two leaders do not know each other's proposal, so a chosen collision is no concern.

**Test.** `TestOwnProposalIsNotTakenForAnother`.

**Cost.** `BenchmarkOwnProposal`, which adds and finds one proposal, takes 0.26 µs at 1 KiB and 1.9 µs at 10 KiB, on the leader only. A copy of the bytes would have cost an allocation of the same size.
