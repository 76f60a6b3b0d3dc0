# One lagging voter ended the wait of the others

**Found by** a model-run review.

**How it showed.** Two voters acknowledged a revocation while the third was cut off, and then returned to backups. The third had kept running, so it ended their cold-start waits, and the token was valid.

**Cause.** The word of any one voter counted, and so did the mere presence of a peer below the current format level. There was a second path that the review had not named: the lagging voter has the newest log, so it becomes the leader,
and waiting replicas confirmed its grants.

**Fix.** The voters whose waits have ended must be in every quorum, and the replica must have their committed positions. The exemption for earlier releases is gone. A waiting replica confirms no leader, also not as a gateway's local store.
It still confirms a leader that is waiting too, because that leader sends no grant, and needs the confirmation to tell a gateway that it knows more than the stores.

**A wrong first fix.** A model-run test read "every quorum" more closely than I had. Of six voters, one was demoted, three of the remaining five acknowledged a revocation, and those three returned to backups. The other three are in every quorum
of six, which the backups still had as their configuration, and which the leader soon restored. So a replica now first applies the log that the others have reported, and a shard keeps its voters until a quorum of them has ended its wait.
The same check keeps a move from promoting two waiting learners, which would have waited for each other while the vault was down.

**A second mistake.** Waiting replicas also refused to confirm a task without an entry. A vault copy withdraws its evidence against a recovered shard only after such a task, and that evidence keeps the replicas waiting, so CI saw a shard
wait forever. Those tasks now count waiting replicas, as a commit does.

**Tests.** `TestLaggingVoterDoesNotEndTheWaitOfBackups` on real processes, and `TestColdStartRuleForOtherVoters` and `TestColdStartRuleForTheVault` with their mutants.

**Cost.** None was measurable for a restart of one store. If two of three voters reboot together, they now need the vault.

**What remains.** The lagging voter is in no wait. As the leader it can commit a write until its gateways' grant requests are overdue, and it can answer a read with `allow_stale`. No check relies on it alone.
