# A quarantine let new tokens of older accounts pass

**Found by.** The project's own `tessaly verify`, whose checker was then relaxed.

**How it showed.** A repeated issuance gave a valid token although its ID's revocation was acknowledged and lost. So did a new token on an account whose disable was lost.

**Cause.** The quarantine looked only at the token's age.

**Fix.** A token is valid in a quarantine only if its account is new too. Refusing the issuance instead would keep operators from handing out replacements before they accept.

**Still open:** if the account's creation was lost and is repeated too, the shard sees a new account with a new token. Telling them apart needs a stamp of the first attempt in the request.

**Test.** `TestQuarantineRefusesARepeatedIssuanceOnARepeatedAccount`, whose last assertion is expected to fail. The checker exempts only such accounts.

**Cost.** New tokens of older accounts are unavailable until the quarantine ends.
