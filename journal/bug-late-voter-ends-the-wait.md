# A late voter lost a revocation, and then ended the wait of the backups

**Found by** a model-run test with six voters.

**How it showed.** Zone c was cut off. A revocation committed on a1, a2, b1 and b2, and b2 crashed before it knew that. The first three booted from backups while the vault was down, and b2 restarted 5 s after them.
A second later all six gateways reported the token valid, in 3 of 3 runs.

**Cause.** The backups [verified by a majority](verification-by-majority.md) without b2, and elected a leader that overwrote its entry. The [cold-start wait](cold-start-hold.md) assumed that a voter with an intact
disk still has what it has acknowledged. So b2, c1 and c2 were in every quorum, and ended the others' waits. With five or nine voters, the intact ones are even a quorum by themselves.

## Options

| Option | Result |
|---|---|
| A voter waits again when its log is overwritten | Not built. Before the overwrite, it already confirms the new leader and reports a committed position without the entry. And an ordinary failover overwrites entries too, so a zone's outage would need the vault. |
| The same, unless a quorum has ended its waits | Not built. Two lagging voters and the late one are such a quorum of five. |
| Count only the voters that replied to the replica's verification | Not built. It keeps the backups waiting, but that quorum of five serves without them. |
| Always ask every voter | Not built. It undoes what more voters are for. |
| Ask every voter, unless the compared ones are in every quorum | Not built. A power loss with one dead machine would need an operator. |
| **That, or a majority is uncompared** | Chosen. The decision is made before the first vote, so no later overwrite, snapshot or restart needs a rule. |

## The rule

A replica is *compared* if it is verified and its record says that its wait has ended. A verification that does not resume clears that. In a shard with a vault, each round of such a verification now also needs one
of these, in each voter set from the newest applied one through every pending one:

1. Every other voter has replied.
2. The compared voters that have replied are in every majority.
3. The replica and the uncompared voters that have replied are a majority. The same voters must say so in both rounds.

Otherwise the replica clears its own record, and goes on asking. After 3 s it asks the others to *withdraw* their comparisons. A voter does so unless its shard has a quorum of ended waits. It starts a new wait, which only
later reports of the vault end. Then 3 holds, so every verification that completed before still completes, and `trust-disk` predicts them as before. The delay gives a late voter the time to save a write that is not archived.

A waiting replica also forgets a voter's position when that voter no longer reports an ended wait. It could otherwise be part of the majority in 3, and end its wait by reports from before the rollback.

After a verification that did not resume, it also ignores every probe that was sent before that ended. A model-run test found the need for this: the holder's disk was stalled, so it never withdrew, and in 1 of about 65 runs all three
backups ended their waits while two running voters had withdrawn. By the code, they had counted those voters' last reports. No revoked token was valid. That run was not repeated after the fix. One backup alone ended its wait in
4 of 8 runs before, and in 2 of 6 after. The argument allows that, if the holder has replied to its verification, because a majority still waits. The rule costs a rebooted voter one more probe, about 0.2 s.

## Why it is sound

Let a majority Q have committed a write. The claim is that no quorum serves without the write, unless one of its members has compared with the vault since. Call a moment at which a majority is uncompared a *cold moment*.

**Without a cold moment, the write survives.** Raft loses it only if a member of Q votes for a log that lacks it, which takes a verification that ends with too low a required position. Take the first such verification.
It did not complete by 3, whose two rounds enclose a cold moment. If it completed by 2, a compared member of Q has replied. If it completed by 1, the same holds, or all of Q was uncompared. That member's disk is
current or was verified correctly, and every leader so far has had the write. So its report covers the write, and so does the required position.

**After a cold moment, the vault decides.** Let N be that majority. Its members have no mark that counts. Voters that are in every quorum include one of N, so the first of N to end its wait does so by the vault.
Each later one does that too, or has the committed position of an earlier one. Every quorum that confirms a leader, answers a probe or admits a write has a member of N whose wait has ended.
A late voter is outside N. It may be overwritten, get a snapshot, restart and resume, and it still is neither a quorum nor in every quorum together with the others outside N.

| Voters | Compared replies for 2 | Uncompared voters for 3 |
|---|---|---|
| 3 | Everyone replies, as before | |
| 5 | 3 | 3 |
| 6 | 3 | 4 |
| 9 | 5 | 5 |

**Changes of voters.** A committed change is a write of the previous voters. So after 1 or 2 in the previous set, a reply names the change, and the rule applies to the next set too. That covers a demotion of which the
backups know nothing. If only a silent voter knows it, 2 cannot hold in the previous set, and 3 makes a cold moment in the set that the survivors use. They keep that set until a quorum of it has ended its waits.

**Upgrades.** A verified store of 61c3ceb4 counts as compared, and never withdraws. A store of that release verifies and serves by its own rules until it is replaced.

## Tests and cost

`TestLateVoterDoesNotEndTheWaitOfBackups` and `TestVaultEndsTheWaitOfTwoRebootedZonesWithADeadMachine` use real processes. `TestRolledBackVotersWaitForALateVoter` has five and six voters, and `TestVerificationProtectsLostWrites` the
thresholds. These and `TestColdStartRuleForAWithdrawal` must fail for ten mutants.

Checks and writes do no more work. If three of six voters reboot while a fourth is down for over 3 s, the two running ones now need the vault too, even if the fourth returns.
Seconds from the last start until every started store is ready, with six voters of which b2 stays dead, in one run each on a busy machine:

| Rebooted | Before, 6 shards | Now, 6 shards | Before, 60 shards | Now, 60 shards |
|---|---|---|---|---|
| Five | 0.7 | 0.7 | 1.0 | 0.8 |
| Three | 0.6 | 4.0 | 0.6 | 4.3 |

With the vault down, a rolling upgrade from 61c3ceb4 with reboots of whole zones took 0.2 to 0.4 s for each step.

## What the argument does not cover

A voter that resumes from a snapshot of its memory waits again, but is not verified again, so it [can still lose a write](bug-memory-snapshot-votes.md).
The argument also assumes that a write after a change of voters needs the incoming ones, which [took a fix](bug-outgoing-voters-committed-alone.md).
