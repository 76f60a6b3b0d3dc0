# The live side of a restore

## Problem

The vault sends differences for minutes while clients write the same range and leaders fail. The result must keep every
revocation and every write acknowledged after the job began, and no state on the way may grant new access.

## Decisions

The alternatives were compared on paper; only the chosen design was built.

**Job state lives in each shard.** In the metadata group, a batch and its cursor could not commit atomically, and a
restore would need that group's leader. The cost is that opening is not atomic. Shard 0 is opened first, so it picks
one of several overlapping jobs. Cancelling an unknown job records it, so a delayed open leaves no fence behind.

**Steps are grouped by account, not by row kind.** Three passes over the range (remove tokens, write accounts, recreate
tokens) would match the order of the keys. But a conflict is known only from the account's target UID, which the first
pass would lack, and a recreated account would wait a whole pass for its document. One message per account was
rejected too: an account can have more tokens than fit in a batch, which needs continuation flags. A flat list in which
each step repeats the name and target UID can be cut anywhere.

**The cursor is the position of the last step.** The leader skips steps up to it. A repeated batch, a resumed sender
with different batch boundaries and two senders at once are then all the same case. A sender has one batch in flight
per shard, and gets its throughput from the number of shards.

**The leader never reads a revocation.** Restored rows keep their creation sequence, and the ordinary validity rule
does the rest. It refuses a creation sequence at or after the fence, and recreates a token only if the live marker
names the same account, so a sender cannot introduce an ID that was never issued.

**Writes after the fence cost one small row per name.** A revision shows that an account was written, but not which
field, and a deleted record has none. Tokens need a row only for a deletion, because their only mutable field is the
document. One range delete removes these rows when the job closes.

The row also holds the UID that the name had before its first write. Without it, a sender that compares with live rows
sees each account created during the restore as one to remove, and every such account would be reported as a conflict.

## Tests

`TestHistoryEqualsReferenceModel` runs random writes, revocations, sweeps and restores against a model without rows or
sequences. Batches have random boundaries and repeat earlier steps, with writes between them. It passed 3,000 histories
on its first run, which said little, so eleven bugs were injected, with 300 histories each:

| Injected bug | Model test | Example tests |
|---|---|---|
| A restored token, or account, gets a new creation sequence (2) | detects | miss |
| The account row is written before tokens are removed | detects | detect |
| A replaced UID is not scheduled for the sweep | detects | miss |
| A token's issuance after the fence is not recorded | detects | miss |
| A token's deletion after the fence is not recorded | detects | detect |
| The sweep does not pause, ignores a revived UID, or uses a proposed watermark (3) | detects | detect |
| The cursor is ignored | misses | detect |
| Tokens at or below the watermark are recreated | misses | missed at first |

Ignoring the cursor changes only the report, which the model does not compare. The last bug was hidden by the marker
test, because the example had already swept the marker; a test for the interval before that sweep now detects it.

## Throughput

`go test ./internal/store -run '^$' -bench BenchmarkRestore -benchtime 1000x` recreates 1 GB of accounts with
incompressible 12 KB documents in batches of 1 MB, on 12 shards and three stores that share one process and one disk.
It reached 178, 207 and 212 MB/s of documents, each written to three logs and three databases. The 32-core machine was
shared and had a load average above 140, so this is a lower bound. It includes no vault, TLS, network delay or
concurrent traffic.
