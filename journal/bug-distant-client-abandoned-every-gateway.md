# A distant client abandoned every healthy gateway

**Found by** a model-run test of the clients.

**Symptom.** From 200 ms away, each write or read took 0.5 s for each gateway in the profile. With 24 gateways, `token revoke` exited with 3, and the token stayed
valid. Similarly, with the four gateways of its zone paused, the agent took 13 s to replace a revoked token.

**Cause.** A gateway is silent after 300 ms without an answer, and the handshakes of a new connection take longer than that. Only the last gateway was spared.
The agent tried its whole zone first, for 3 s each.

**Fix.** After two abandoned attempts, each further one runs eight times longer before its first health check: 50, 50, 400 and 3,200 ms. The first two are
unchanged, so a failed zone and a further machine cost what they did. Starting the timeout after the handshake was not built, because a paused gateway accepts
connections and never finishes one. The agent takes one gateway of each zone in turn.

**Cost.** A request that meets three silent gateways leaves the third 350 ms later, and a fourth only at the attempt's timeout.

**Tests.** `TestDistantClientStopsAbandoningHealthyGateways` and `TestSilentZoneCostsOneAttempt`.
