# The refusal of a secret with a line break had no upgrade step

**Found by** an independent model-run test of the clients and connectors. 3c33107 revokes such an imported secret through `/oauth2/revoke`. Later releases answer 400, and it stays valid.

**Cause.** The refusal is [deliberate](bug-oauth-revocation-without-effect.md), but the changelog omitted it.

**Fix.** The upgrade steps and the docs name the alternative, `RevokeToken` with `imported_sha256`. The behavior is unchanged.

**Test.** None was added; see `TestOAuthRevocationOfASavedTokenTakesEffectOrFails`.

**Cost.** A caller with such secrets must be changed before the upgrade.
