# The agent and a gateway disagreed on a secret that is not UTF-8

**Found by** an independent model-run test of the clients.

**Symptom.** An imported secret in Latin-1 was valid at a gateway's `/v1/auth`, and invalid at the agent's.

**Cause.** An imported secret is defined as UTF-8, since gRPC and JSON carry nothing else. Only the Go client enforced that. An import sees only the digest, so it cannot.

**Fix.** A gateway's check enforces it too. Such a secret can still be revoked, because a gateway of an earlier release accepts it.

**Test.** `TestSecretThatIsNotUTF8IsInvalidEverywhere`, on processes. It failed before the fix.

**Cost.** Such secrets stop working in HTTP headers and forms.
