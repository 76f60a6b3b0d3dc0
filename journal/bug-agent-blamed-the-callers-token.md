# The agent answered 403 for its own certificate, and 503 on a half-closed connection

**Found by** a model-run trial of the deployment guide, and a model-run comparison with RFC 9112.

**Symptom.** Once the agent's certificate had expired, valid tokens got 403, which means a missing scope, and nothing was logged. A caller that half-closed its
connection after the request got 503 from the agent and from a gateway.

**Cause.** The agent passed on the gateways' refusal of its own credential. `net/http` cancels a request's context when it reads the end of the connection.

**Fix.** That refusal is `UNAVAILABLE` on every protocol of the agent, and is logged once a minute. A check over HTTP ignores the cancellation, since it has its
own timeout. Writes still end with their connection, which is what stops an abandoned attempt.

**Cost.** An abandoned check runs until its answer.

**Tests.** `TestAgentWithARefusedCertificateHasNoAnswer` and `TestHalfClosedConnectionGetsItsAnswer`.
