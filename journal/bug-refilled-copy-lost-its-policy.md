# A refilled or divided copy forgot holds and extended retention

**Found by** an independent model-run test of the vault.

**How it showed.** Each copy in turn lost its data directory and was refilled. The history returned, but with 14 days of retention, no
hold and no alarm, so held history would have expired.

**Cause.** The policy lives in a shard's manifests. A shard that starts empty signs the default, and the nodes never exchanged policies.

**Fix.** A new chain asks the other vault nodes for their holds and retention, merges them, and signs that it has. Nothing expires before
that. Chains of earlier releases lack the mark and ask too, which repairs a copy that had already forgotten. A node also asks its own
copy at each start, because a shard that it gets back may have missed commands.

**Rejected.** A continuous exchange. It needs tombstones for released holds, ends the meaning of `--copy`, and would let one stolen node
key lock every copy's objects for ten years. A retention from a node's configuration is not inherited by other copies for a similar
reason: one copy may be meant to keep more than the others have room for.

**Tests.** `TestPolicySurvivesTheRefillOfEveryCopy` (processes), `TestEmptyNodeInheritsThePolicyOfItsOwnCopy`,
`TestEmptyCopyExpiresNothingUntilItHasInheritedThePolicy`.

**Cost.** One more manifest per shard. Expiry pauses during the vault's upgrade, and after a restart while another node of the same copy is down.
