# A request ID belongs to a shard

**Problem.** The docs promised that one request ID serves one request in the whole cluster. A shard knows only its own rows, so a gateway [asked every store](bug-request-id-reused-across-shards.md) before each write with a chosen ID, and reserved the ID in their memory.
That took [three](bug-request-id-lookup-asked-no-store.md) [further](bug-request-id-lookup-trusted-the-local-store.md) [fixes](bug-own-reservation-blocks-repeated-revocation.md), and three tests still failed: after a restart of all stores,
after a gateway's crash, and for a request in transit. Meanwhile two cases in which a write really applied twice were open.

Callers need two things: no write applies twice, and none is acknowledged without effect. A shard's own row gives both.

| Option | Result |
|---|---|
| Commit the ID on a shard that its hash selects | Not built. It doubles the entries and the latency. |
| Key the row by ID and target account | Not built. A batch that is repeated without its successful operations would be new, and its unknown ones could apply twice. |
| **Keep the rows, and delete the reservation** | Chosen. An ID that is reused on another shard runs as a separate request. Nothing stored changes. |

An earlier model-run prototype disabled the reservation: 16 of 20 process tests passed, and the other four asserted the dropped promise. That count was not repeated.

**Gain.** One client issued 120 tokens in a row over HTTP, alternately through a gateway of e4225d2 and a new one of the same cluster. It had 6 shards, 2 ms between zones and 3 shared cores. Mean latency in ms, in three runs:

| Gateway | Chosen ID | No ID |
|---|---|---|
| e4225d2 | 9.9; 10.0; 10.0 | 7.9; 8.2; 8.1 |
| Without the reservation | 7.4; 7.8; 8.1 | 7.9; 7.9; 8.0 |

## The look-up that remains

A few steps act or reject before the shards see the request: a prefix revocation, a secret's tombstone, the resolution of secrets in a repeated batch, and the limit on lifetimes. Each asks only the leaders that it concerns.

The deletion alone would have opened a hole. A repeat is exempt from the limit on lifetimes, and any row with the ID counted as a repeat, because the reservation then rejected other requests. A batch with one operation on a shard that knew the ID
would have passed the gateway's limit on another. The row must now have the request's fingerprint (`TestReusedRequestIDDoesNotLiftTheLimitOnLifetimes`).

## A repeat with a renewed admin token

Rows are keyed by principal, so this applied twice. Its bytes equal those of a job's next run that uses `step-1` again.

| Answer | Wrong for |
|---|---|
| Run it | The repeat, which applies twice. |
| Replay the first result | The next run. This had been tried, and acknowledged a revocation without effect. |
| Reject it | The repeat, whose caller would try again with a new ID. |
| **`UNAVAILABLE`, with the first token and its commit time** | Neither. |

The earlier conclusion that nothing could be done had considered only the first two. A committed request with a chosen ID and an admin token now writes a second row, keyed by account, ID and fingerprint. Revocations of single tokens are idempotent, and exempt.
An ID of the Go client needs no such row, because it ends with its token's tag, which the gateway now compares too. The cost is that a job which repeats both ID and content within the retention fails, and must choose new IDs.

## An attempt that is held for the length of a backward clock step

Its arrival time is current again when it reaches the leader. But commit times never step back, so the gateway also sends the shard's last one that it knew, and the leader refuses the write if that is over 5 minutes old.
[An earlier attempt](bug-attempt-outlived-a-recovery.md) used the same fact with a bound of 2 minutes, and was dropped because it refused a lagging gateway's writes. That remains the cost, at 5 minutes: such a gateway answers no check either,
and clients leave it. After a longer outage or forward step, writes are `UNAVAILABLE` until the gateway has the shard's next entry, and an idle shard commits one each second.

## A refused repeat from another process

Only the first process knows that a chosen ID was used. Reporting every refusal of a chosen ID as unknown would hide plain permission errors, and a gateway cannot look the ID up for a caller that fails authentication. So "rejected" now describes one call.
The harm came from the docs, which advised a new ID after every rejection. They now advise the same ID after a refusal, and the Go client's error says that an earlier call may have committed.

## Mixed versions

A store ignores an old gateway's reservation, which weakens only the dropped promise. The two new refusals need a new gateway and a new leader; otherwise the old behavior stays. A cluster of e4225d2 was upgraded in four steps, stores first and gateways first.
After each step, every earlier batch was repeated through all six gateways and returned its first results, and a different write to one of its accounts was refused.
