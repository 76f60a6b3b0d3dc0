# A reused request ID was executed on other shards

The reservation and its tests [were later deleted](request-ids-per-shard.md).

**Found by** an independent model-run test of the write semantics.

**Symptom.** One request ID created an account, and then revoked other accounts instead of giving `REQUEST_ID_REUSED`. A prefix revocation with it applied on all shards but
one, and every repeat was told to repeat it.

**Cause.** A shard knows only the requests that it has evaluated.

| Option | Verdict |
|---|---|
| Commit the ID first, on a shard that its hash selects | Not built. It doubles the entries and the latency, stores something for a refused request, and lets one stalled shard delay a share of all writes. |
| A linearizable read of every shard | Not built. It takes a barrier and a call per shard. |
| **Ask each store once for the shards that it leads** | Chosen. A leader has every acknowledged write, and answers without its disk's fsync or its peers. |

**Fix.** Before it sends a request, the gateway asks the stores whether any shard has the ID with another fingerprint. For a shard without a leader it asks the replicas. A store that does not answer within a second is
disregarded, since a revocation must not depend on other shards. A prefix revocation needs every shard anyway, so it starts only once every leader has answered.

An ID from the Go client ends with a hash of the records that its request names. If that matches, an earlier request with the ID went to the same shards, and the look-up is skipped.

**Not covered by that.** Two different requests that use one ID at the same moment on different shards are both executed. So is the second while the first one's store is silent or not upgraded.

**Test.** `TestReusedRequestIDHasNoEffectOnAnyShard`, on processes. It failed before the fix.

**Cost.** A write whose caller chose the ID takes one more round trip between zones, and one or two point reads per shard. That includes the IDs of an earlier Go client. When a store fails, such writes wait for 300 ms to a second.

The first version made one call per write and store, and was far too expensive. A gateway now keeps one call to each store in flight, with all waiting look-ups. The load was 6,000 writes per second
for 5 s from the client of 3c33107, on 12 shards and a 32-core machine with a load average of 170 to 250:

| Servers | Writes per second | Median in ms | Failed requests |
|---|---|---|---|
| 3c33107 | 5,960; 5,959; 6,001 | 46; 28; 41 | 0 |
| One call per write | 939; 2,351 | 1,393; 1,475 | 25,435; 18,162 |
| Batched | 5,967; 5,966 | 83; 125 | 0 |
| Batched, for 15 s, with one zone paused after 2 s | 5,979 | 127 | 799 |
| 3c33107, likewise | 5,998 | 52 | 404 |

The later builds also have other fixes, so not all of the difference is this one's.

## Concurrent requests

The look-up now goes to every responsive store, and also reserves the ID there, in memory and for a minute or more. A request proceeds only if no store that answers has another reservation. So two requests exclude each other if they
reach any common store, without another round trip or entry. The reservation also covers an acknowledged write whose leader is silent, and after that the gateway asks the shard's other replicas.

A reservation alone rejects nothing, because its request may still be refused and must then leave no trace. The second request releases what it got, waits for a random time, and tries again until it finds the row or the ID is free.
One store as the arbiter would need no retries, but two gateways can disagree on which that is.

It still misses a request if all stores that both have reached restart in between.

**Tests.** `TestConcurrentRequestsWithOneIDAreNotBothExecuted` and `TestRequestIDIsNotReusedWhileItsStoreIsSilent`, on processes, failed before the fix. `TestRefusedRequestLeavesItsIDFree` covers the release.

**Cost.** About 26 MB per store at most. After an unknown outcome without a row, a different request with the same ID is `UNAVAILABLE` for one to three minutes.

## A generated ID whose request is in transit

A request with an ID from the Go client reserves nothing, so a program that reused the ID before that request arrived had both executed. The ID itself shows the reuse: its hash is that of other records.

**Fix.** The gateway rejects such an ID without a look-up, if it has a tag. The client adds one only with an admin token.

**Failed attempt.** A certificate's client added the separator alone, so its IDs ended with a full stop. An independent model-run test read the ID from an error message as a word, without the stop: the repeat ran again and enabled
an account that had been disabled since, in 2 of 2 runs. A constant tag would be dropped in the same way, and earlier clients would refuse to repeat it. That part is undone; `TestEmptyTagLeavesTheIDUnchanged` fails with it.

**Test.** `TestRequestIDOfTheGoClientIsRejectedForOtherRecords`, on processes. It fails without the fix.

**Cost.** A tagged ID from a refused or expired request cannot be used for other records either.

## IDs without a tag

Two cases remained, because an ID without a tag looked like one of the client of 3c33107. That has random bits in place of the hash, and must run.

- A certificate's ID that a program reused for other records was executed, and so was its own request in transit.
- An admin token's ID that was copied only up to the full stop was a new ID. Its repeat recreated an account that had been deleted since.

**Fix.** The client appends a marker to the 32 characters, without a separator: `TSRGEN` with a certificate, and `TSRTAG` before a tag. The gateway rejects the first for other records. It rejects the second without its whole tag, unless the request
only revokes single tokens. The client does not send such a repeat, and reports an unknown outcome. Appending the current tag would be a guess, since the admin token may have been renewed.

Go's base32 decoder gives no byte for six trailing characters, so 31139cc still reads the time and the hash, and needs no look-up (`TestMarkersDecodeToNoByte`). A marker within the 80 random bits would keep the length, but 32 of them would
refuse an earlier client's write every 8 days at 6,000 writes per second, and more would let IDs without a time collide.

**Tests.** `TestGeneratedRequestIDIsNotReusedWhileItsRequestIsInTransit` and `TestRepeatWithoutTheTagOfItsRequestIDHasNoEffect`, on processes. Both fail without the fix. The first now takes its ID from the client, and expects the reuse to be rejected instead of
the delayed request. A repeat with a marked ID returned its first result on servers of all three releases, and from the command line of 31139cc.

**Cost.** Six bytes in each request and log entry. The IDs of earlier clients have neither protection.
