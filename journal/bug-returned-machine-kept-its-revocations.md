# A machine that returned after a recovery kept its revocations to itself

**Found by.** A model-run review of the code.

**How it showed.** After `recovery accept`, a token stayed valid although a vault copy or a store with its revocation had returned.

**Cause.** Copies sent lost revocations only inside a restore job, and nothing read `abandoned/`.

**Fix.** One call, `MergeRevocations`, which needs no job and no operator. A copy makes it when a leader reports a new epoch, and a store for each abandoned replica. The leader lowers each sequence
to the epoch's start, so later tokens are spared. The recovery row lists the copies that are done. Each epoch starts with an empty list, as does a row of an earlier release, so a second recovery and an upgrade both merge again.

| Option | Verdict |
|---|---|
| List the pending sources in the row | A rebuilt cluster does not know the copies or the former stores. The copies therefore report their own list. |
| Accept a copy's revocations at any time | Its key could then revoke every older token for ever. |
| Send every abandoned replica's rows | A deposed leader's overwritten entries would take effect hours later. The row records where the source's log ended, and a replica that is not newer by Raft's rule sends nothing. |

The simulation then failed in 3 of 150 seeds of `trust-during-move`: a rotation without an answer had revoked its token and issued none. Only the absent store had logged it. That store's log looks the same as if it had committed the entry with
a disk that was then rolled back, so the revocation has to hold. The store now [sends the whole rotation](bug-rejected-rotation-revoked-its-token.md). The checker still lets an unanswered revocation of a name revoke only the tokens from before the fault's end: it must spare later ones if it was acknowledged, and no log shows whether it was.

The first version let an empty replacement send the copy's only report, so the former disk was ignored on its return. A copy now says whether its storage began after `missing_since`, and the shard then hears that name again.
Keying the reports by a storage ID was rejected: a stolen key can invent IDs. The key of a replaced copy can therefore revoke older tokens in that epoch, as that of an absent copy can.

**Test.** `TestFormerDiskOfAReplacedCopyRevokes`, `TestCopyThatReturnsAfterTheAcceptanceRevokes`, `TestTrustedOlderDiskWithoutAnObserverIsQuarantined`. `tessaly verify` requires every revocation that a copy had reported as archived, and after `trust-disk` every other once the absent store has returned.

**Cost.** Each copy compares all revocations once per epoch. A token is valid between its machine's return and the merge. Lost disables and deletions are not merged, since a later enable could not be ordered against them.
