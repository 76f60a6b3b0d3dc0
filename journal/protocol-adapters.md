# Protocol adapters

## Problem

Proxies, OAuth libraries and kube-apiserver each have their own way to ask about a token, and each has a default that turns
"cannot answer" into something else. The adapters had to share the one check path, and an HTTP check was to cost at most
1.3 times an empty handler.

## Structure

Package `adapter` calls the generated service interfaces in process, with the HTTP caller presented as a gRPC peer; HTTP checks use a `ConnectionChecker` over the same check path. It cannot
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

## Removing the work that a connection repeats

`perf` profiles of each adapter were compared with the empty handler's, scaled so that `net/http`'s request parsing is equal in both. No function
dominated. A point below is 1% of the empty request, about 0.45 µs; each figure is from one TokenReview profile before and one after.

| Change | Points before | After |
|---|---|---|
| A connection retains its certificate's access. Each request compares the expiry and the identity of the loaded TLS files (`pki.Validity`), instead of hashing the certificate for a map. | 3.0 | 0.6 (introspection's profile) |
| `token.Parse` decodes with a table and allocates nothing. | 2.4 | 1.7 |
| The body is read into a pooled buffer. | 2.6 | 1.6 |
| The review's audiences are decoded into a pooled array. | 3.3 | 2.4 |
| The response is encoded without concatenated strings. | 1.7 | 1.1 |
| The whole handler, which also lost the `CheckRequest`, the check's allocation and the reading of the peer from the context | 23.3 | 16.1 |

`BenchmarkParse`, three alternating runs: `encoding/base32` took 637 to 670 ns and two allocations; the table 366 to 383 ns and one, because `hash/crc32`
makes its input escape; the table with a bytewise checksum 386 to 415 ns and none. The last was chosen although it is slower alone, since every check of
every protocol parses a token and the allocation rate sets how often the collector runs.

Ratios of three alternating runs of 120,000 requests, on the shared machine:

| Version | Load average | `/v1/auth` | Introspection | TokenReview | `/v1/check` |
|---|---|---|---|---|---|
| Before | 159, 104, 88 | 1.25, 1.26, 1.27 | 1.34, 1.25, 1.32 | 1.30, 1.29, 1.35 | 1.22, 1.28, 1.19 |
| After (`0f66f2d`) | 179, 130, 83 | 1.20, 1.22, 1.18 | 1.22, 1.16, 1.18 | 1.28, 1.26, 1.21 | 1.23, 1.21, 1.20 |

Each change alone, with 80,000 requests at a load average of 136 to 215. The noise, up to 0.1 within a version, exceeds most steps:

| Version, cumulative | `/v1/auth` | Introspection | TokenReview | `/v1/check` |
|---|---|---|---|---|
| Before | 1.21, 1.30, 1.30 | 1.26, 1.31, 1.25 | 1.30, 1.25, 1.27 | 1.31, 1.24, 1.28 |
| Token parser (`352d2b0`) | 1.25, 1.27, 1.22 | 1.21, 1.20, 1.17 | 1.31, 1.29, 1.30 | 1.18, 1.20, 1.21 |
| Caller per connection, pooled buffers | 1.22, 1.27, 1.22 | 1.25, 1.21, 1.15 | 1.23, 1.28, 1.26 | 1.18, 1.23, 1.19 |
| Retained certificate access (two runs hit the time limit) | 1.20 | 1.22 | 1.20 | 1.25 |

`/v1/auth` and introspection gained clearly, TokenReview less, and `/v1/check` nothing that the first table shows, although its profile is now like the others.
The old code's medians were 0.01 to 0.15 higher on the quiet machine, so TokenReview and `/v1/check` may still exceed 1.3 there. That was not measured.

TokenReview's remainder, in points: the check 7.3 (clocks 1.8, mostly the `CLOCK_BOOTTIME` system call; parsing and hashing 1.7; the lease and the index 1.1;
finding the connection 1.0), reading and decoding the body 4.0, `net/http` storing, copying and sorting two headers 4.4, encoding 1.1, and system calls 3.8.

Not done:

- Caching an admin token's ID per connection. The benchmark's callers present certificates, and the cache would keep a secret in memory to save 0.4 µs.
- Routing checks ahead of `http.ServeMux` (1.3 points). The empty handler would then no longer be behind the same router.
- Dropping `Date` or `Cache-Control`, or writing responses on a hijacked connection. The first changes the responses, and the second is a second HTTP server.

## Large bodies

Each JSON body was bounded, but not their sum. Reserving the declared length in advance would let a few slow uploads take the whole
budget, and says nothing for a chunked body. So a body reserves memory as it is read, from its 65th KiB on, and is refused as overloaded
when 512 MiB are in use. The factors of 6 per byte and 128 per comma are estimates, not measurements.

## Cost of each protocol in the first release

The gateway's CPU time per request, beside the same request to an empty handler on the same server, which reads no body and sets
no header. The table has the median and range of three runs of `go test ./tests -run '^$' -bench Adapters -benchtime 120000x`: one
token, 128 callers with a certificate, HTTP/1.1 over TLS, and a gateway-only process with `GOMAXPROCS=2`. The machine was an otherwise idle 32-core
AMD EPYC virtual machine, and the commit `898a628`. The target for an HTTP check is a ratio of 1.3, which only `/v1/auth` meets in every run.

| Protocol | Check | Empty handler | Ratio |
|---|---|---|---|
| `/v1/auth` | 44 µs | 35 µs | 1.29 (1.27 to 1.29) |
| Introspection | 50 µs | 38 µs | 1.33 (1.31 to 1.33) |
| TokenReview | 51 µs | 39 µs | 1.33 (1.30 to 1.35) |
| `POST /v1/check` | 52 µs | 41 µs | 1.30 (1.29 to 1.34) |
| Envoy over gRPC on 4 connections, beside the gRPC health check; measured with a send time, which Envoy no longer has | 14 µs | 8 µs | 1.80 (1.78 to 1.85) |
| `/v1/auth` without a send time, with its share of the barriers; on a machine that also ran builds | 95 µs | 47 µs | 2.03 (2.01 to 2.05) |

The last row is from earlier runs of 60,000 requests. All other rows have a send time.
For the highest rates use the [Go client](../docs/client.md), which batches checks.
