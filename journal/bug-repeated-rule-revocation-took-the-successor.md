# The repeat of an interrupted rule revocation revoked the successor

**Found by** a model-run test of the clients, on processes.

**Symptom.** `federation revoke` revoked its rule while another shard was down, and reported an unknown outcome. A successor with the name was then
created on that shard. The documented repeat, with the same request ID, revoked it and its tokens for good.

**Cause.** The shard had missed the first attempt, so it had no record of the request, and the repeat resolved the name again.

**Options.** Sparing every rule that is newer than another shard's record compares two leaders' clocks. If they differ, an acknowledged revocation
could leave its own rule valid. Sparing the rule whenever a record shows a success fails too, because a name whose earlier rule is revoked succeeds.

**Fix.** An attempt now writes to the rule's shard first, and to the others only once that has succeeded. It writes nothing while the rule may be
on an unavailable shard. So any record shows that the request's rule is revoked, without a clock, and a repeat that finds one spares later rules.
Times only protect the duplicates of a name that earlier releases could create.

**Test.** `TestRepeatOfAnInterruptedRuleRevocationSparesTheSuccessor`, which also repeats a revocation whose rule was on the unavailable shard.

**Cost.** One more commit before the answer, and one look-up for a generated request ID.

## If no shard with a record answers

The repeat then looked like a first attempt, and revoked the successor. That was the test's allowed failure.

| Option | Verdict |
|---|---|
| Revoke nothing while any shard is down | Not built. A leaked rule would stay valid through every outage. |
| Compare the time in a generated request ID with the rule's | Not built. It trusts the caller's clock, and a chosen ID has no time. |
| Mark a successor in its row | Not built. It is exact, but a new format. |
| **Refuse only where a predecessor may be hidden** | Chosen |

The first attempt always left its record on the predecessor's shard, before the successor existed, and a repeat comes within the retention of request IDs. So an attempt without a record is refused only if the rule is under 16 minutes old, and
an unavailable shard may have another rule with its name. The gateway's old index of that shard shows such a rule, unless it is not loaded or ends over 10 s before the rule's creation, and those cases are refused too.

The 10 s let a rule be revoked that was created just before the outage. They leave one case: the predecessor's creation, its revocation and the successor's creation all fall into them, and the gateway has missed the first.

**Test.** The same one, which now requires this, and `TestRuleRevocationIsRefusedOnlyIfAnUnavailableShardMayHaveItsFirstAttempt`.

**Cost.** A first attempt is refused in the same cases. Its error names the command that revokes the rule by its ID, which needs only the rule's shard.
