# Review of the network path

A language model that wrote none of it read the code that replaced libraries after commit b0b76ff: the public gRPC server, the
client's check stream, backlog limit and write throttle, direct streams, call streams, the HTTP adapters, heap tuning and the
client's credential reload. It found no wrong answer, deadlock or data race. Each defect below has a test that failed before its fix.

## Defects

**A caller without a credential could hold 4 GiB per connection.** A health watch reads one request and then never returns, and
the server buffers a window of 1 MiB for each of 4,096 streams. The 2 s timeout covers only a wait in `RecvMsg`. A reflection
stream whose responses are unread has the same effect. With grpcio, 1,000 watches that each sent a further 900 kB raised a
node's resident memory by 760 MB, and stayed open. Such a stream is now reset at 16 KiB of unread input, and the same run adds
15 MB. A limit per connection was rejected, because it would also have to admit many concurrent batches of 8 MiB.

**Slow answers without a backlog made the client refuse a burst.** Three intervals with only slow answers started the limit,
even with one check in each, and the limit came from that low rate: 2,048. It lasted until a prompt answer, so it survived any
idle time, and it was permanent where the round trip exceeds 1/20 of `CheckTimeout`. The limit now also needs 1,024 unanswered
checks in each of the three intervals, and ends below that. The rule for hedging is unchanged. The overload benchmark was not
repeated; its backlog is far above this threshold.

**A rejected client repeated TLS handshakes without a delay.** Each check stream now has its own connection, so with a revoked
admin token every check cost a handshake. Failing checks with the last error for a while, as after a lost connection, would
reject a token that has just been enabled. The stream waits 20 ms instead.

**A throttled write counted as a reply of its gateway.** It was never sent, but refreshed the time that detects a paused gateway,
so during an overload writes waited for the 2 s attempt timeout instead of 0.4 s.

**Two departures from the gRPC protocol.** The client discarded a status whose message had an invalid percent-encoding, and the
server's refusal of compression lacked `grpc-accept-encoding`.

## Real software

All ran on loopback against a local cluster, before the fixes.

| Software | Result |
|---|---|
| grpcurl 1.9.4, curl | Reflection, unary and streaming checks and health work. A plain GET gets 415. |
| Python grpcio | 3,000 unary checks from 32 threads agree, and a stream of 100 batches completes. Gzip, a missing credential and 10 MiB get their documented codes. |
| The Go client through nginx 1.31 `grpc_pass`, for 4 s | 79,380 checks, and 200 writes and reads of up to 900 kB: all correct. With the default `client_max_body_size`, nginx ended six streams at 1 MiB, and the client's retries hid that. |
| h2spec 2.2.1 | 115 of 145 pass, 4 are skipped and 26 fail. |

h2spec sends no gRPC, so in 23 of its failures the server's immediate refusal arrives where it expects data or a reset. Those
cases say little about the server. One is the reset that follows that refusal. In the other two the server ignores DATA on a closed
stream and a PRIORITY frame that depends on itself. By reading: the server does not check the order or repetition of
pseudo-headers, connection-specific headers or `content-length`, as RFC 9113 section 8 requires. It forwards no request, so this was left.

## The borrowed reader

`TestReaderRolePassesAmongConcurrentCalls` mixes streams, unary calls, exhausted windows and cancellations on each connection. It
found nothing in 16 runs with the race detector. It also passed 20 runs with `recallInterval` raised to an hour, so none of its
hand-offs depends on that timer. A first attempt with the race detector exceeded 100 s on a machine with a load average of 137.

## Left as it is

- An anonymous unary call of health or Envoy's service may buffer up to 9 MiB for 2 s, so only bandwidth bounds their total.
  Nothing limits the number of connections. Both were [bounded later](listener-limits.md).
- One refused write limits a client's writes to all gateways for a second, to the number then in flight plus 200 retries per
  second. A load that rises in that second can be refused although the cluster could serve it. This was not measured.
- A busy client whose usual latency exceeds 1/20 of `CheckTimeout` still gets a backlog limit, of 1/4 of the timeout at its rate.
- The check stream reports a proxy's HTTP 401 or 403 as unavailable, where gRPC maps it to a rejection. That was fixed later.

## The changed assertion of the overload test

`TestOverloadRefusesWritesButNoRevocation` required that the series for refused revocations is absent, which became false once
the gateway exported it from the start. Its replacement forbade a value that starts with another character than 0. That is as
strict, since a counter is a whole number. Both would also pass after a rename of the label, so the test now requires the line
with the value 0.

## Second review: the poller and the listeners' limits

Another language model read what was added after commit a057b1b: the poller, the limits of the public listeners, the thread wait, the
caller that unary checks share, the client's pool of check streams, the index's shorter keys and the huge pages. It found no wrong
answer, lost wake-up, leak or data race, and one defect.

**An anonymous call was charged only while its handler ran.** Both servers send a small response after the handler has returned. A
caller whose flow-control window is zero kept a goroutine and the headers of each call there: up to 4,096 per connection without a time
limit on the gRPC port, and until the write timeout on the HTTP port. One connection with 100 such health checks was charged under 110 kB
on either port, instead of 6.5 MB. The gRPC server now charges a call until its response is queued, and the HTTP adapter flushes an
anonymous HTTP/2 response before the charge ends. The first call of a gRPC connection is therefore charged until its credential has been
looked up. `TestAnonymousCallIsChargedUntilItsResponseIsSent` failed on both ports before.

| Suspicion without a defect | New test |
|---|---|
| The shared caller outlives its credential | `TestRevokedAdminTokenLosesItsUnaryChecks`, `TestExpiredCertificateLosesItsUnaryChecks` |
| An eviction during a move between the pollers leaks a file descriptor, or a reused one mixes responses | `TestEvictionsMixNoResponsesAndLeakNothing` |
| A reader that waits on its thread misses a cancellation, a close or a drain | `TestBusyStreamEndsInEveryWay` |
| More threads wait than the limit allows | `TestWaitingThreadsAreBoundedAndTimeOut` |

The last three passed 125 runs: 45 with the race detector, and 45 on two cores. The existing tests of the poller, the transport, the
index, the memory package and the client passed with the race detector 3 to 8 times, and 4 times on two cores. Envoy and nginx were not run.

These were found by reading, and left:

- Input is never refunded. Health probes on lasting connections without a credential therefore fill the budget without any flood, and
  each is then closed after its share of 512 MiB. A refund after each call would leave an incomplete header block uncharged.
- An idle connection keeps its last call's metadata. HPACK can expand 4 KiB to 64 KiB of that, about three times the connection's charge.
- The limiter searches for its victim linearly under its mutex, past every older connection with a small charge.
- A polled check that waits for a shard's mutex keeps its runner. Other runners start each millisecond, up to one less than `GOMAXPROCS`.
