# A deleted token kept a trusted quarantine from ending

**Found by** a model-run review of the recovery code, and reproduced in a unit test. It was not shown on processes.

**Symptom.** After `trust-disk` had lost nothing, the quarantine still needed `recovery accept`.

**Cause.** A copy sends the IDs that were issued, and then revoked by name, after the last entry that the trusted store knew to be committed. If the shard has since deleted such a token, it cannot compare the sequences, and revokes the ID.
Every new revocation counted as evidence of a lost write.

**Fix.** That ID is still revoked, but is no evidence. A revocation or issuance that the shard lacks still is, and so is an absent voter's longer log.

**Test.** `TestIssuanceOfADeletedTokenDoesNotProlongATrustedQuarantine` failed before the fix.

**Cost.** Up to three reads for each such row.
