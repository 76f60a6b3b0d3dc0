# An import counted a valid secret as expired

**Found by** an independent model-run test of the clients.

**Symptom.** A secret was imported without an expiry. The old system ended it by setting one in the past. The next import counted it as expired and exited with 0, and it stayed valid.

**Cause.** An expired token left the import before its alias was read.

**Fix.** The gateway reads the alias of an expired token too. If the secret has another ID, the record fails, as it does with any other change of its expiry.
The first version read it before the call's own aliases were bound, and missed a secret that one file has twice.

**Test.** `TestLimitsOfANewTokensLifetime`, on processes. This case failed before the fix.

**Cost.** One more step, without a write, for a call that has expired tokens.
