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

## Forced recovery and rebuild

A second reading covered package `recovery` and its hooks. It found no stale answer and no leak of authority.

### A returning disk lost the only copy of acknowledged writes

**Symptom.** After a forced recovery, the old disks' replicas were deleted as soon as their stores saw the new topology.
The test with old disks, which have an acknowledged token that the survivor lacks, found no trace of it.

**Cause.** Three paths discarded such a replica: the recovery's own step, the seed's installation of the vault's state,
and the placement controller, to which it looked like a replica that had moved.

**Fix.** The first two save a Pebble checkpoint with the log's tail applied, and the third leaves it alone. The first and
the third had a failing test; the assertion for the seed's path was written after its fix.

**Rejected.** Refusing to start would also stop the store's healthy shards, and cannot apply to a paused process that
resumes. Saving only a replica that is ahead needs the seed's last position, which the topology does not have.

**Remaining.** No command reads a saved replica. A race with the new epoch's snapshot was
[closed later](fault-findings.md#a-snapshot-could-overwrite-an-abandoned-replica).

### A store could take a leadership that it could not use

A leader acts only while its node has lately probed every store. A dead or partitioned store does not break that, because
two failed probes count: the age peaks at 3.4 s against a limit of 4.4 s. These times are computed from the constants.

**Symptom.** Found by reading. After a start or a long pause, with one store that drops packets, the condition is false for
up to 2.4 s. The store still campaigned, accepted transfers and kept its leaderships, and refused every call meanwhile.

**Fix.** `canLead` includes the condition, so such a store hands over to a voter that can serve. The test covers the hook,
not a cluster.

**Remaining.** If no voter of a shard meets the condition, as after a restart of both reachable ones during a partition,
the shard waits those 2.4 s. That is the price of fencing paused stores.

### The wait for old leases ignored the probe interval

Found by reading, and not tested. An old leader may grant for 4 s plus two probe intervals, but the first leader of an
epoch waited for 4 s. The survey's 1 s timeout covered the difference up to about 50 stores. Both now use one function.

## HTTP/JSON ignored input

**Symptom.** `DELETE` with a misspelled `expected_revision` deleted unconditionally. So did one with the field in a body,
and a `PATCH` with it in the query updated unconditionally.

**Fix.** All three are refused with `INVALID_ARGUMENT`. grpc-gateway's query parser hook was rejected: it is a global
variable, and routes without query fields never call it.

## A local cluster's node found its port in use

**Symptom.** One start failed with "address already in use". Its log was not kept, so the cause is inferred.

**Wrong guess.** That the kernel assigns a reserved port to others. With 500 reservations, 6,000 listeners on port 0 and
3,000 outgoing connections got none of them.

**Cause.** A reservation admits any listener that names the port. Some test helpers close a listener on port 0 and use
its port later, and a cluster could reserve that port in between. A test showed such an overlap.

**Fix.** Nodes get ports from 28000 to 32767, which the kernel does not assign by default.

## The vault's damage and access tests

- **Access was too weak.** `UNAVAILABLE` without metadata is also the result for a listener that is down. Each credential
  must now get a TLS alert from the verified node, on the gRPC listener and, for certificates, on the HTTPS one.
- **The gap's end was too weak.** Any end between the tail's first write and its last sequence passed, and gaps inside the
  tail or with other reasons were ignored. Only the exact end, or the exact start of a refilled newest segment, passes now.
- **Detection at start-up is as strict.** The offline verification must list every damaged segment, and the node must
  name each one in its log or its verification. The newest segment's damage must now also be found alone.
