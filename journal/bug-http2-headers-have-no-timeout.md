# Incomplete HTTP/2 headers had no timeout of their own

**Found by** an independent model-run test of the clients and protocols.

**Symptom.** A connection that sent a part of a header block stayed open for the idle timeout of 2 minutes, not the documented 10 s.

**Cause.** `net/http` applies `ReadHeaderTimeout` only to HTTP/1.

**Fix.** The node follows the frame headers of each HTTP/2 connection, and sets a read deadline while a header block is incomplete.

Rejected: the library's pings, which would close such a connection too, but also every idle client that does not read between its requests.

**Tests.** `TestHeaderTimeoutAppliesToHTTP2`.

**Cost.** Two timer updates per request. The node uses the HTTP/2 server of `golang.org/x/net` through a deprecated interface, because the copy in `net/http` takes only a bare TLS connection.
