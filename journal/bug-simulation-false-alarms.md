# The simulation failed at random

**Found by** model-run tests: 7 of 7,500 seeds failed at 61c3ceb4. Any change of the code draws 40 new schedules, so about 4% of all changes failed. Five seeds were bugs of the product, in
[the bootstrap](bug-bootstrap-replica-from-a-contact.md) and in [the seal](bug-delayed-stop-announcement.md). The other two were faults of the sandbox. No checker was changed.

## Commit times were 3 s ahead

In seed 8006787, `admin_revocation` compared commit times that were 3.172 s ahead with true times. The proposed fix was to let the checker allow a clock's error for longer. But no clock was wrong at that time.

The machine had been frozen for 3.172 s, so its monotonic clock was behind by that much. The node saved the agreed time as an offset from that clock, and was killed. The sandbox gave each *process* a monotonic clock, so the next one
started with a clock that had jumped forward within one boot, which no real machine does. A process now inherits its machine's monotonic clock. With only that change, the seed has the same faults up to that restart,
the clocks never disagree, and it passes.

## A long run exceeded the allocation limit

Seed 8001524 ran for 57 s without a garbage collection. A higher limit would only move that boundary, and several runs share a machine's memory. The sandbox now collects once the heap has 75% of the limit, so only live data or a
runaway loop ends a run. With the threshold lowered to 25%, six of six seeds passed.

## A mutant could survive by chance

The search had no fixed seeds and stopped at 300. I ran each of the 44 mutants until three seeds had detected it, or for 60 seeds.

| Mutant | Seeds that detected it |
|---|---|
| A provisional authorization uses any proof | 1 of 60, and 6 of 16 with the new fault `outdated-gateways` |
| A promise ignores the leases | 3 of 48 |
| A release is not counted | 3 of 47 |
| An authorization outlasts its route | 3 of 35 |
| A seed ignores a newer log | 3 of 33 |
| A provisional write is denied | 3 of 29 |
| A voter does not record its confirmations | 3 of 25 |
| Every other | 3 of at most 12 |

The cap is now 1,000 seeds, which costs nothing unless a mutant survives. At a third of the lowest measured rate, a search then fails once in 10^9 runs.

## `tessaly verify` after a rebuild

A rebuilt shard may refuse caller-chosen request IDs for 16 minutes, as documented, and the load chose all of its IDs. So the `recovery` checker failed. Resending under a new ID could apply a write twice. From the first `rebuild` on, the load instead
starts each ID with its time, as the Go client does, and leaves a refused earlier write undecided. `TestShardThatHasLostRequestIDsAcceptsDatedOnes` covers the IDs.

## `TestSeededFaults` with the race detector

These runs are slow, but I found no failure by chance. With two clusters on four cores, the only failed run was a refused `add-node`, which was a real regression. The run of `trust-disk` alone took 4 minutes on four cores, and each of its waits may take 15.
It had its fault after about 2 minutes. I guessed that the readers saturate the cores, and gave the readers and writers an eighth of their rate. The fault still came after 2 minutes and the cores stayed saturated, so I dropped that change.

One limit ignored `--recovery-timeout`: the 30 s for the first answers. A local cluster now gets both.
