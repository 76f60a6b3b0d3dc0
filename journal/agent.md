# The agent

## Problem

Only Go programs had batching, failover and hedging. Traefik, Envoy and kube-apiserver cannot send a send time, so each of their checks paid for a barrier, and they
needed HAProxy to survive a gateway.

## Decisions

**The adapters are reused whole.** The agent gives `adapter.Services` a check service that calls the Go client, and nothing else. So it has no protocol code and no rule of its own.
It applies a requirement to the response with the gateway's function, instead of sending it: one `Requirement` per request would have been validated and copied twice.

**Refusing a credential that can do more than check.** Three options:

| Option | Result |
|---|---|
| Read the scopes from the certificate, and check the admin token at the start | An admin token may be outside its own check prefix, its account can gain scopes later, and the client reloads a replaced file. Each needs more code, and a window remains. |
| A call that describes the caller, repeated at intervals | A new API, and the same window. |
| **Chosen:** the client asks the gateways to deny such a credential | One metadata key. The gateway already decides the caller's access for every batch, so there is no window. |

A gateway of the first release ignores the key.

**gRPC is served by grpc-go.** The gateway's own server is built around TLS and connection limits, and its gain was measured with 10,000 connections. An agent has a few local ones.

**Idle connections stay open.** Traefik does not retry, so a connection that the agent closes just as a request is written would fail that request.

**Readiness checks an expired token.** It needs an accepted credential and a fresh gateway, and its answer does not depend on a quarantine.
