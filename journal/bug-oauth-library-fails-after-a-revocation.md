# An OAuth library reported a committed revocation as failed

**Found by** a model-run trial with simple-oauth2. Its `revoke` threw "The content-type is not JSON compatible", although the token was revoked.

**Cause.** The response had no body. RFC 7009 lets a client ignore the body, but that library parses every response strictly.

**Fix.** The response is `{}` as JSON. The library's call failed before and succeeds now, against real processes.

**Test.** `TestOAuthRevocationOfASavedTokenTakesEffectOrFails`.
