# HTTP checks on the poller

## Problem

A check at `/v1/auth` cost 139 to 162 µs, with a p99 of 17 to 20 ms at 60,000 checks/s. An earlier model-run profile, which I did not repeat, put 49 µs on wake-ups and the scheduler, 32 on HTTP and
connection state, and 20 on system calls, of which there were 14 per check. `net/http` gives each request a second goroutine that reads in the background, and changes deadlines several times. The waiting check is
one more goroutine to wake. The floor is one read, one write and TLS, which cost an earlier prototype 17 µs.

## Options

| Option | Verdict |
|---|---|
| fasthttp | Not built. It has a goroutine per connection, so the wake-ups remain, and every handler would need a second form. |
| An own server in front, which passes unusual connections on | Not built. It would repeat the handshake, ALPN, the header timeout and the limits of anonymous callers. |
| `net/http` accepts, and the poller takes a connection over after four checks in a row | Chosen |
| An own parser | Not built. `http.ReadRequest` is 5 to 6% of the gateway's profile, and with it both paths agree on where a request ends. |

The poller calls the server's whole handler, with its own `http.ResponseWriter`. So draining, the cross-origin rule, routing and every status code exist once. A check handler has a part before the check and a part after it, and only
the wait between them differs. Input that is not a plain check goes back to `net/http` unread, with the connection. One timer per connection applies the server's timeouts, and a request only stores a new deadline.

A table of 35 inputs and a fuzz test compare both paths. The table found one difference, in content sniffing. One is intended: the poller closes a connection whose body is truncated or late, where `net/http` first answers 400.

## On four shared cores

One loaded gateway at 20,000 checks/s, with the three nodes, the agent and the generator on the same four cores of a busy machine. The cores were nearly saturated, so the latencies are mostly queueing.
Three alternating runs of 4 s. Both rows have the single barrier, and differ only in the takeover.

| | Servers, µs per HTTP check | p50, ms | Agent, µs per check | p50 through it, ms |
|---|---|---|---|---|
| `net/http` | 100, 107, 104 | 10.4, 6.6, 13.4 | 58, 55, 57 | 11.4, 12.9, 10.1 |
| The poller | 87, 79, 83 | 4.0, 5.8, 5.5 | 46, 41, 43 | 5.2, 5.1, 5.3 |

Traefik reached a gateway without any connection moving to the poller, probably because it negotiates HTTP/2. nginx's connections move.

## Which requests stay on the poller

A connection with a credential moves to the poller after four checks in a row at `/v1/auth`, `/oauth2/introspect` or `/v1/check`,
in a gateway and in an agent. The poller uses the handlers of `net/http`, and later got [its own parser](prefetching-connections.md#allocations). It returns the connection to it at any
other request. That includes `HEAD`, a chunked body, a body above 4 KiB, and a header above 8 KiB or in several parts.
`tessaly_http_check_connections` counts a gateway's connections on the poller.
