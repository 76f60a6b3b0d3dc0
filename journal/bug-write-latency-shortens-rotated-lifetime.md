# Each default rotation loses the previous write's latency

**Found by** an independent model-run test of the clients.

**Symptom.** After 25 rotations without a TTL, with 150 ms of delay at the gateway, a lifetime of 60 s was 56 s.

**Cause.** The expiry is part of the token, so it is fixed before the write is sent. The next rotation takes the whole seconds from the commit to that expiry as the lifetime.

**Open.** Neither option was built.

| Option | Objection |
|---|---|
| Round the lifetime up, or to the nearest second | The expiry is already rounded up, so fast rotations would prolong a credential without bound. A record of 59.9 s may come from a TTL of 59 s or of 60 s. |
| Store the requested lifetime | It changes the request, the token's row and the vault's history. |

A rotation with a TTL is not affected.

**Test.** `TestWriteLatencyDoesNotShortenTheLifetimeOfLaterRotations`, expected to fail.
