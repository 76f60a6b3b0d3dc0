# An OAuth revocation of a saved token succeeded without effect

**Found by** an independent model-run test of the clients and protocols.

**Symptom.** `curl --data-urlencode token@FILE` sends the line feed that `token issue` wrote. `/oauth2/revoke` answered 200, and the token stayed valid.

**Cause.** RFC 7009 requires 200 for an invalid token, and a token with a line feed is one. With quotes or `Bearer ` before it, the text counted as another system's secret, and got a tombstone of its own.

**Fix.** White space and a byte order mark around a native token are ignored. Other text around a well-formed token gives 400. So does a line break in any other secret: trimming that would be a guess, since an imported secret may have any bytes.

A later such test put a tab after `Bearer`, which left an imported secret valid. Any white space now ends the scheme.
A third found that only the first `tsr_` of the text was tried, and that an imported secret was not unwrapped if the text exceeded 8,192 bytes. Every position is tried now, and such a text is unwrapped (`TestOAuthRevokesAnImportedSecretWithTextAroundIt`).

**Tests.** `TestOAuthRevocationOfASavedTokenTakesEffectOrFails` and `TestAnyWhiteSpaceMayFollowTheBearerScheme`.

**Cost.** An imported secret that really contains a line break must be revoked by its digest or ID.

## Any other text around an imported secret

**Found by** a model's review of the manual. `Authorization: Bearer SECRET`, `token=SECRET` and a JSON object gave 200, and the secret stayed valid. So did `Bearer ` before a secret that has quotes of its own, although a check accepts that header.

RFC 7009 section 2.2 prescribes 200 for an invalid token, since the purpose of the request is then achieved. Here it was not, and the same text around a native token gives 400.

| Option | Verdict |
|---|---|
| Strip more kinds of text | Not built. The list has no end, and each form is a permanent tombstone. |
| 400 for any unknown text with a space or quotes | Not built. RFC 6749 allows those in a token, and such a secret must be revocable before its import. |
| Revoke the secret that the text contains | Not built. A short secret can be part of another one. |
| **400 if a part between separators has an alias** | Chosen. It writes nothing more, and treats both kinds of token alike. |

The search runs only if no token has the text itself. `TestOAuthRevokesAnImportedSecretWithTextAroundIt` has the new cases, which failed before.

**Cost.** Unknown text with separators needs the shards of up to 1,024 parts, and gives 503 during a quarantine. With over 43 separators it gives 400, after its tombstone has committed. A secret that touches a letter, a digit or one of `-._~+/` is not found, nor is one that is not imported yet.

A model-run test of that fix found that a caller with a client secret still got 200. Its path now searches the text too, and `TestWorkloadRevokesInvalidTokens` has the case.
