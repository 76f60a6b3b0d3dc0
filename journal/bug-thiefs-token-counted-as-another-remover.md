# A blocked principal's own token counted as another remover

**Found by** a model-run test on real processes. An operator created an account. A thief with that certificate then issued an admin token, and deleted the account with it.
`restore run --block operator:NAME` refused without `--accept-reinstated-writes`, and advised a time at which the account did not exist.

**Cause.** The plan traced the principal that gave some access back to the blocked one, but compared the principals that removed it by their names.

**Fix.** A remover counts as the blocked principal if that has issued it since the target time. An earlier token does not: a legitimate administrator may have removed the thief's grant with it.
A first attempt traced the removers to any blocked principal, and failed, because the command line blocks the thief's tokens by name too. With 16 removers or more the plan still refuses.

**Test.** `TestRemovalByALaterTokenOfTheBlockedPrincipalRequiresNoAcceptance` fails without the fix. **Cost:** one lookup of an issuance for each remover, only where the plan used to refuse.
