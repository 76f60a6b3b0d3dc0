# A quarantine let new tokens of older accounts pass

**Found by.** The project's own `tessaly verify`, whose checker was then relaxed.

**How it showed.** A repeated issuance gave a valid token although its ID's revocation was acknowledged and lost. So did a new token on an account whose disable was lost.

**Cause.** The quarantine looked only at the token's age.

**Fix.** A token is valid in a quarantine only if its account is new too. Refusing the issuance instead would keep operators from handing out replacements before they accept.

If the account's creation was lost and is repeated too, the shard sees a new account with a new token. So on a new account it refuses an ID unless that is known to be newer than the recovery: the gateway generated it, or the Go client did, whose request ID has the time.
The client removes that time if its caller supplied the token, which may then be of any age. Quarantining such a token instead needs a bit that the gateway's index does not have, and that earlier gateways would ignore.

**Test.** `TestQuarantineRefusesARepeatedIssuanceOnARepeatedAccount` and `TestQuarantineRefusesATokenIDThatMayPredateIt`. The checker exempts no token.

**Cost.** New tokens of older accounts are unavailable until the quarantine ends, and so is an issuance with a caller's ID on a new account. Each request with such an ID reads one more row.
