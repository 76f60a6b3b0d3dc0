# A gateway that was replaced in another zone could not start again

**Found by** a model-run test on real processes.

**How it showed.** A self-joining gateway crashed, and started within 20 s under its name in another zone, with an empty data directory. It served, but stayed listed in the previous zone, and did not leave when it stopped. Its next
start failed with `zone="b", expected "a"`. A gateway with a node certificate did the same.

**Cause.** The topology refused to change any member's zone, and a node refused to start with a stored topology that names another one. Only the zone rule of the voters needs that, and it counts only stores.

**Fix.** Both checks apply only to a member that has a store. A gateway could already change its zone by leaving and joining, so it gains nothing.

**Tests.** `TestGatewayIsReplacedInAnotherZone` and `TestStoreKeepsItsZone`.

**Cost.** None. A leader of the previous release still refuses the change, and the gateway repeats it.
