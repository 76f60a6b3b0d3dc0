# A failed forced recovery took effect at a restart

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** The deciding node stored the recovery's topology and crashed. The lost stores returned and the shard served, until that node restarted and stopped it.

**Cause.** One disk could be the only place that knew of a recovery.

**Fix.** The decider offers the topology to the other reachable nodes first, and stores it only once one has it. Every node refuses a plan that is over 5 s old, so a paused one does not start it later. After one crash the recovery has either started, as `recovery status` shows, or never will. Discarding it at
the restart instead is unsafe, since others may have relied on that store's retired replicas.

The simulation had relied on the old order to let absent voters commit after the plan. It now cuts the decider and one recipient off between the plan and the installation.
One of its seeds lost only the replies, after which the decider reported that there was no recovery. `recovery status` now fails there until a recipient has answered.

**Test.** `TestRecoveryIsNeverKnownToOneCrashedNodeAlone`, `TestIsolatedDeciderStoresNoRecoveryAlone`, `TestNodeThatWasPausedStoresNoOutdatedRecovery`.

**Cost.** One round trip. A recipient is still alone with the recovery if no other got the offer, and it is cut off before its reply. The command then reports an unknown outcome. No exchange of messages avoids that, since its last one can be lost.
