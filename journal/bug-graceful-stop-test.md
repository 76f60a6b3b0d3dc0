# A graceful stop closed connections under a slow caller

**Found by** a model-run test: `TestGracefulStopFailsNoHTTPRequest` had failed once at a high load, for an [unknown reason](flaky-tests.md).

**How it showed.** With ten copies of the test and 30 busy loops on three cores, 49 of 60 runs failed with `EOF`. I traced each failed request. All were HTTP/1.1, and all had a connection with a finished handshake. So none was reset in the accept queue,
which had been one of the two guesses.

**Cause.** The gateway's last step closes its idle connections, and a request was on its way. That happened in three ways:

1. The step began 700 ms after the port had closed, even while requests still arrived on the remaining connections.
2. The client took a spare connection from its pool, which had been idle for up to 25 s.
3. The test's process, which also runs the forwarder, needed over 700 ms to send its next request.

**Fix.** For the first, the gateway now waits until it has had no request for 700 ms, within the 20 s of its stop. `TestStopKeepsIdleConnectionsWhileRequestsArrive` shows that. The other two cannot be fixed in a server, because HTTP/1.1 has no way to announce
the close of an idle connection. Keeping such connections for all 20 s would only move the race, and slow down every stop.

The test therefore required more than any server can give. It now uses its connections in turn, and repeats a request only if 700 ms have passed since the connection's previous one, or if its TLS handshake failed. Every other failure still counts.

That alone made the test weaker: a gateway without both waits failed 4 of 12 runs, against 11 of 12 before. So the test also fails if a connection is closed without notice within 700 ms of a request, whether or not that crosses one. That gateway now fails 12 of 12.

**Cost.** A stop takes about 0.1 s longer under load, and longer while a proxy works through a pool of connections.
