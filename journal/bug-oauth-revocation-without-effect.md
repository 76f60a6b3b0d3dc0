# An OAuth revocation of a saved token succeeded without effect

**Found by** an independent model-run test of the clients and protocols.

**Symptom.** `curl --data-urlencode token@FILE` sends the line feed that `token issue` wrote. `/oauth2/revoke` answered 200, and the token stayed valid.

**Cause.** RFC 7009 requires 200 for an invalid token, and a token with a line feed is one. With quotes or `Bearer ` before it, the text counted as another system's secret, and got a tombstone of its own.

**Fix.** White space and a byte order mark around a native token are ignored. Other text around a well-formed token gives 400. So does a line break in any other secret: trimming that would be a guess, since an imported secret may have any bytes.

A later such test put a tab after `Bearer`, which left an imported secret valid. Any white space now ends the scheme.
A third found that only the first `tsr_` of the text was tried, and that an imported secret was not unwrapped if the text exceeded 8,192 bytes. Every position is tried now, and such a text is unwrapped (`TestOAuthRevokesAnImportedSecretWithTextAroundIt`).

**Tests.** `TestOAuthRevocationOfASavedTokenTakesEffectOrFails` and `TestAnyWhiteSpaceMayFollowTheBearerScheme`.

**Cost.** An imported secret that really contains a line break must be revoked by its digest or ID.
