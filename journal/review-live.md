# Review of the live path

A language model read the path of a check and of a write, from the client to the log. It found no stale answer and no lost
write. Each defect below has a test that failed before its fix, except the second: the test of `ListEndpoints` was run only
after its fix.

## Requests were decoded before authentication

**Symptom.** A 32 MiB `BatchWrite` of empty operations decoded to 2,048 MiB in 4.1 s, and needed no credential. A
caller could also leave a partial message in each of its 4,096 streams for as long as it liked.

**Cause.** gRPC reads and decodes a unary request before the interceptors and the handler, and the batch limits were
tested on the decoded message. The metadata limit was gRPC's default of 16 MiB.

**Fix.** `transport.Guard` wraps each handler of the public listener and authenticates before the first read. A
certificate, or an admin token that the local index holds, passes without waiting, so no request needs a second
barrier. Health, reflection and Envoy still accept an unknown caller, who must send each message within 2 s. A message
above 256 KiB is scanned before it is decoded; the same request is now refused in 7 ms. Metadata is limited to 64 KiB.

**Rejected.** A tap handle cannot wait for a barrier, so it would refuse a token that was just issued. A limit inside
the codec reaches the caller as `INTERNAL`, which means an unknown outcome and is retried.

**Size limits.** grpc-go has one receive limit per server, so a caller with only `tessaly:check` could send 32 MiB too.
The public listener's limit is now 9 MiB, and the guard refuses a message above its method's limit before it is copied
or decoded.

**Remaining.** gRPC still buffers up to 9 MiB per call before the guard sees the size, and any caller with a reserved
scope can have a `BatchWrite` of that size decoded before it is denied.

## Any valid token could list the gateways

**Symptom.** `ListEndpoints` answered the holder of an ordinary service token.

**Cause.** `Authenticate` returned a principal for every valid token, and that method tested nothing further.

**Fix.** `Authenticate` requires an operator or a reserved scope.

## A check stream could exceed the message limit

**Symptom.** 4,096 checks of a token with 64 long scopes ended the stream: the response had 68 MB on the lease path,
and 14 MB on the barrier path, against a default client limit of 4 MiB.

**Cause.** Responses were bounded by count only. Up to 16,384 delayed results share one, so after an election 256 bytes
per result would be enough.

**Fix.** A response ends at 1 MiB.

## Rejected revocations had the highest priority

**Symptom.** A principal with only `tessaly:write` could fill the revocation queue, ahead of all writes, and could add
request rows to a disk that accepts only revocations.

**Cause.** The gateway charges no rate limit to a principal that cannot revoke, because the leader rejects those
operations. The store chose the priority from the operations alone.

**Fix.** The priority also requires the permission.

## An unread check stream held a goroutine per batch

**Symptom.** A caller with an admin token that sent one-token batches and read no results added a goroutine for each,
up to 16,384 per stream.

**Cause.** The stream's limit counted checks, but the cost of a batch that waits for authentication is its goroutine.

**Fix.** A batch counts as at least 16 checks.

## A valid batch could never get an outcome

**Symptom.** A batch with 8 MiB of documents that also rotated tokens with 8 MiB of documents failed as a whole, and the
gateway reports such a failure as unknown on every attempt.

**Cause.** The two sizes had separate limits, whose sum exceeds a Raft proposal.

**Fix.** One limit of 14 MiB covers everything that an entry writes, and later operations get a recorded rejection. It
replaces the 8 MiB limit on copied documents, whose test now asserts the new boundary.

## A read could exceed its share of the budget

**Symptom.** Found by reading: a read was charged 64 KiB, but a document has up to 1 MiB and a page of tokens about 20 MB.

**Fix.** The request states the gateway's reservation. A replica answers a larger response with its size alone, and the
gateway reserves that much and asks again, or refuses the read. The tests were written with the fix.

**Rejected.** Charging the worst case in advance would admit only 12 full-size token listings at once, although a page
is usually small. Charging after receipt bounds nothing, because the response is already in memory.

**Remaining.** The reservation ends when the handler returns. It covers neither a decompressed document nor a response
that waits in gRPC for a caller that does not read.

## Changed tests

- The pause tests became stricter by isolating the paused node, but no longer covered a paused leader that stays
  connected. That case is a test again.
- The lost-disk test became stricter by requiring three seconds without a leader, but had dropped the assertion that
  checks are refused. It now has both.
- The store's full-queue test pins the leader and keeps every assertion, limit and size. The pin only stops a handover
  between in-memory disks, and ends when the leader is isolated or stopped.
