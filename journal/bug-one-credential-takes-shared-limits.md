# One credential can take what all callers share

The first three cases are fixed. The election is **open**.

Found by models' reviews of [the listeners](listener-limits.md) and of [overload](overload.md). Each case then showed on processes, and none with a small load in the same test.

| Load of one credential | Result | Cause | Test |
|---|---|---|---|
| `max_connections` connections | The operator's connection is reset. | The limiter sheds only anonymous connections. | `TestOneCredentialCannotTakeEveryConnection` |
| 49,152 checks on three streams, over a slow link | Another caller's check is `UNAVAILABLE`. | A shard's 32,768 waiters have no shares. | `TestOneCredentialCannotTakeEveryWaitingCheck` |
| PING frames whose answers it does not read | About 600 KB of live heap per connection that no budget counts | The output queue of `grpcserver` is bounded only per connection. | `TestOutputQueuesAreChargedToABudget` |
| 3,000 writes of 12 KiB from 30 Go clients, with one core per node | An election within 3 s | [The node answers its peers late.](#the-election) | `TestWriteFloodCausesNoElection` |

On anonymous connections the PING frames are charged, so the test makes an authenticated call first.

## Fix

`budget.Slots` applies the budgets' rule, 7/8 of what the others leave, to connections and to each shard's waiting checks. The check of an admin token has no principal yet. Counting it under the token's ID would give
every invented ID a share, and one share for all would let one caller lock out every other token. So it counts as the token's own if the index, however stale, has it as an admin token, and all others have one share together.

A connection's output queue holds 4 KiB of messages without a charge, and grows to 128 KiB while the principal's budget allows. Closing the connection at a refusal would have ended its running writes; the small queue only slows it.
PING replies never raise the limit. The reader first looked at the limit only before a read from the socket, and an independent model-run test still measured 280 KB on four cores, where each read is large. It now looks before each frame. About 60 KB of TLS buffers remain, which the [limit on connections](bug-budgets-ignore-memory-limit.md) covers. The test has 96 connections, because with 16 the rest of the heap moved its result by 70 KB. The HTTP listener's queue of control frames is `net/http`'s, which has no setting for it.

`TestClosedConnectionsReturnToTheirPrincipalsShare` covers the release.

**Cost.** A fleet with one credential gets 87,500 of 100,000 connections. A waiting check takes one allocation and two lock operations more. Output buffers above 64 KiB are no longer reused.

## The election

On four quiet cores the term changed in 9 of 10 runs, each time once and by a handover of 20 to 90 ms: the peers found the saturated leader's reports late, as they would over a slow link. That is intended, since the other zones' writes then no longer wait for its CPU.
With the race detector, 9 of 10 runs had an election without a handover, because the heartbeats stopped for longer than the timeout.

**Failed attempt.** Large messages of write streams waited in the pacer of checks. The term still changed in 5 of 5 runs, and in 3 of 5 with the race detector. More writes committed, but the gateway no longer refused any,
which would leave the backlog of other clients than Go's to time out with unknown outcomes. It was not kept. [A later fix](bug-write-flood-causes-elections.md) paces the input in larger rounds.
