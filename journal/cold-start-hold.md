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
