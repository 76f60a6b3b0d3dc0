# Checks of the release after 61c3ceb4

All ran on one 32-core machine, beside each other and beside CI, at a load average of 60 to 170. 81dc3467 differs from 710ce0b5 only in the [wait of `recovery approve`](bug-approval-outran-a-seed.md).

| Check | Commit | Result |
|---|---|---|
| `tessaly verify --faults all --duration 30m --seed 20270110` | 710ce0b5 | No violation in 4.9 million operations, 529 restores and 150 episodes |
| An independent recorder and checker, for five minutes each with 3, 6 and 9 voters | 710ce0b5 | No violation |
| The simulation, seeds from 4,100,000 | 710ce0b5 and 81dc3467 | 5,500 passed. So did 2,750 on the commits just before. |
| `make test-upgrade` | 81dc3467 | No violation |
| The README's quick start and demo from a clean clone, and `make test` on two cores | 81dc3467 | Passed |
| 159 scripts that reproduce earlier bugs on real processes | 710ce0b5 | 151 passed, and the others are below. |

A model that wrote none of the code had updated the recorder's promises from the manual. It had also relaxed its checker for seven reports at 8c0d2d20, which it judged to be gaps in its own model. Nobody reviewed that judgement.

| Scripts | Why they did not pass |
|---|---|
| Three | They show the [limit of three voters](../docs/known-issues.md#a-shard-stops). |
| Two | They run e4225d2 as a peer, which is now refused. |
| One | It expects other words in the refusal of an acceptance beside a vault of 67ce6ce. It passes with today's. |
| One | It runs `trust-disk` while the vault is down, which [now needs `--without-vault`](bug-trust-needed-only-one-copy.md). It passes with that flag. |
| One | Its outage no longer fills the backlog. It passes with 1,000 MiB of writes. |

**What the tests of the last fixes found.** Three model-run tests of an hour found 22 bugs, one of them a regression of a fix made meanwhile. Three further ones, of half an hour, read those fixes and found 11 more, seven of them regressions.
One fix was [reverted](bug-unavailable-shard-blocked-a-batchs-revocations.md) for that. So further tests would probably still find bugs, above all after a rollback of several zones and on full disks.
