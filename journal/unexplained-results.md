# Three results that had no explanation

**Problem.** Earlier tests left two mutants that survive the simulation, 14 vault answers that nobody inspected, and one failure of a model test. Each could have hidden a wrong answer. A model did the work below.

## Two fsync mutants of commit offers

Each mutant skips the wait on one side of a [commit offer](commit-offers.md). Neither fsync is redundant: without one of them, an acknowledged revocation is durable on one disk of three.

The simulation sees that only if both other stores lose the entry within one fsync, and then elect a leader without the store that has it. A store that rebooted asks its peers before it votes, which makes that rarer still.
This explanation is reasoning, and no seed was searched for it. Directed tests now block the fsync itself:

| Mutant | Test that already failed for it | New test that fails for it |
|---|---|---|
| The leader offers at once | `TestGatewayStoreAcceptsAnOfferOnceItHasTheEntry`, if the log write is slower than the offer | `TestLeaderOffersAnEntryOnlyAfterItsFsync` |
| The gateway store accepts at once | The same | `TestGatewayStoreAcceptsAnOfferOnlyAfterItsFsync` |
| The gateway store accepts an entry that it has received and not synced | No test of offers | `TestGatewayStoreAcceptsAnOfferOnlyAfterItsFsync` |
| The leader offers behind a pending change of the voters | No test of offers | `TestLeaderOffersNothingBehindAChangeOfTheVoters` |

The mutants were applied by hand, and each failed its new test in at least five runs. CI runs the tests, but not these mutants.

## Answers after a lost segment

The [original 31 answers](testing-the-barrier-and-the-token-endpoint.md) were not kept, so the 14 themselves cannot be classified. The experiment was repeated instead, with separate processes, one shard and one vault copy.
Up to 150 random writes of two principals filled five segments. Each round removed one segment, either under the running node or together with all indexes. It then ran 24 commands before and after `vault verify`, and compared each answer with that of the intact copy.
The commands were `vault events`, `history`, `timeline` and `revocations`, and `restore plan`.

| Stores | Answers | Equal | Differ, and name a gap | Differ, and name none |
|---|---|---|---|---|
| Running, so the copy refills itself | 480 | 471 | 9 | 0 |
| Stopped | 432 | 36 | 347 | **49** |
| Stopped, after the fix of plans | 240 | 26 | 214 | 0 |

All 49 were [plans that ended at the gap](bug-stale-plan-hid-a-gap.md). The original test may not have had such a plan, because its differences ended by themselves.

The lines of the events, histories and revocations that named a gap were compared too. They lacked a principal's account, an earlier state or a document's digest, or they skipped a record. One [reason for skipping was wrong](bug-update-after-a-gap-was-a-creation.md).
No revocation line without such a reason differed.

Several shards, several copies, buckets, and the loss of an image or a manifest were not tried.

## The life cycle test

`TestLifeCycleEqualsModel` passed the seeds 9000 to 9017 at b5984672, three at a time on three saturated cores. Three further seeds were interrupted to free the machine.
Eighteen seeds would miss a fault that one seed in six shows with a probability of 4%, and say little about rarer ones.

**Still unexplained.** The [original failure](model-soak.md) has no log, and has never recurred.
