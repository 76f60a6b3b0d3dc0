# A disable split a merged rotation

**Found by** a model's review of the checker's exemptions, and reproduced in a unit test.

**How it showed.** A returned store sent a lost rotation while its account was disabled. After the account was enabled, the old token was revoked and the replacement unknown. The checker of `tessaly verify` excused that.

**Cause.** The merge created no replacement for a token that was invalid for any reason.

**Fix.** A disable no longer prevents it, since it applies to the replacement too. The checker reports the case.

The checker keeps two exemptions for an unanswered write that a replica may have logged. Nothing tells the replica whether that write was acknowledged, so the merge must apply its revocation.

| Exemption | The only alternative |
|---|---|
| A rotation whose token was deleted before the merge has no replacement. | Creating a valid token after its predecessor was withdrawn, from a row that the shard no longer has. |
| A revocation of a name or prefix takes effect late, and spares the tokens from after the recovery. | Revoking those too. After an acknowledged revocation they are its replacements. |

Both are open bugs: `TestUnansweredRotationOfATokenThatWasDeletedSinceStaysAtomic` and `TestUnansweredNameRevocationThatIsMergedLateStaysAtomic` are expected to fail.

**Tests.** `TestLostRotationStaysAtomicWhileItsAccountIsDisabled`, and a case of `TestCommandsThatMayLoseWrites`.

**Cost.** None.
