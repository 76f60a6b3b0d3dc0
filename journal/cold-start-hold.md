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

**A wrong guess.** I expected writes with a certificate to continue during the hold. Gateways use no leader that leaves their grant requests
unanswered, so they refuse writes too, and two tests that wrote into a fork hung. I kept that, since the recovery may discard such writes. Those
tests now roll back while the vault is stopped.

**Tests.** `TestColdStartIsHeldUntilEveryCopyHasCompared` includes leases and a change of leader. `TestColdStartTestDetectsRemovedRules` requires it
to fail for each of eight mutants.

**Cost.** After all voters of a shard have restarted, it serves one poll later, 2 s later if a copy is down, and 5 s later if the vault is. Those are
the configured waits, not measurements. A copy with a `flush_interval` near those waits can miss them.

**What remains.** With the vault down, a rollback looks like a restart. If one voter keeps running but lags, and the others return to backups, it ends
their holds. Both are outside the [assumptions](../docs/guarantees.md#assumptions).
