# A drain waited for a vault copy that did not exist

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With a vault of one copy, `drain-node` never ended.

**Cause.** A removed replica is kept until two copies have its log.

**Fix.** A vault node reports that its configuration has no other copy. If every node that calls says so, one acknowledgement releases a removed replica. The log of a serving replica still waits for two,
up to the backlog budget, so that one copy's claim cannot shorten it while the others are down.

**Test.** `TestDrainEndsWithAVaultOfOneCopy`, on processes.

**Cost.** One field. It needs an upgraded vault.
