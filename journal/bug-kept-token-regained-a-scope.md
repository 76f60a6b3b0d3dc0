# A kept token regained a withdrawn scope

**Found by** an independent model-run test of restores.

**How it showed.** A thief's token named a scope that an operator had since removed from the account. Other automation wrote the token's document after the fence, so the restore kept the token, and gave the account the scope back.

**Cause.** Such a write was overridden only for a disabled or deleted account, or a reserved scope.

**Fix.** It is also overridden if the token names a scope that its account lacks. A kept token that names no scope still grants whatever its account has, as one issued after the fence does.

**Test.** `TestDocumentWriteKeepsNoLaterTokenWhoseScopeWasWithdrawn`.

**Cost.** None.
