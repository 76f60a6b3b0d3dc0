# A merge only adds revocations

**Problem.** To keep a lost rotation atomic, a returning store [sent the replacement too](bug-rejected-rotation-revoked-its-token.md). It guessed
rotations from pairs of equal rows, and needed exceptions for restores, which in turn kept job rows forever. Three tests still failed as expected: a
rotation that only a vault copy had, one whose token was deleted since, and a replacement that appeared after a restore and a rebuild had removed
the evidence against it. The last creates a credential that an operator had undone.

| Option | Result |
|---|---|
| More exceptions | The rebuilt shard has no job rows, and a vault key must never create a token. |
| Delete the merge of rotations | After a `trust-disk` that lost nothing, the caller of an unanswered rotation would have no valid token. |
| Also store a 64-bit hash of the replacement's ID in the revocation, and let the repeat issue it | An earlier model-run prototype of six lines passed 20 cases. A caller chooses the ID, and XXH64 does not resist a chosen collision. |
| **The same with the whole ID** | Chosen. `TestOnlyTheExactRepeatCompletesALostRotation` repeats the prototype's cases. |

The repeat is an ordinary rotation, with its permissions, that disregards one fact: the merged revocation that names its replacement. Any later
revocation of the old ID overwrites that row, and one of the replacement, the name or a prefix refuses the repeat as it would any rotation. It has no
time limit, because a quarantine can last longer than a request ID.

**The revocation list.** It also guessed: a revocation that a merge had rewritten counted as another principal's, and a record whose creation was lost
had no label, because an image has no version for an absent row. Both are now `lost_write`, which asks the operator for a review.

**The checkers.** The model accepts the revocation alone only for an unanswered attempt that a recovery overlaps, and then only the repeat with the same
replacement. A rejected repeat, another replacement, and a divided rotation outside a recovery are still violations.

**Cost.** A caller that does not repeat, or lets the gateway generate the secret, must issue a new token, as after any other lost issuance. So must one
whose rotation the previous release wrote. A rotation's revocation row grows by one token ID.
