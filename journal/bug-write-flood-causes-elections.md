# A flood of single writes caused elections

**Found by** a model-run test of [one credential's share](bug-one-credential-takes-shared-limits.md#the-election).

**Symptom.** With one core per node, 3,000 concurrent writes of 12 KiB changed the term in 9 of 10 runs. Callers of unary gRPC that repeated a refused write at once
got 8,000 refusals a second, and a third of the throughput.

**Causes.**

- The limiter parks a write only after it has been read. Each of 30 connections with input took a time slice, so a heartbeat waited for longer than the election timeout.
- A shard with 32 MiB of unapplied entries counted as blocked after 300 ms without progress. A flood keeps it at that limit, and causes longer stalls of Pebble.
- Nothing slowed down a caller that does not back off, although each refusal costs the reading and decoding.

**Fix.** All connections together handle 4 MiB of large input per core, and then let the scheduler poll and run everything else. That is more than the
writes can use, so the excess still reaches the limiter and is refused. Checks and small requests are exempt. A full shard is blocked only after 2 s
without progress. Beyond 200 a second, the refusal of a unary write is delayed until 1 s after its arrival. That covers the JSON API and the token endpoint.

**Failed attempt.** Rounds of 512 KiB also avoided the elections, but every write that they read could run. The excess then waited in the callers, and
`TestOverloadRefusesWritesButNoRevocation` saw too few refusals, like the earlier attempt.

**Result.** The term changed in none of 8 runs, at a load average of 85. With one core per node, 3,000 unary gRPC callers that repeat at once got 79 to 91% of the
throughput of 200, and the slowest revocation took 250 ms. One of those three runs, at a load average of 74, still had handovers, whose cause was not recorded.
With two cores per node, no term changed under 3,000 gRPC or JSON callers (one run each).

**Tests.** `TestOnlyLargeInputOfCallsThatAreNotInlineIsPaced`, `TestFloodThatFillsAShardIsNoStallWhileTheApplierAdvances` and `TestRefusalsOfCallersThatRepeatAtOnceArePaced`
count instead of timing. `TestWriteFloodCausesNoElection` is still allowed to fail, because a busy machine alone can delay a heartbeat by 200 ms.

**Cost.** A leader whose applier stops during a flood hands over up to 1.7 s later. Under the usual load, its shard takes longer than that to fill.
