# Proxies and load balancers during a fault

## A kept connection outlived its gateway

**Problem.** Traefik and kube-apiserver know one address, and keep one connection. A TCP load balancer saw `/readyz` fail, and moved only new connections. With the
shipped HAProxy file and 67ce6ce, neither had recovered from an isolation when its test ended after 70 s.

| Option | Verdict |
|---|---|
| Let the load balancer close the sessions | Needed for a paused gateway, but cuts the requests of one that stops gracefully, and not every load balancer can. |
| Disable keep-alive while not ready | One shard without a quorum leaves no gateway ready, and every request would then cost a handshake. |
| End each connection once | The load balancer may not have noticed yet, and sends it back. |
| End connections in rounds, at doubling intervals | Chosen. `Connection: close` follows a response, so it cannot cross a request as the closing of an idle connection can. |

gRPC connections get a `GOAWAY` from the third round, 1.5 s in, so that an election causes none. A check stream never ends by itself, so the next round closes what is left.

The HAProxy file treats a 503 as "drain" and silence as "down", and closes sessions only in the second case. If no gateway is ready it uses any that is alive, since each still answers for the other shards.

## A graceful stop cut requests

The HTTP server was closed, not drained. `http.Server.Shutdown` alone closes idle connections under the caller. A stopping node now fails `/readyz` and serves until the traffic has moved, or for
3 s. It then closes its port, ends each connection after its next response, and shuts down. A node without recent HTTP traffic does not wait.

| Failed requests, 8 callers in a closed loop | 67ce6ce | Now |
|---|---|---|
| SIGTERM, Traefik behind HAProxy | 5 | 0, 0, 0 |
| SIGTERM, a forwarder without health checks | 22 over HTTP/1.1 | 0, 0, over both HTTP versions |
| Isolation, Traefik behind HAProxy | until the end | 259 to 646 immediate refusals, then none |
| SIGSTOP, Traefik behind HAProxy | 8 | 8: those in flight |

## One end user locked everyone out of nginx

nginx's buffer for response headers is one page, and a token's headers can take 21 KiB. It counted the overflow as a failure of each gateway in turn. The buffer is now 32 KiB.

The same lock-out had a second cause: a 503 counted as a failure, and a token of a quarantined shard gets one from every gateway. `max_fails=0` would make each request wait for a dead gateway's timeout. The
file now has two groups. The first counts only errors and timeouts, and passes a refusal to the second, which counts nothing.
