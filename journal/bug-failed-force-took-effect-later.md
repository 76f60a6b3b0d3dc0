# A failed forced recovery took effect at a restart

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** The deciding node stored the recovery's topology and crashed. The lost stores returned and the shard served, until that node restarted and stopped it.

**Cause.** One disk could be the only place that knew of a recovery.

**Fix.** The decider offers the topology to the other reachable nodes first, and stores it once one has it, or after 0.5 s. After one crash the recovery has either started, as `recovery status` shows, or never will. Discarding it at
the restart instead is unsafe, since others may have relied on that store's retired replicas.

The simulation had relied on the old order to let absent voters commit after the plan. It now cuts the decider off between its plan and the installation.

**Test.** `TestRecoveryIsNeverKnownToOneCrashedNodeAlone`.

**Cost.** One round trip. A decider that is cut off just after its plan still stores the topology alone (`TestIsolatedDeciderStoresNoRecoveryAlone`, expected to fail).
Failing instead would only move the case to a recipient that stores it and is cut off before its reply.
