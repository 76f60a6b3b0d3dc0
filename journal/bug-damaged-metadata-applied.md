# A flipped bit in metadata-applied stopped the intact replicas

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** One bit of the term in a follower's `metadata-applied` was flipped. That store won the next election, and the two others stopped as divergent.

**Cause.** The file had no checksum, and a position that the log lacks was taken for an interrupted snapshot.

**Fix.** The file ends with a CRC-32, in a protobuf field that earlier releases skip. A file without one is rewritten at the first start. For every group, an applied position that contradicts the committed log now counts as corruption.

**Tests.** `TestEveryFlippedBitOfTheAppliedFileIsDetected` and `TestAppliedStateThatContradictsTheCommittedLogIsCorrupt`.

**Cost.** 14 bytes. Damage from before the upgrade is found only if it contradicts the stored commit index.
