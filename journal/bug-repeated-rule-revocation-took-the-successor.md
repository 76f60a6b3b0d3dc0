# The repeat of an interrupted rule revocation revoked the successor

**Found by** a model-run test of the clients, on processes.

**Symptom.** `federation revoke` revoked its rule while another shard was down, and reported an unknown outcome. A successor with the name was then
created on that shard. The documented repeat, with the same request ID, revoked it and its tokens for good.

**Cause.** The shard had missed the first attempt, so it had no record of the request, and the repeat resolved the name again.

**Options.** Sparing every rule that is newer than another shard's record compares two leaders' clocks. If they differ, an acknowledged revocation
could leave its own rule valid. Sparing the rule whenever a record shows a success fails too, because a name whose earlier rule is revoked succeeds.

**Fix.** An attempt now writes to the rule's shard first, and to the others only once that has succeeded. It writes nothing while the rule may be
on an unavailable shard. So any record shows that the request's rule is revoked, without a clock, and a repeat that finds one spares later rules.
Times only protect the duplicates of a name that earlier releases could create. If no shard with a record answers, the repeat still revokes.

**Test.** `TestRepeatOfAnInterruptedRuleRevocationSparesTheSuccessor`, which also repeats a revocation whose rule was on the unavailable shard.

**Cost.** One more commit before the answer, and one look-up for a generated request ID.
