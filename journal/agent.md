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

## Latency

The first measurement, a p99 of 32 ms at 60,000 HTTP checks/s, had the agents inside the generator's process. `bench check --protocol agent` now starts `tessaly agent` processes on cores of their own, which is no gain of the product.

As a process, an agent had the runtime's default heap target, of a few megabytes. At 20,000 checks/s on an 8-vCPU machine, its p99 was 8.2 and 7.3 ms, and 2.6 and 4.9 ms with `GOGC=2000`, in alternating runs. It now keeps 64 MiB of headroom.

```sh
tessaly bench check --protocol agent --rate 60000 --write-rate 0 --no-vault --tokens 300000 --warm-up 2s --duration 4s
```

| Machine of 32 vCPUs | p50, ms | p99, ms | Generator's lag p99 | Gateway's CPU per check, µs | Agent's |
|---|---|---|---|---|---|
| First, three runs | 0.68; 0.61; 0.61 | 2.7; 1.8; 1.9 | 0.9; 0.6; 0.6 | 33; 32; 33 | 111; 108; 109 |
| Second, one run; the generator spun in every other second | 0.48 | 1.4 | 0.3 | 34 | 107 |

The target of 1.5 ms is missed by about the generator's lag. A check has four thread wake-ups instead of two, and the client holds it for a batch. In a profile the agent spent 45% in the kernel and 16% in the
scheduler. [A loop without `net/http`'s server](fleet-serving.md#http-second-attempt) took its CPU from 87 and 90 µs to 82 and 78, with no visible change of latency, and was not kept.
