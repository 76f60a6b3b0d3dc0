# A model-run review of changed tests

A language model that wrote none of this code read each hunk that removes or alters a line of a test, a checker or the simulation, from 61c3ceb4 through 752deec9. It asked whether the test is as
strict as before, follows an intended change, or is looser. It read the differences between 61c3ceb4, f6611218 and the end. A test that was both added and changed between two of them was only screened for removed
assertions, by a script. The review found no wrong answer or loss.

## Made strict again

| Test | What it missed | Now | Mutant that fails it |
|---|---|---|---|
| `TestFullDiskStopsIngestAndKeepsHistory` | Ingest resumed at 1 GiB instead of at the limit. | It stops one byte below `ComputeRequiredFreeBytes`, and runs at it. | `<=` for `<` |
| The fixture's `applySteps` | A restore step could delete any request row, after which a repeat would apply twice. | It may delete only the claim of a rule's name. | Not run |
| `TestLastUseTellsUnusedFromUnknown` | A majority of the stores no longer lost its files. | That step follows the crashes. | Not run |
| `TestBatchKeepsTheTurnThatItTookUndecoded` | It no longer counted the admitted batches, or required that a finished one returns its share. | Two bursts of exactly eight. | No `Release` |
| `TestOverloadKeepsTheThroughputAndTheLatencyAtAnyCostOfAnOperation` | Its bound had grown by half a batch, and the callers no longer started together. | The bound is 1.5 s again. `TestLatencyReturnsToTheTargetAfterABurst` starts them together. | Not run |
| `TestEachEndOfADirectStreamHasASilenceTimeout`, new | The tests of shared links made the timeout a field of each end. The package passed with either default at an hour or more, since the other end closed. | Each end must time out alone. | Either default raised |
| `TestLateTickKeepsTheBacklogOfAPauseFromBeingRefused`, new | The tests of pauses call `ObservePause` themselves. | The gateway's tick must report the pause. | No call in `tick` |
| `TestRestoreToALostHistoryReappliesItsRevocation`, new | No process test had a restore that itself reapplies a revocation. | See below. | No `sendLostRevocations` |

The test of the overload also failed 3 of about 2,000 runs, with a latency of 2.5 s. The second batch had overtaken the first, whose latency the limiter then took for that of an idle cluster. That doubled the target for the
whole overload. The limiter still does so, and the test now orders the two batches. It then passed 2,083 of 2,083 runs. A second model has read that change: the bounds are as strict, but the order hides this fault of the limiter.

A restore that reapplies a revocation is reachable on processes. After a rollback, the recovery's merge lowers a lost revocation of a name below the tokens that were issued since. A restore to a time in the lost history sends it again with its
original sequence, and reports `revocations_reapplied=1`. The test first expected a token of the lost history to return as revoked. It stays unknown, as [documented](../docs/semantics.md): the live cluster has no record of its issuance.

## Tests that had never been seen to fail

| Fix | Mutants | Result |
|---|---|---|
| Stalled check streams | No queue. No charge for a batch's results, a delayed result, or a queued batch. | The last passed, because the later charge for its results refused the batch too. The test now requires an empty queue. |
| The small gateway | No unloading. No limit on a load. | The first never gets past its wait. The second passed, because the next tick unloaded the index. The test now forbids a complete load. |
| Quarantined checks | No flag for a token, an imported secret, or the caller. The client ignores it. | All four fail. |
| Handshakes | Oldest first. No share. The overload never ends. | All three fail. |
| The proposal cache | A match by length. | It fails. |
| A slow voter's seal | The voter does not count as failed. It gets a witness limit. | Both fail. |

## As strict, or following an intended change

| Change | Why |
|---|---|
| Silence timeout of the shared-link tests | They are about order. A blocked handler's stream can no longer end by silence, which makes that test stricter. |
| Pauses, fairness and pipelining | The 5 s pause, the pause during a wait, the minute of pipelining and the share of single checks are back, on the shedder and the poller's queue. |
| `fillIndex`, from 60 to 50 batches | It still exceeds three quarters of the limit. The test of the smallest gateway writes twice that, and so covers issuance beyond the limit. |
| The cold-start fixture and its mutants | The wait now also refuses writes and has no timeout. Its eight mutants have become over 20. |
| `TestVerifyMergesHistoriesOfAnExistingCluster` | Every recording must pass when merged. Only the negative control gets up to three, and it must still fail. |
| The repeats of unit mutants | They were removed again. The mutant that needed them is back in the simulation. |
| `workload/adminrace.go`, `admin_revocation`, the search's later start of an unanswered issuance | They add checks, excuse less, and allow fewer orders. |
| `console_test.go` | The scenario moved to a shared runner with all of its assertions. |
| The agent's token file | Its own HTTP failover is gone. One test moved to real processes, and the other tested the deleted order of addresses. |
| Tests of peers at format level 4, and of the growing heap headroom | They were deleted with their mechanisms. |
| `TestOperatorThatTheStoresDenyCannotOpenOrCancelARestore` | It moved to the store, because gateways now share the stores' deny lists. |

## Still looser

| Test | What it does not catch | Why it stays |
|---|---|---|
| `TestGracefulStopFailsNoHTTPRequest` | A request that crosses the close of a connection idle for 700 ms, or one reset in the accept queue. | No server can prevent either. It now also counts each early close of HTTP/1.1. |
| `TestExcessBatchesFailUnsentInsteadOfTimingOut`, `TestLatencyReturnsToTheTargetAfterABurst` | A burst before the client's first result, and the first 20 s after a burst instead of 10 s. The modeled latency reaches 6.6 s there. | An idle limiter [admits a burst](batch-admission.md), and the mock shards refuse nothing. |
| `TestOrderlyRebootBesideSlowLinksNeedsOnlyTheWitness` | It has one reboot instead of three. | It asserts the condition for the witness's own seal instead. |
| `TestVaultVerifyAndKeyCommands`, `damageCopy` | A verification that reports damage for up to a minute after the refill, or omits the newest segment before it. | Both race with the refill. |
| `TestLargestRequirementsFitTheirMessages`, `TestRestoreReturnsEveryStoredFormatAndSize`, the connection of `verify` | Slowness: their timeouts are longer. | They assert no duration. |
| The simulation's heap limit | A run that allocates garbage without end now reaches the seed's timeout instead. | The sandbox collects garbage. |

## Later changes, from 96b41215 through 15478a2d

Another model read the hunks of these commits that remove or alter a line of a Go test. It wrote the three changes to the cold-start tests that [the record of unstable tests](flaky-tests.md#a-healed-partition-delivers-what-it-withheld)
describes, so it is not their second reader.

| Change | Result |
|---|---|
| `TestLateVoterDoesNotEndTheWaitOfBackups` slept for 1 s instead of awaiting the archive | Its assertions were the same, but it detected its bug in only 3 of 6 runs. It now does in 6 of 6. |
| `TestDemotedVoterDoesNotEndTheWaitOfBackups` accepted either refusal | It is strict again. |
| `TestOneCallerCannotExhaustTheMemoryOfCalls` waits until the node knows its cap | As strict for a node with a known cap. No test lowers the cap after a load has filled the budget. |
| `checkOverload` has another comment, and the limiter takes its base latency from the first batch to finish | As strict. `TestOvertakenFirstBatchDoesNotRaiseTheTarget` covers the fault that the order hid. |
| The mocks of the registry and the vault copies in `internal/cli`, the new parameter of `BeginBatch`, the fixtures of blocked writes, the token file and the name cache | As strict. Every assertion remains. |
| `TestColdStartRule*`, their mutants, and `TestEpochPrefersTheVaultToARolledBackLogWithoutLaterWrites` | Stricter, by more cases. |
| `TestRepeatOfAnInterruptedRuleRevocationSparesTheSuccessor` | Stricter. Its allowed failure is now an assertion. |
| The tests of proxy routes | They follow an intended change, and now run both shipped files with four tokens. |
| `TestAuditorReadsEventsAndChangesNothing` also allows `FindEarlierWrites` | It follows an intended change. The list is still exact. |

Two looser tests were run without their repeats on saturated cores. `TestOutputQueuesAreChargedToABudget` passed 30 of 30 runs. `TestGatewayJoinsAndLeavesByItself` passed 30 of 30, and 10 of 10 with the race detector. They keep
the repeats: each had failed before for a cause that is still there, and 30 runs do not exclude a failure rate of 5%. The flood of checks and the other looser tests were not tried.

## Tests that were loosened before 61c3ceb4

| Commits | Subject | Strict again? |
|---|---|---|
| 096abcc1 | `TestWriterCannotFillTheVault` retried | Yes |
| 83d92f87, 348dc179 | Pauses and fairness | Yes |
| 347a7e3f | A missing seal was excused | Yes for a late withdrawal. [The first outage still excuses one](bug-loosened-simulation.md). |
| 7bac1ada, e677fbc1, 7b7e2708 | Few shards with many voters, no faults at five voters, a mutant as a unit test | Yes |
| 35a5fcf7 | A restore that reapplies a revocation | Yes, by this review |
| ff7d2e07 | Rolled-back stores had to serve without the vault | Yes. They must refuse, with and without it. |
| 0973c1a1 | Four tests asserted a wrong answer | Yes. They are expected failures. |
| 0d432af2, 5247d306 | `admin_revocation` skipped accounts | Yes |
| b0bceb69 | The smallest gateway | Yes |
| 007d0e6b | The 11 ms bound after refused probes | Yes |
| 6ff48dc9, e226ee21 | A former host, and an admin write during a restore | Partly. Stores that a recovery left out must refuse. No test shows a move between hosts of one name, or that write. |
| 26a93457, a08213b6, d2b1b358, dc7bd4cc | A prefix revocation applies up to three times, a divided rotation, request IDs per shard | No. They follow the documented behavior. |
| ccd1e741, 8442e7d8 | The flood counts either side's refusals, and adds clients | No. Only a unit test has the client's own limit. |
| d2d245b4, ea1b71af | The heap test and a command's refusal repeat | No. Transient memory is not measured. |
| 867eb494 | The harness waits for a vault's port | No |
| 54dc3310, ec4750f4, 5f0924d4 | Limits on allocation and time | No |
| 14e76700, 750ca0a4 | `make test` is short | No. CI runs the rest. |
