# A vault copy without history passed its verification

**Found by** an independent model-run test, as a lead.

**Symptom.** `vault verify` called a running copy that had no shard intact, and exited with 0. With `--offline` it failed.

**Cause.** It looked for damage in each shard, and there was none to look at.

**Fix.** The vault fails the call if no node of the copy has a shard.

**Test.** `TestVaultVerifyFailsForACopyWithoutHistory` failed before the fix.

**Cost.** The command exits with 1 until a new copy has reached the stores.
