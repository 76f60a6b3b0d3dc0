# A manual verification blocked backfills, images and expiry

**Found by** a model's review of the code.

**Cause.** `vault verify` held a shard's maintenance mutex while it read the whole history, which can take hours. A gap that opened meanwhile was not filled, although the stores go on discarding entries.

**Fix.** It releases the mutex after 256 manifests, like the rolling verification, and before each index file. Each step reads the state anew, so an object that has expired is no damage.

Keeping one audit across the steps was rejected. It would not count the segments of an image that was incomplete in their step, and would then sign that image as lost. So the damage is signed once, at the end, from a
further pass over the manifests alone. Signing it in each step would repeat that pass.

If the first step deletes forged index records, the verification keeps the mutex, because an image would silently lack them.

**Cost.** One more read of a manifest for each step, and of every manifest if there is damage. A manual verification still starts again after a restart.

**Tests.** `TestBackfillAndImageRunDuringAFullVerification` and `TestHistoryThatExpiresDuringAFullVerificationIsNoDamage`.
