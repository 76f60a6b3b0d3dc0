# A gateway that had never been ready kept its connections

**Found by** an independent model-run test of the clients and protocols.

**Symptom.** A gateway restarted in an isolated zone, and a reloaded HAProxy sent it Traefik's one connection. Traefik then refused every request for as long as the isolation lasted.

**Cause.** The rounds that end connections began only after the first readiness, on the wrong assumption that a load balancer sends nothing before it.

**Fix.** The rounds run whenever the node is not ready. That alone would have cut the operator's long calls to such a node, as in a bootstrap or a recovery, because a round closed every gRPC connection that the last one had asked to leave. It now spares a connection while a unary call runs on it.

**Tests.** `TestGatewayThatHasNeverBeenReadyEndsItsConnections`.

**Cost.** Callers of a starting node reconnect a few times.
