# A repeated issuance escaped the revocation of its account's tokens

**Found by.** An independent model-run test of the recovery fixes.

**How it showed.** A recovery lost a client-generated token and the revocation of its account's tokens, both archived. After the merge and the acceptance, a repeat of the issuance made the token valid. The checker exempted that case.

**Cause.** The merged revocation kept its old sequence, and nothing recorded that the ID had been used.

**Fix.** A copy or an abandoned replica also sends the ID of each lost token that a lost revocation of a name or prefix covered. The shard refuses to issue it, or revokes it if it has been issued again.
Other lost issuances can still be repeated. Sending them only for revocations that the shard lacks would miss those that the operator has repeated.

**Test.** `TestRepeatedIssuanceDoesNotEscapeALostRevocationOfItsName`.

**Cost.** A scan of the tokens under each lost revocation, and one row for each lost token until it expires. An abandoned replica has only the marker of a deleted token, so it scans its markers once, and reports every deleted token of those names.
