# One credential can take what all callers share

State: **open**. No fix was attempted.

Found by models' reviews of [the listeners](listener-limits.md) and of [overload](overload.md). Each case then showed on processes, and none with a small load in the same test.

| Load of one credential | Result | Cause | Test |
|---|---|---|---|
| `max_connections` connections | The operator's connection is reset. | The limiter sheds only anonymous connections. | `TestOneCredentialCannotTakeEveryConnection` |
| 49,152 checks on three streams, over a slow link | Another caller's check is `UNAVAILABLE`. | A shard's 32,768 waiters have no shares. | `TestOneCredentialCannotTakeEveryWaitingCheck` |
| PING frames whose answers it does not read | About 600 KB of live heap per connection that no budget counts | The output queue of `grpcserver` is bounded only per connection. | `TestOutputQueuesAreChargedToABudget` |
| 3,000 writes of 12 KiB from 30 Go clients, with one core per node | An election within 3 s | Probably the decoding of writes before their admission. The machine was busy too. | `TestWriteFloodCausesNoElection` |

On anonymous connections the PING frames are charged, so the test makes an authenticated call first.

## Planned fix

Apply the per-principal `budget.Budget` to connections and waiters, charge the output, and admit writes by their size before decoding them.
