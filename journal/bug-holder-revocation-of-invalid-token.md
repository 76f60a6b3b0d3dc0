# A holder's revocation of an invalid token looped or failed

**Found by** a model-run test of the clients, and a model-run comparison with RFC 7009 and RFC 8693.

**Symptoms.** `POST /oauth2/revoke` for an expired token, which needs no credential, ran for 10 s and called the leader every 25 ms. A few hundred such
requests a second stopped all writes. A client that revoked a malformed or deleted token got 401 or 400 instead of 200. A refused exchange had the error
`invalid_grant` instead of `invalid_request`.

**Cause.** The leader asks the gateway to authenticate an expired token again, and a workload's authentication always succeeded. The other answers were written that way.

**Fix.** An expired token gets 200 without a write, and a workload's authentication fails once its credential may have expired, which ends the attempts.
A client gets 200 for text that is no token, but only after a proof that no token was imported with it: 200 for a valid imported token would acknowledge a
revocation that did not happen. For the same reason the holder's path now strips a byte order mark and quotes as the ordinary path does. A deleted token is
revoked, because a restore can recreate it. The leader writes no revocation for an ID that was never issued, so a workload cannot grow the index.

**Tests.** `TestWorkloadRevokesInvalidTokens` and `TestClientCredentialsAndExchange`, on processes, failed before the fix. `TestWorkloadAddsNoRowForAnUnissuedID` tests the leader.

**Cost.** A client's revocation of an unknown native token is one write, within its limit of revocations.
