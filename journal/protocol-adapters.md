# Protocol adapters

## Problem

Proxies, OAuth libraries and kube-apiserver each have their own way to ask about a token, and each has a default that turns
"cannot answer" into something else. The adapters had to share the one check path, and an HTTP check was to cost at most
1.3 times an empty handler.

## Structure

Package `adapter` calls the generated service interfaces in process, with the HTTP caller presented as a gRPC peer. It cannot
reach the index, so no adapter can skip authentication or freshness. Not built: handlers inside package `gateway`, which would
save a few allocations, and grpc-gateway over a loopback connection, which would lose the caller's certificate.

## Who may state the send time

The first design trusted the header `Tessaly-Send-Time` from any authenticated proxy. But Traefik and nginx forward the end
user's headers by default, and an old send time is exactly what lets a paused gateway answer from an expired lease.

| Option | Verdict |
|---|---|
| Ignore the header when `X-Forwarded-*` is present | A default nginx configuration adds no such header. |
| A gateway setting | One gateway serves both kinds of proxy. |
| A mark in the certificate | Sound, but the mark and the configuration line that it vouches for live in different files. |
| The query `trust_send_time=true` | Chosen. The URL is the proxy's, and sits next to the line that sets the header. Envoy's HTTP mode appends the end user's path and query, so subpaths never count. |

## Other decisions

- A proxy whose own certificate is not accepted gets 403, not 401, which it would pass to the end user as "bad token".
- Envoy gets every failure as a denial inside a successful call, so `failure_mode_allow` cannot admit it.
- TokenReview prefixes users and groups, since `system:masters` is a legal scope. A strict intersection of audiences would
  reject every token that has none, because kube-apiserver always sends its own; such tokens return an empty list instead.
- `http.ServeMux` redirects paths with `//` or `..`, so subpaths of `/v1/auth` bypass it.

## Found on the way

- A check whose admin token could not be verified on an isolated gateway was missing from `checks_total{result="unavailable"}`.
- `write_operations_total` had no series before the first operation of a type, so `rate()` would have missed a first burst of deletes.
- A renewed node certificate lacked the name `localhost`, which `cluster init` adds and the nginx and Envoy files verify.
- kube-apiserver took about 30 s to reject a token through an isolated gateway, presumably by honouring `Retry-After` until its timeout.
- conda-forge's `prometheus` package has no `promtool`; Debian's has.

## Cost

`BenchmarkAdapters` alternates 10,000 checks with 10,000 identical requests to an empty handler, and divides the gateway's CPU
times. Every run was on a shared 32-core machine at a load average of 87 to 154. The empty handler took 42 to 54 µs, and one
binary's ratio varied by about 0.06 between runs, which is more than most of the changes. Versions ran alternately within a series.

| Series | Version | `/v1/auth` | Introspection |
|---|---|---|---|
| 1 | First version | 1.33, 1.40, 1.35 | 1.33, 1.35, 1.36 |
| 1 | The peer is built once per connection | 1.28, 1.29, 1.33 | 1.37, 1.39, 1.30 |
| 2 | The same again | 1.29, 1.25, 1.25 | 1.35, 1.41, 1.34 |
| 2 | Plus a cache of each certificate's parsed scopes | 1.26, 1.26, 1.31 | 1.34, 1.39, 1.35 |
| 2 | Plus a form parser without `url.Values` | | 1.28, 1.34, 1.34 |
| 3 | Without the cache; introspection encoded without reflection | 1.27, 1.28, 1.39 | 1.34, 1.30, 1.29 |

The cache gained nothing measurable and was removed. Series 3 ran alone, so the encoder's gain is suggested by the profile (a
seventh of the handler) rather than proved. In the first version's profile the handler's time was spread out: allocation 28%,
token parsing and hashing 15%, verifying the certificate 15%, and the response's header map about 15%.

`/v1/auth` and introspection are at the target, not safely below it, and need a measurement on an idle machine. TokenReview
(1.42), the generated `/v1/check` (2.10) and Envoy (1.57 times the health check) miss it and were not tuned: kube-apiserver
caches for 10 s, the JSON API is for scripts, and Envoy's messages have only reflective codecs.

## Removing the remaining reflection

TokenReview and `/v1/check` now use package `jx`. The handler of `/v1/check` takes only the usual form of a request and passes anything
else to the generated route, so input errors are defined once; a fuzz test requires that both decode the same request. Envoy's request is
read, and its approval written, in wire format. The caller's parsed scopes are cached again, this time for tokens too.

| Version | Machine | `/v1/auth` | Introspection | TokenReview | `/v1/check` | Envoy |
|---|---|---|---|---|---|---|
| `jx.Encoder`, 16 MiB of heap headroom | Quiet | 1.32 | 1.35 | 1.37 | 1.45 | 1.93 |
| `jx.Writer` with constant syntax, strings that share the body, one allocation per check, the default headroom | Shared | 1.27 | 1.33 | 1.27 | 1.21 | 1.65 |
| Plus no copy of a form | Shared | 1.30, 1.24, 1.22 | 1.38, 1.30, 1.26 | 1.20, 1.26, 1.31 | 1.29, 1.24, 1.31 | 1.66, 1.89, 1.83 |
| The same | Quiet | 1.33, 1.30, 1.30 | 1.37, 1.33, 1.29 | 1.41, 1.39, 1.37 | 1.34, 1.37, 1.41 | 1.81, 1.78, 1.83 |

The versions did not alternate, so the table shows no single change's gain. The shared machine suggested that the target was met; the quiet one
shows that it is not. Of the 13 to 18 µs that one adds, about 4 are the check and its authentication, and 2 to 4 are `net/http` copying, sorting and writing
the response's headers, which an empty handler does not have. Envoy's ratio rose because the
[new gRPC server](many-connections.md) cut the empty call from 34 µs to 9 µs; its check fell from 56 µs to 18 µs.

## Large bodies

Each JSON body was bounded, but not their sum. Reserving the declared length in advance would let a few slow uploads take the whole
budget, and says nothing for a chunked body. So a body reserves memory as it is read, from its 65th KiB on, and is refused as overloaded
when 512 MiB are in use. The factors of 6 per byte and 128 per comma are estimates, not measurements.
