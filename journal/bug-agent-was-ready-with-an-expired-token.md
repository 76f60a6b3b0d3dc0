# The agent was ready with an expired token

**Found by** a model-run test against public reports. While renewals failed, `/readyz` stayed 200 after the file's token had expired or been revoked.

**Cause.** Readiness recorded only the first write.

**Fix.** `/readyz` fails once the written token's lifetime has passed, or a gateway reports it as invalid. It asks on demand, because the renewal loop
no longer checks a token whose renewal is due. A missing answer does not count against the token.

**Cost.** One more check per probe, for at most 1 s, and only with a token file.

**Test.** `TestOnlyAUsableTokenIsReady`.
