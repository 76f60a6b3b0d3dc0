# A reboot left no seal after a voter's restart

**Found by** the simulation's `reboots-in-outage`, in seeds 901083 and 20042.

**How it showed.** B restarts, the cluster recovers, and B fails. A then reboots in order, has no seal, and the shard stops until B returns.

| Seed | Cause | Fix |
|---|---|---|
| 901083 | B had announced its orderly stop, and only its request for a report ended that. It resumed with C's report while A was cut off. For 5 minutes A took B's next failure for part of a stop of the whole cluster. | Each call names its process, and one from another process ends the stop. |
| 20042 | B failed 41 ms after its restart, and still held A's [witness limit](bug-seal-outlived-a-recovery.md). The withdrawal waited for a health report, for the verifier's next tick, and up to 240 ms for the backoff of A's connection to B. | The first contact with a lost voter and the start of a replica each wake the verifier. A call from a new process ends the backoff. |

**Failed attempt.** The simulation first waited 1 s before the outage. That hid the second cause instead of fixing it, and was removed. Without the wait, 1 of 150 seeds of that fault failed before the fix, and none of 1,200 after it.

The first fix also stopped a request for a report from ending the stop. An independent model-run test showed that a restarted store of release 31139cc, which names no process, then stayed stopping. That request ends its stop again.

**Rejected.** Ending the stop with any message: the stopping process still sends some after its announcement, and two stores that stop together would seal again. Removing the limits: every `trust-disk` would need a flag or a wait of 21 minutes.

**What remains.** A withdrawal takes two round trips and two fsyncs. If the holder fails within those, or before the lost voter is connected again, it keeps the limit, and the store must not seal: a recovery would rely on it.
`TestRebootWhileAZoneIsDownNeedsNoOperator` marks that, and the store logs it.

The simulation still reports it, in 2 of 1,387 seeds with all faults. In seed 1001479 the voter was killed just after a partition, before the store had reconnected to the third. In seed 1001291 at e2c32a40, A's connection to C stalled for over a second, and C was killed before the withdrawal arrived.
A cannot tell that from a C that is cut off and still vouches for the limit. Two ways to pass such seeds were not taken:

| Option | Why not |
|---|---|
| The simulation starts the outage only once every limit is withdrawn. That seed then passes. | The outage is real, so the precondition would loosen the test. |
| No limits, so that a store can always seal. | `trust-disk` during a zone's outage, its main use, would always need `--witness-stopped` or 21 minutes. |

**A third seed, and the checker.** Seed 9 of the 40 that always run hit this after an unrelated change had shifted its schedule. B was cut off until 9.89 s, and A heard its first
health report at 10.48 s, because B's dial had begun during the cut. C failed at 10.27 s. But B had answered one of A's calls at 10.01 s, which did not count as contact. It does now.
(Log lines for this diagnosis changed the schedule; the builtin `println` did not.)

That shortens the window and cannot close it, so the checker demanded more than any safe store can do, and each change had a chance of 1 in 18 to fail a seed of the 40.
It now keeps the outage's timing, and excuses only a store that logs this very reason, once. It then requires a recovery, and that the same fault passes 3 s later.
It therefore catches a limit that is never withdrawn or is given to a failed voter, but no longer a withdrawal that is only late by under 3 s. A [later change](bug-loosened-simulation.md) reduced that to 100 ms.

**Tests.** `TestReplyOfALostVoterWithdrawsTheLimit`, `TestVoterThatHasRestartedCountsAsFailed`, `TestVerificationEndsTheStopOfAnEarlierRelease`, and the simulation without the wait.

**Cost.** Nine bytes in the header of each call between stores. Earlier releases ignore them.
