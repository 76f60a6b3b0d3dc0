# An expiry watermark that is ahead of the clocks stays there

State: **open**. It refuses issuances, and makes no token valid.

**Found by** an independent model-run test of the write semantics, as the remainder of [a corrected clock step](bug-clock-step-expires-valid-tokens.md).

**Symptom.** The clocks were a day ahead when a shard got its first watermark: after 5 s in the releases, and now both at its start and an hour later, in every reachable zone. Until the time has caught up, no token
that expires before the watermark can be issued or imported. The error called an unexpired ID expired.

**Cause.** A revocation at or below the watermark is acknowledged without a row, and the sweep removes the older ones.

**The attempt.** The sweep lowered the watermark to its target when the clocks were behind it. The issuance then succeeded, and so did that of an ID whose revocation had been acknowledged:
`TestWatermarkAheadOfTheClocksRefusesOnlyRevokedIDs` failed with "a revoked ID was issued". The history with that revocation and the one without it leave the same rows, and callers, the Go client among them, choose their IDs.

**A second attempt** exempted the IDs that a gateway generates, which nobody can have revoked before. The issuance succeeded, and the token's state was `EXPIRED`: the validity rule of every release compares the expiry with the watermark.
That turns a refusal into a wrong answer. A second, lower watermark for those IDs would be safe. It was not built: it would help neither the Go client nor imports, and the index's proofs of freshness, request IDs and restores all rely on a watermark that only rises.
Nor can a shard tell this correction from clocks that were right and have stepped back, in which case the watermark is what keeps expired tokens expired.

**What changed.** Such an issuance or rotation is now `FAILED_PRECONDITION` and names the watermark, so the caller can choose a longer lifetime. [Two wrong clocks](bug-two-wrong-clocks.md) no longer advance a watermark.

**Test.** The one above. The issuances of an unused ID and of a generated one are its expected failures.
