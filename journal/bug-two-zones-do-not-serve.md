# A shard stops although two zones run

State: fixed for an orderly reboot during an outage and for a missed bootstrap. **Open** for a crash and the other orders of events under "What remains".

**Found by** the project's fault tests, and an independent model-run test. Below, A reboots, B keeps running and C is down.

**How it showed.** Checks and writes were refused until C returned.

**Cause.** A replica without a mark of its incarnation may be on an older disk, so it waited for every other voter. A reboot clears the mark, and a new replica had
never been verified. B cannot tell "A rebooted" from "A committed with C while I was cut off, and returned on an older disk". So A and B may resume only if A could not start without B.

## Fix

**Missed bootstrap.** The incarnation that created the store ID has lost nothing while its mark holds, so a bootstrapped replica resumes in it on one reply. An empty Raft log
is not enough, since a store can lose `raft/` and keep its ID.

**Seal.** A store that stops in order while a voter has failed deposits a nonce with the remaining one, the witness, and then logs it. The witness returns the nonce only to the first incarnation that asks.

| Threat | Rule |
|---|---|
| A copy of the sealed disk; a crash just after the witness's reply | Every start without the mark draws another incarnation, and a second claimant voids the seal. |
| A restarts within its boot, with C alone, and later returns to the sealed copy | A sealed replica needs the witness's reply even with its mark. |
| A crash between the seal's frame and the mark | The witness is logged one frame before the nonce. |
| The witness restarts, is rolled back or runs an earlier release | It keeps the nonce only in memory. An earlier release accepts none. |
| A membership change takes the witness out of later verifications | The two form a quorum, so the witness logs the change, which voids the seal. |
| A recovery starts an epoch without the witness | Both commands refuse without `--witness-stopped`. A seal also ends after 20 minutes on either clock, and when the witness retires its replica. |

An independent model-run test of the first version (8df0148) found three faults that 1,500 simulated seeds had not:

- A booted from a backup, which claimed the seal and committed with C. The sealed disk, mounted in the same boot, took that incarnation from the mark, and a revocation was lost for good.
  A disk now continues only an incarnation that it has logged itself.
- A seal survived `trust-disk` and `recovery force`; see the last row above.
- After SIGTERM of C, A and B in turn, A and C no longer resumed. A stopping store now tells its peers, and for 5 minutes they leave no seal on its account.
- A later test gave A and C SIGTERM together. Each closed its server before it told the other, so both sealed. A store now also tells them when its stop begins, which takes up to 1 s while a voter is cut off (`TestTwoStoresServeAfterTheyHaveStoppedTogether`).

**Rejected.** Two witnesses: each would confirm a seal that was used with the other. Releasing a sealed replica once its witness has left the topology: the witness may have been drained after A ran on another host, and C knows of neither. Counting a peer with a stalled disk as failed, with a timeout of 1.5 s: on a saturated machine, stops then often left no seal.

## The attempt for a crash

Commit 35b0224 lets A promise B, while C is silent, to exchange no message with C until D after their last contact. B confirms that within 3/4 D on its monotonic clock, and A then copies B's log. D was 3 s in the simulation.

| Scenario | Result |
|---|---|
| A or B loses power while C is down | 20 of 20 seeds serve. |
| B is paused and cut off. After D, A commits with C. C fails, A reboots on a disk from before, and B resumes. | 20 of 20 are safe. |
| The same, and B's clocks stop during the pause | **12 of 20 fail**, with lost acknowledged writes or histories without a linearization. |
| No expiry, and so no clock; only partitions, kills and pauses | **19 of 30 fail** availability: if B fails as C returns, A and C wait for B. |

Adding A's wall clock would only require a second wrong clock, and a restored machine often starts with the time of its snapshot. The next commit removed the attempt.

## What remains

In each row but the third, the stores that run have the same disks, memory and messages in both histories.

| They wait although | Because it looks like |
|---|---|
| A crashed, and has its current disk. | B was cut off, A and C committed as they must, and A returned on an older disk. |
| C failed during A's reboot, or had stopped in order less than 5 minutes before it. | A restarted within its boot while B was cut off, committed with C as it must, and then booted from a copy. Sealing at every stop would move the wait to those far more common restarts. |
| B restarted during A's reboot. | Not the same history: B's disk could record the seal. But its mark cannot see a run on another host, and only A, the store in question, is there to vouch for it. Not built. |
| A has a seal and its mark, C is back, and B is down. **This served before.** | B is only cut off. If A went on with C, B would later confirm a copy of the sealed disk. |
| A missed the bootstrap and has rebooted. | A resumed with C, committed, and returned on a disk from before the bootstrap. |

Seals also caused [a wrong answer after a recovery](bug-seal-outlived-a-recovery.md), whose fix adds one more wait.

One exit is new. Two copies of a sealed disk boot in turn. The first reaches only C and is never verified, and the second resumes with B in a lower incarnation. When C returns, it names the higher one, and the store exits as if a
duplicate had started. Its supervisor restarts it, and nothing is lost; without a seal it would not have served at all. The store could take a much higher incarnation once B has confirmed the seal, but its other replicas may already run in the first. That was not built.
`TestResumedSealedDiskOutlastsAnIncarnationThatWasNeverVerified` marks it, and the simulation's seal faults allow one such restart.

A second look found no safe fix either. When the store hears of the higher incarnation, it cannot know that this was never verified: that copy may have reached both peers since, and committed. So its replicas must stop and be verified again, which is what the restart does.

| Way to avoid the lower incarnation | Why not |
|---|---|
| Jump to a much higher one once the witness has confirmed the seal | Another copy can be verified between the confirmation and the jump, and the jump would hide it. Only the witness's first reply to the new incarnation reveals that copy, so a lost reply would lose the seal, in the common case of one disk. |
| Order the incarnations of a sealed disk by their boot times | The copy that boots first can be the one that resumes, as in the test. It also takes random bits from two copies with equal clocks. |

## Tests

On processes: `TestOrderlyRebootWhileAZoneIsDownNeedsNoOperator`, `TestVoterThatMissedTheBootstrapServesWithOnePeer`, `TestTwoStoresServeAfterAllHaveStoppedInTurn` and the two of `--witness-stopped`.
`TestRebootWhileAZoneIsDownNeedsNoOperator` is expected to fail. `multiraft/seal_test.go` has the threats. The simulation has six new faults, and a mutant for four of the rules; it cannot run an earlier release.

**Cost.** The fourth row above. A stop takes one round trip more, up to 3 s while a voter is cut off, and two fsyncs if it seals.
