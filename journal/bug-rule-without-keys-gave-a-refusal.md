# A valid JWT got 400 while the rule that allows it had no keys

**Found by** a model-run test of the clients.

**Symptom.** Two rules matched a JWT, and only the newer allowed the requested scope. While its keys could not be fetched, the endpoint answered
`invalid_scope`, which callers do not retry.

**Cause.** Once one rule had verified the JWT, the gateway forgot that another was undecided, and reported the first one's refusal.

**Fix.** If every verified rule refuses the request while a rule lacks keys, the answer is 503. A request that a verified rule allows still waits for no failing issuer.

**Test.** `TestRuleWithoutKeysMakesAnotherRulesRefusalUnavailable`.
