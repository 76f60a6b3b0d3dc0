# A paused leader took writes on voters that had rebooted

**Found by** a model-run test, by reading. A deterministic test then showed it. It was not tried on real processes.

**How it showed.** Both followers rebooted while the leader's election timeout stood still, as it does in a pause. The leader kept its term, and committed a write with two voters that were in their cold-start waits.
If those had elected another leader, acknowledged a revocation and returned to backups, it could have rotated the revoked token, and answered `allow_stale` reads from the old rows. Checks were not affected, because
a waiting voter confirms no leader. A pause of 3 s starts the leader's own wait, so all of this had to happen in less.

**Cause.** Writes and stale reads needed a quorum of ended waits [once in each term](bug-rolled-back-shard-took-writes.md). That assumed that a rollback of most voters ends the term.

**Fix.** The proof holds only for the incarnations that the store knew when it was made. A leader learns a rebooted voter's incarnation before that voter is verified.

| Option | Result |
|---|---|
| Test the quorum for every write | Rejected before. It takes the replica's mutex, and one failed probe would refuse revocations. |
| Start a new term when most voters have rebooted | Not built. It adds elections to a rolling reboot. |
| **Repeat the test after a new incarnation** | Chosen. |

**Test.** `TestColdStartRuleForALeaderThatKeepsItsTerm`.

**Cost.** One more atomic load for each write; I did not measure that. After any store's reboot, a leader needs one successful probe of a quorum, as a new leader does.

**What remains.** A write that the leader evaluates after its pause, but before it hears from any rebooted store, enters its log and commits. No rule can refuse it, because the leader then knows nothing of the rollback.
