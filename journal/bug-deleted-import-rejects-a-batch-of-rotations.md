# One deleted imported token rejected a whole batch of rotations

**Found by** an independent model-run test of the core.

**Symptom.** A batch of 4,000 rotations without a `ttl` named a deleted token without an expiry, and was rejected for a `ttl` that its caller had not sent. So was the repeat of such a batch that had committed.

**Cause.** For a token that it cannot read, the gateway takes the time to its expiry as the lifetime. Two seconds later that ended after the last representable expiry.

**Fix.** That lifetime is capped at the limit. The Go client does not know the limit then, so it gives such a rotation a minute, unless its own batch issues the token.

**Tests.** `TestLifetimeForATokenThatIsNotFoundIsAllowed` covers the cap, and `TestLimitsOfANewTokensLifetime` the result on processes.

**Cost.** A token that another caller issues between the Go client's read and its rotation gets a replacement for one minute.
