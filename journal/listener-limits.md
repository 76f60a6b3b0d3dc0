# Limits of the public listeners

## Problem

[A review](review-transport.md) left two ways to exhaust a node's memory without a credential. The number of connections had no limit, and each unary call of health or
Envoy's service could buffer 9 MiB for 2 s. An admin token arrives only with a request, so a listener cannot tell a new caller from a flood.

## Design

One limiter serves both listeners (`internal/admission/connlimit`). A connection is anonymous until a request on it has a recognized credential. Until then it is charged
16 KiB, 64 KiB for each call [until its response is sent](review-transport.md#second-review-the-poller-and-the-listeners-limits), and every byte read from its socket. The bytes are counted below TLS. At first they only added up; now [their peak](review-final-edge.md#health-probes-filled-the-anonymous-budget) is charged. That overestimates, but it covers handshakes,
headers and bodies of all three protocols with one rule. A recognized connection costs an atomic load per read and a context look-up per call; that was not measured.

| Limit reached | Action |
|---|---|
| `max_connections` | Close the oldest anonymous connection. Refuse the new one only if there is none. |
| 512 MiB of charges | Close the oldest anonymous connection that has at least half of the average charge. |

So a flood closes no authenticated connection. To displace a new caller, it must turn over all anonymous connections between that caller's connect and its first request.

## Options

None of these was built.

| Option | Why not |
|---|---|
| Refuse new connections at the limit | Idle anonymous connections would lock out every new caller. |
| A small limit on anonymous connections | A fleet that connects first and calls later is anonymous meanwhile. The budget admits about 28,000 of those. |
| A semaphore for anonymous calls | Health watches never end, so they would take every slot, and a load balancer would see the gateway fail. |
| A limit per source address | Proxies and NAT put many callers behind one address. |
| Close the oldest connection | One connection with 4,096 calls is charged 256 MiB, and would close all earlier ones first. |
| Close the largest connection | Among idle ones, the largest is the new caller that has just sent its handshake. |

## Measurements

One node of a local cluster on a shared machine, one run each, with raw HTTP/2 clients. It had 130 MiB resident before. Five authenticated connections stayed open and
answered after each run. The old code was not run.

| Load on the gRPC port | Resident | Charged | Closed |
|---|---|---|---|
| 12,000 idle anonymous connections | 451 MiB | 206 MiB | 0 |
| 12,000 connections with one call under an admin token each | 460 MiB | 0 | 0 |
| 8 clients that send incomplete requests of 125 KiB for 6 s, and reconnect | 959 MiB | 470 MiB | 363 |

The charges are estimates: the memory was 1.6 to 1.8 times as large.

## What remains

- A proxy that mixes callers on one connection makes it recognized. Its anonymous calls are then bounded only by 4,096 per connection, each with 128 KiB,
  or with 1 MiB while an unknown token is checked.
- Nothing limits the rate of handshakes, so a flood still costs CPU.
- Any holder of a credential can fill `max_connections`.
