# Request evaluation

## Problem

A shard's leader evaluates every write on one goroutine, so the cost of evaluation bounds the shard's write rate and
delays the revocations queued behind it. A row read is a Pebble look-up of a few microseconds, which is as much as all
the rest of a small write. The leader also reads through an overlay of entries that are proposed but not applied, and
that overlay supports point reads only.

## Reads per request

`BenchmarkEvaluate` counts them, with a request ID, at a time when both request buckets are read:

| Request | Reads | Which |
|---|---|---|
| Revoke a token | 4 | 2 request buckets, marker, restore fences |
| Update an account | 4 | 2 request buckets, fences, account |
| Issue a token | 6 | 2 request buckets, fences, account, its revocation, marker |
| Issue 10,000 tokens on 667 accounts | 11,337 | 1 per token, 2 per account, 3 per request |

Decisions behind these counts; the alternatives were counted, not built:

- **Revoking an unknown ID writes an empty marker.** Issuance then reads the marker only, not marker and revocation,
  which halves the reads of a bulk load.
- **The watermark is read only for an expired ID.** It is always behind the commit time.
- **Revocations and document deletes are blind writes.** Reading a document to learn whether it exists would load it.
  The cost is one unnecessary tombstone for each deleted token without a document.
- **A row lists the lengths of revoked prefixes.** Rotation must know whether a prefix covers the old token, and
  without a scan that is one read per byte of the name.
- **Request buckets are twice as wide as the retention.** With equal widths every request reads two buckets; now half
  read one. Rows live for up to 30 minutes instead of 20.

## CPU

Measured with a map in place of Pebble, on a shared 32-core machine with a load average between 25 and 90, so only the
order of magnitude holds: 3 to 10 µs for a single write. In a 10,000-token batch, the profile showed 13% of all
samples in the growth of the map that lets an operation see earlier ones. Sizing that map and the mutations from the
operation count gave 43.8, 52.3 and 48.4 ms against 49.3, 74.3 and 76.9 ms in alternating runs, and 12.9 MB allocated
against 15.7 MB. About 13 allocations per token remain, a third of them in parsing the ID's text.

Compressing a 12 KB document took 44 to 47 µs for JSON and 14 µs for random bytes. The fastest zstd level gives up on
incompressible input by itself, so there is no entropy test before it.

## Rejections are stored under the request ID

Storing only successes is cheaper, but gives a wrong answer: attempt 1 waits in a paused gateway, attempt 2 is rejected
because the account does not exist, the account is created, and attempt 1 commits although the caller was told that
nothing changed. The cost is that a caller needs a new ID after fixing the cause of a rejection.

Denials were stored too, so a revoke-only token wrote 154 MB to each vault copy with 400,000 deletes. They are no longer stored. That is safe because a denial never
settled an earlier attempt: a gateway can deny a repetition before any shard sees it, and the Go client already reports such an outcome as unknown. The gateway's own
repetitions are invisible to the caller, so those still store their result. A denial can depend on state, so the leader confirms its leadership and waits for
the release of what it read. Attaching it to the next idle entry would have taken up to a second, and an early idle entry would still let a denied caller write.

## What a stolen admin token can do

Requiring an operator to grant a reserved scope, and to issue on an account that has one, leaves two paths open:

1. Enable an admin account that an operator had disabled. Enabling now needs an operator.
2. Remove the account's reserved scope, rotate its admin token, and wait until an operator or a restore grants the
   scope again. Rotation now looks at the token's scopes as well as the account's.

Rotation needs `tessaly:revoke` besides `tessaly:write`, because a write scope alone must do nothing permanent.

## The sweep

Its cursors are a replicated row, not leader memory. A step whose entry is dropped then leaves no trace, and a new
leader does not scan the tombstones of earlier steps.

Scans see only applied entries. If the sweep used the newest proposed watermark, it could move its cursor past a token
whose issuance is still in flight, and that token would stay forever. So it reads the watermark with a scan too.
`TestSweepDoesNotPassATokenWhoseEntryIsNotApplied` fails with a point read in its place.

Elapsed time that the watermark does not use is discarded. Saving it would let one later clock jump expire that much
at once. The price is that the watermark never makes up for downtime, and expired rows stay that much longer.
