# A dry run omitted the refusal for seals

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `cluster trust-disk --dry-run` said to repeat the command without the flag. That was refused, because an unreachable store might hold a seal.

**Cause.** The server returned the plan before it checked the witnesses, for `recovery force` too.

**Fix.** The plan has the refusal in `witness_refusal`, and both commands print it. The dry run still exits with 0, since scripts poll it for the plan.

**Tests.** `TestTrustingDisksWithoutTheWitnessOfASealNeedsAFlag` and `TestForcedRecoveryWithoutTheWitnessOfASealNeedsAFlag`, on processes. Both fail without the fix.

**Cost.** One more field in each response. A node of an earlier release leaves it empty.
