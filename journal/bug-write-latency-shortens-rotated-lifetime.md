# Each default rotation lost the previous write's latency

**Found by** an independent model-run test of the clients.

**Symptom.** After 25 rotations without a TTL, with 150 ms of delay at the gateway, a lifetime of 60 s was 56 s.

**Cause.** The expiry is part of the token, so it is fixed before the write is sent. The next rotation takes the whole seconds from the commit to that expiry as the lifetime.

| Option | Objection |
|---|---|
| Round the lifetime up, or to the nearest second | The expiry is already rounded up, so fast rotations would prolong a credential without bound. A record of 59.9 s may come from a TTL of 59 s or of 60 s. |
| Keep the old token's lifetime if the new one is close to it | It guesses, and would override a slightly shorter TTL. |
| **Store the requested lifetime** | Chosen. It adds up to 5 bytes to a token's row. |

A client that generates the token sends no TTL, so the request has `lifetime_seconds`. Nothing is stored until every node is upgraded: an old leader copies a row's unknown fields, and would carry the lifetime through a rotation that names another.
A token without a stored lifetime loses its own write's latency once.

**Tests.** `TestWriteLatencyDoesNotShortenTheLifetimeOfLaterRotations` and `TestReplacementLifetimeIsTheLastRequestedOne`.
