# A restore brought back a blocked thief's undone tokens

**Found by** a model-run review.

**How it showed.** A thief's token had been removed. A restore to a time that had it, with `--block` for the thief, made it valid again. The plan only warned, `--yes` passed over that, and with an incomplete history there was no warning.

**Cause.** [The search](reinstated-writes.md) only informed the plan, and the approval never read it. It also followed single rows, so it missed a token that regains access with its account, a scope or its parent, and one whose document someone else had written.

**Fix.** The vault plans a job with blocked principals at its fence before it approves, and refuses unless the request accepts the writes. For each account that regains access, the plan finds who gave and who removed each scope, its being enabled, and each token.
A principal's own removal does not count, so undoing a provisioner's deletions needs no flag. A shard that has steps and lacks entries after the target time requires the acceptance too. So does returned access of an unknown author on a shard with a gap.

Checking in the command line alone would have left the console and the API open. Trusting a count that the caller sends would have missed a removal between the plan and the fence.

A later model-run test found three grants that this search missed:

- A token that was obtained with the thief's client secret has that secret as its issuer. The plan now also checks the issuer of each ancestor.
- A disabled account still lists the thief's scope, so the scope did not count as removed. A write that disables the account now counts as removing every scope.
- The search for a scope's grant stopped at an earlier restore. It now continues, and checks every grant before that restore, because the row does not tell which one the restore repeated.

**Limits.** The plan can require the acceptance needlessly, if an earlier restore repeated someone else's grant of a scope that the principal also once granted, or if a token was already invalid at the target time.
A write that is older than the retained history has no known author. A vault node of 61c3ceb4 does not check.

**Tests.** `TestBlockedPrincipalsUndoneWritesReturnOnlyIfAccepted` has six refused histories and two controls. `TestBlockedPrincipalsIndirectGrantsRequireAcceptance` has the three later cases, each with a control. `TestRestoreKeepsRevocationThatTheVaultLacks` covers an incomplete history.

**Cost.** Each copy computes one more plan before it approves such a job, and a divided copy computes two. That plan reads an account's tokens if it regains access that someone other than a blocked principal removed, and the history of each of their ancestors once. This was not timed.
