# A cold start waits for the vault

**Problem.** Three stores that boot from disk backups verify each other. An earlier model-run probe saw them accept a revoked token for 92 to 628 ms
while the vault ran. `TestStoresThatBootFromBackupsAcceptNoRevokedToken` repeats that, and failed in 4 of 4 runs before the fix, two of them with leases.

| Option | Result |
|---|---|
| Always take the existing wait before a store leads | Failed 3 of 3 in the earlier prototype, which I did not repeat. A copy reports a shard as compared before it has seen a leader. |
| Make that wait 5 s | Failed 3 of 3 there too. A copy finds a fork only in a leader's new entries, and the wait prevents a leader. |
| Hold checks until the copy has seen a leader's position | Not built. A position proves nothing once the leader has passed the copy's head, which takes only a few entries after a short rollback. |
| Let the first leader after a cold start hold | Not built. Probes need no leader, and the next leader would have to inherit the hold. |
| Derive the cold start from Raft's verification reports | Not built. A voter is verified long before it is compared, and a process that restarts within the hold resumes with its mark. |
| **Every replica starts held, and compares the copies' heads itself** | Chosen. |

**Design.** Each copy already sent its head, with the hash, in every poll. A replica whose committed history has that hash lacks nothing that the
copy has. That needs no leader and no clock, and also works with a vault of the previous release. If the entry is truncated, the row of
[discontinuities](bug-later-history-is-ignored.md) decides. A head of another epoch cannot be compared, so the copy says so, and its contradictions decide.

The hold is a flag in memory, and nothing detects a cold start. A replica also leaves its hold when another voter says, in the membership probes, that
it has left its own. A store probes every other before it serves, so a restart beside a running voter waits for nothing more than the hold's 20 ms poll.
The statement names its incarnation: otherwise the last probe of a voter that has since been restored could end the hold. No rule counts voters.

The first copy to connect may be one that lags. So the replica waits for all copies, and for an absent one for 2 s. A held leader still confirms
grant requests without answering them, so a gateway that has outlived the stores can contradict them within the hold.

**A wrong guess.** I expected writes with a certificate to continue during the hold. A gateway soon gives up on a leader that leaves its grant requests
unanswered, so only its first writes succeed, and two tests that wrote into a fork hung. I kept that, since the recovery may discard such writes. Those
tests now roll back while the vault is stopped.

**Tests.** `TestColdStartWaitsUntilEveryCopyHasCompared` includes leases and a change of leader. `TestColdStartTestDetectsRemovedRules` requires it
to fail for each of eight mutants.

**Cost.** Seconds from the last `dev start` to the first valid check through a1, in three runs each. Both releases ran side by side on three shared
cores, with three stores and three shards.

| Restart | e4225d2 | With the hold |
|---|---|---|
| Every store, with the vault running | 0.32 to 0.53 | 0.40 to 0.46 |
| Every store, with one copy down | 0.37 to 0.41 | 2.12 to 2.26 |
| Every store, with the vault down | 0.44 to 0.46 | 5.25 to 5.32 |
| One of two running stores, with the vault down | 0.23 to 0.27 | 0.21 to 0.24 |

A copy with a `flush_interval` near the 2 s or 5 s can miss them.

**What remains.** With the vault down, a rollback looks like a restart. If one voter keeps running but lags, and the others return to backups, it ends
their holds. Both are outside the [assumptions](../docs/guarantees.md#assumptions).

## Silent seeds outlasted the wait

The wait of 5 s assumes that a running vault reaches the stores within it. A copy that restarted with the stores asked its seeds one at a time, 2.25 s each.
With three or four addresses of removed machines first in the list, stores that had returned to a backup accepted a revoked token 52 to 136 times, in 4 of 4 runs
on real processes. With up to two, none of 5 runs did. Every seed now has its own goroutine, and the run with four silent seeds passes.
A longer wait would only have raised the number of silent seeds that it takes.

## The timeouts are gone

Everything above describes release 61c3ceb4. Its timeouts, and its trust in any one voter, let revoked tokens be valid: see
[the bug of the timeouts](bug-cold-start-timeouts.md) and [that of the lagging voter](bug-lagging-voter-ends-the-wait.md). A shard that cannot prove its history now refuses.

| Option | Result |
|---|---|
| A configurable timeout | Not built. Every finite value fails open, and the default decides what most clusters do. |
| A mark or seal ends the wait by itself | This was the plan, and two counterexamples ended it. The stores that a recovery has left out restart with valid marks. So do stores that are restored with their runtime directories, and those would have answered even beside a running vault, which 61c3ceb4 prevented. |
| The marks of all voters together end it | Not built. It would keep a restart of every process independent of the vault, but has the second counterexample, and the first after a rebuild. |
| A mark counts only after a short downtime | Not built. A test rolls back within 2 s, so the limit would be one more timeout that decides safety. |
| **A mark counts beside one voter whose wait has ended** | Chosen. Left-out stores have all restarted, so none can be that voter. A process still restarts while a zone and the vault are both down. |
| Every copy must report | Not built. One dead copy would block every power loss. |
| A majority of the copies, at once | Not built. `TestStoresThatBootFromBackupsAcceptNoRevokedToken` has the revocation in one running copy, which need not report first. |
| **A majority, and 7 s for the others** | Chosen. The 7 s exceed the longest permitted poll interval. They only delay the end of a wait, and never cause it. |
| A majority of copies that were current at the stop | Not built. It would catch the only copy with a revocation staying silent, but a vault that lags at a power loss would need an operator, and a copy catches up before its age can be read. |
| A wait in a cluster without a vault | Not built. Only an operator could end it, after every power loss. |

A mark vouches for the disk, and not for the comparison. Two backups that have verified each other have valid marks after their next restart. So the replica's Raft record says that its wait has ended, and a verification
that does not resume clears that in the same write.

A voter's word is not enough either, because the waiting replica may not yet have what that voter has. The probe therefore returns the voter's committed position while the caller waits. The replica keeps the first one, since a follower
of a busy shard may always lack the newest.

Two kinds of history need no proof: an empty one that the store has bootstrapped, and the first state of an epoch, which an operator has just chosen. The second is what makes `trust-disk --without-vault` work. Before, that command
ignored a shard with a quorum, and a new epoch served only because its wait timed out.

A waiting leader now refuses writes, which a recovery might discard. Tests that need writes in a fork report empty vault copies to the stores.

**Cost.** Seconds from the last start or resumption to the first valid check through a1, in three runs each, with three stores on four cores that other tests were using.

| Event | 61c3ceb4, 6 shards | Now, 6 shards | 61c3ceb4, 60 shards | Now, 60 shards |
|---|---|---|---|---|
| Every store restarts, with the vault running | 0.4 to 0.8 | 0.4 to 0.5 | 0.5 to 0.6 | 0.5 to 0.6 |
| Every store pauses for 4 s | 0.0 to 0.1 | 0.5 | 0.1 | 0.6 to 1.1 |
| Every store restarts, with one copy down | 2.1 to 2.2 | 7.1 | 2.4 to 2.6 | 7.0 to 7.1 |
| One of two running stores restarts, with the vault down | 0.2 to 0.4 | 0.2 to 0.3 | 0.5 to 0.6 | 0.2 to 0.3 |

If most stores restart or pause while most copies are down, the shard now waits for the vault or an operator, where it served after 5 s.

**Tests.** The tests `TestColdStartRule*` in `internal/store` cover each rule, and `TestHistoryTestsDetectRemovedRules` requires them to fail for each of 24 mutants.
