# A restore silently dropped federation rules

**Found by** a model-run test on real processes.

**How it showed.** An account was deleted and swept. A restore recreated it and its tokens, but not its rule, and exited with 0. Neither the plan nor the report mentioned the rule, so its workloads stayed locked out. Undoing a job lost rules in the same way.

**Cause.** Both the vault and the stores skipped rules on purpose. The vault supplies a recreated row, and a rule needs no secret, so a compromised vault could have made one that trusts its own issuer.

**Fix.** The shard [lists its rules with a digest](restored-federation-rules.md), and recreates a listed one if its name is free. The report names every rule that stays absent.

**Tests.** `TestRestoreRecreatesTheUnrevokedRulesOfASweptAccount` and the other tests in its file, and `TestUndoingAJobRecreatesTheRulesWhoseNamesAreFree` on real processes. `TestRestoreKeepsParents` used to assert that no rule returns.

**Cost.** One row for each rule name, with 54 bytes for each rule. It stays after the rule's removal. This was not timed.
