# The uncommitted tail of a log escaped a lost revocation

**Found by.** An independent model-run test of [the fix for repeated issuances](bug-repeated-issuance-escaped-revocation.md).

**How it showed.** A leader without followers logged an issuance at sequence 24. Its successor committed the repeat at 20, and then an archived revocation of the account's tokens. After `recovery force` from the first leader's log,
every copy's merge and the acceptance, the token was valid. So was the replacement of a rotation in that tail, and an account created there escaped its revocation.

**Cause.** Two leaders had used the same sequences. The merged revocation kept its own, which was below those of the tail, and the scan for lost issuances assumed that every sequence of the source's log had survived.

**Fix.** The recovery row records the source's committed sequence. If the shard lacks a revocation of a name or prefix whose sequence is in the tail, the logs have diverged there, so it is stored with the tail's last sequence.
Creation times in the tail no longer lower it, and the scan for lost issuances starts at the committed sequence. That scan alone would miss accounts, and IDs that only the tail has.

**Test.** `TestLostRevocationCoversTheUncommittedTail` and `TestRevokedIssuanceWithASequenceOfTheTailCannotBeRepeated`. `TestRevocationThatPrecedesATokenOfTheTailSparesIt` bounds the rule. All three cases were also rerun on real processes.

**Cost.** One field in the recovery row. A token that the lost history issued after the revocation is revoked too, if the tail has it or a restore recreates it with a sequence of the tail.

**Sequences alone were not enough.** A review found three more cases. A tail that itself revoked the name and created the account again hid the lost revocation. One that an earlier rollback had lost was extended over later tokens of the tail.
And one from rolled-back stores spared older tokens with higher sequences. The revocation of a name or prefix now holds its commit time, 9 bytes. The shard lacks it if either number is higher than its own, and extends it only if it is later than the
source's committed entries. Rows of earlier releases are still ordered by sequence. `revocation_order_test.go` has each case.
