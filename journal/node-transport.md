# Connections and certificates between nodes

All figures come from one shared 32-core machine.

## Noticing a silent peer

A partition that drops packets leaves streams open, and nothing reconnects until they fail.

| Option | Outcome |
|---|---|
| gRPC client keepalive | grpc-go raises any interval to 10 s. Not tried further. |
| Server pings and a read deadline at the client | Rejected on paper: the server pings only an idle client, so a one-way Raft stream would look dead. |
| `TCP_USER_TIMEOUT` alone | Rejected on paper: a proxy or a paused process still acknowledges at the TCP level. |
| Count intervals without received bytes, and send a health check after one | Chosen. A busy connection pays one atomic store per read. |

The socket is closed after six silent intervals of 500 ms. Counting intervals, not elapsed time, keeps a process that
resumes from a pause from closing connections that are fine.

## The codec's buffer pool

gRPC's default pool has no tier between 32 KiB and 1 MiB, and zeroes a buffer's whole capacity. Marshalling a 40 KiB
message (`go test -bench . ./internal/transport/codec`, three runs) took 11.2 to 15.6 µs with it, and 1.2 to 2.3 µs with
a tier for each power of two. The codec has its own pool.

## Direct streams

In a profile at the standard load, gRPC's writer goroutines took 13% of a server's CPU and its readers 12%, over all listeners, and each is a hand-off that usually
wakes a thread. A stream between two nodes needs neither multiplexing nor HTTP/2's flow control, since every lane has a connection anyway.

A direct stream implements gRPC's stream interfaces on a TLS connection of its own, so stubs, handlers and test dialers are unchanged, and a
call selects it with one option. The listener tells the two apart by ALPN, and takes the connection from gRPC with `ErrConnDispatched`.
`BenchmarkRoundTrip`, three alternating runs on the loopback interface: 22 to 24 µs and 8 allocations, against 107 to 119 µs and 28.
[The cost of replication](replication-cost.md) has the effect on a cluster.

- **Sends that cannot block.** TLS cannot resume a partial write, so the socket beneath it keeps what the kernel refuses, and a temporary
  goroutine writes that. While this backlog is empty, a producer may send from its own goroutine.
- **System calls bypass the scheduler**, which otherwise wakes its monitor thread. This was not measured by itself. Builds with the race detector use
  the ordinary calls, from which it learns that a write precedes the read of its data.
- **The server waits up to 30 s for the client to close**, because closing a socket resets it at the next probe, which discards what the client has not read. The first limit, 1 s, cut off slow clients.

## Verifying certificates

The role selects the CA, and CAs and the deny list change at run time, so chains are verified in `VerifyConnection` and
again for each request. A cache per version of the files makes the repeated verification one map look-up with no
allocation. A check per request does not reach a stream that is already open, so connections are also tracked and
verified again every second. That also closes a connection whose certificate has expired since its handshake, which would
otherwise fail every call for as long as it stayed open.

The first deny list matched SHA-256 fingerprints of whole certificates. That is unsound: an ECDSA signature (r, s) is also
valid as (r, -s), so a thief can derive a certificate with another fingerprint. The list now matches serial numbers and
digests of the public key, which the signature covers.

The [CA replacement](../docs/deployment.md#certificates) was followed on four running processes. The cluster stayed healthy
with no restart, and the old operator profile was refused afterwards. It was not run under load.
