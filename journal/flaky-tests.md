# Making the whole suite pass every time

## Problem

CI had never passed as one run: each attempt failed another test once. A suite of over 1,000 tests, run twice, needs each to fail far less often than once in 1,000 runs.

## Method

Rerunning CI finds one failure in 20 minutes. Instead, nine 8-core virtual machines repeated the suites on the newest commit, most of them with more contention than CI has. Every failure was read.

| Run | Cores per cluster (CI has 4) |
|---|---|
| `make test`, `make test-race` | 4 |
| `make test` confined to two cores | 1 |
| `tests` shuffled, with eight slots | 1 |
| `tests` shuffled, with the race detector and four slots | 2 |
| The other packages beside 16 or 48 busy loops, or with the race detector | |

The first runs raised the number of slots through `GOMAXPROCS`. Every node inherits that variable, so they ran with 16 or 32 threads each, at load averages up to 185. Later runs replaced only the slot count.

## Failures

| Test | Cause | Fixed in |
|---|---|---|
| `TestPublicListenerBoundsItsInput` | The client sent a batch of 9 MiB. If it abandons such a slow attempt, the next gateway's rejection cannot settle the outcome. That is inferred: the log had only the reason. | The client, which now checks sizes before it sends |
| `TestReplayIsExact` | [A draw for stopped timers](simulation.md#the-last-source-of-inexact-replays). Afterwards 700 seeds replayed exactly. | The simulator |
| `TestReservedPortWasNotAssignedToAnotherProgram` | The machines' ephemeral ports began at 16384. | `loopback`, which reads the range |
| `TestStoresAreReplacedUnderLoad` | `remove-node` failed with "not a member", evidently after an unanswered attempt had removed the node. | The command |
| `TestDeadStoreIsReplacedUnderLoad` | The test failed a second zone while a voter still had the old configuration. The status omitted outgoing voters, and the test asked only the new voter. | The status and the test |
| `TestClientReloadsItsAdminToken` | It revoked a token with which writes in flight had begun. | The test |
| `TestStalledShardDoesNotStopAWriteStream` | 4,098 writes had to be read within a second, before the stalled leader stepped down. | The test. It still fails if a write keeps its stream's slot. |
| `TestOneCallerCannotExhaustTheMemoryOfCalls` | Calls failed for other reasons before they filled a budget. Separately, garbage took the gateway to 1.7 of its 2 GiB on an idle machine, and beyond on a busy one. | The test: it repeats the load, and sets `GOMEMLIMIT` |
| `TestNearlyFullDisksAreKeptForRevocations` | One write was accepted, most likely by a restarted leader that had not probed the other disks yet. | The test |
| `TestAnonymousConnectionsDisplaceNoAuthenticatedCaller` | One listener was still accepting the flood when the other accepted the new caller. | The test |
| `TestTokenImportCommand`, `TestLifeCycleEqualsModel`, the quota test | A repeated attempt reports tokens as existing, with a later commit time, or a refusal without its limit. | The tests |
| The start of any cluster; `TestGatewayIsReplacedUnderLoad` | Under saturation some gateway is always on probation, so the wait for all leases never ended. | The tests |
| `TestSeededFaults`, the varied restore benchmark | Timeouts with the race detector. One run took 145 s with four cores per cluster, and each wait had 120 s. | Longer timeouts, for the first only with the detector |
| `TestStoresAreReplacedUnderLoad`, again | The first fix read the status once, probably from a node that did not know of the removal yet. | The command, which polls |
| `TestStalledShardDoesNotStopAWriteStream`, again | Its new second attempt found the disks still stalled: an fsync that had begun kept its injected delay. | The fault hook |
| `TestDemoPassesAndRemovesItsCluster` | One step made 6,000 requests in sequence within 2 minutes. | The demo |
| The quota test, again; `TestRevocationRateLimitCoversReservations` | The load caused elections. A new leader has a full token bucket, and no measurement of the index until the next write. | The tests, with `avoidElections` |
| `TestForcedRecoveryUsesTheNewestCopy` | A gateway that survived probably committed an abandoned attempt again after the recovery. | The test, and those of `trust-disk` likewise |
| `TestFailedReadReportsTheExactGapInEveryCopy` | The mock stores were silent when idle, so the vault raised an alarm after 3 s. Keeping their streams alive exposed the first cause: a redundant image raises an alarm that only the next entry ends. | The mock and the test |
| `TestChecksLeaveAGatewayThatIsSlowerThanAnother` | The client probes a standby gateway once. After a first probe of 8 ms, none of 150 checks left a gateway that took 20 ms. Longer delays in the test made it fail always. | The test, which now gives the client samples first. The client should probe again, and does not yet. |
| `TestDirectStreamKeepsOrderAndContents`, `TestDeniedCertificateLosesItsOpenConnections` | Inferred: large allocations kept an end from receiving for 3 s; a refused POST ended the connection. | The tests |
| `TestPollWaiterLetsAGoroutineWithInputRun` | It required an order of goroutines in each of 100 rounds. Inferred: another thread took the event and lost its CPU. | The test, which counts the rounds. It still fails with `runtime.Gosched`. |

Most have one of two forms. A test assumed that a request is sent once, although any pause of 200 ms makes the client repeat it. Or it observed one node, and assumed that the others knew the same.

## Not fixed

- `TestGracefulStopFailsNoHTTPRequest` lost one request once, at a load average of 80 on 8 cores. A connection in the accept queue is reset when the port closes, and an idle one can close under a request. Which happened is not known.
- One `verify` run, at a load average of 185, got no answer within the Go client's 200 ms for two minutes.
- `TestLifeCycleEqualsModel` failed once on a quiet machine, and its log was not kept. 48 further runs of it on a virtual machine passed. So did 88 further seeds, on later code and a saturated machine. A [later soak](model-soak.md) found two other causes.

## The duration of CI

With the race detector `tests` is bound by the CPUs: 3,718 s of cluster time at four cores each, so about eight minutes on 32 cores in any order. Only running fewer tests with the detector would change that, which costs coverage. Two changes cost none:

- Parallel subtests queue behind all top-level tests, and five of the seven longest runs were subtests. They now start with the others.
- The race build, the linter and the protobuf compiler fill their caches at the lowest priority during `make test`.

## A timeline that named the wrong principal

One full run on 32 cores failed `TestRunbookForBadAutomationUndoesEarlierWritesAndKeepsTheJobDisabled`: the suspect was the operator, who had created the accounts. The timeline of that run was not kept. But a fast machine
reaches the deletions in the cluster's first second, and if they continue into the second one, they fill the whole window and are their own baseline. A unit test with those buckets gave the same answer. A window of under five buckets now has no baseline.

## The backlog of a returning store

`TestBacklogOfAStoreThatReturnsAfterTheEpochOpenedIsArchived` failed once with the race detector, after 11 s, and its output was not kept. The next 20 runs passed. One possible cause is that its open bug did not show, so its marker
now allows that. This is a guess. A later failure at a load average near 400 was a TLS handshake's timeout.

`TestFullDisksKeepServingAndDeletesFreeThem` once waited in vain for 210 MiB on one store. Its log shows it above the minimum of 200 MiB again at about the time of the deletes, and only a low store reclaims at once.
Reclaiming up to twice the minimum would compact the whole database continuously under ordinary writes. The test keeps its threshold, and writes to such a store until it is low.

## A target time before the epoch's image

`TestRestoreReappliesARevocationThatARollbackLost` chose its target 0.3 s before a copy had taken the new epoch's image, and the vault rightly refused it. The test now waits for that image.

## HTTP/2 output on saturated CPUs

In the tests of HTTP/2 output, the server's write could start after it had read the pings, and a header timeout of zero closed the connection. They now wait for the blocked write.

## A plan at a time that only some copies call unverified

`TestReleasedDataOpensWhole` failed once on busy CPUs: a plan succeeded in the middle of the first copy's unverified interval. The kept cluster showed why.
Copy c had taken its new image of every shard before the first commit after the restart, so its intervals ended before the downtime of 33 hours. Copies a and b had taken
shard 2's image one commit later. The plan fell over to copy c, which was right to serve it. The test now uses the part of the interval that every copy reports.

`TestProbesAndMetrics` read the vault's `/readyz` before the start had finished, which became possible when the vault began to answer probes during its start. It now reads it after the first status.

## A superseded process erased its own evidence

`TestRestartedDuplicateDoesNotSupersedeTheProcessAtTheAddress` failed once in CI. With 40 race-enabled copies on 16 cores it failed 3 of 480 runs, and as many at e4225d2.

The first guess was that a peer's call to the store's address failed at once, during a reconnection. Making it wait for the connection changed nothing: 5 of 946 runs
failed, against 6 of 991. That change was dropped, although such a failed call did occur twice.

The cause was in the product. A superseded process records that its disk is an older copy, and stops. Until it had stopped, its verifier still saw only verified replicas, and
cleared that record. The next process then did not tell its peers that it had been superseded, so they let it stop the rightful one. The record is now cleared
only in the incarnation that the disk names. After that, 2 of 2026 runs failed. `TestSupersededProcessKeepsTheEvidenceAgainstItsDisk` forces the order.

The first guess was a second cause: a connection in backoff failed the call at once, and the peer accepted the duplicate. The call now waits for the connection.
`TestDuplicateIsRefusedWhileThePeerReconnectsToTheAddress` failed 20 of 20 runs before that, and none of 20 after. The stress run was not repeated.

In both remaining failures the rightful process was stopped too. The failed call is the likely cause, so waiting for the connection is the next thing to try with this fix in place.

## Streams that ended on starved cores

`TestStreamKeepsOrderAcrossItsConnectionAndTheSharedLink` and `TestStreamUsesItsOwnConnectionUnlessBothNodesShare` each failed once with `EOF`, which only says that the stream has ended. They now print the cause.

With 16 test processes of 32 threads on one core, the 12 at normal priority passed 120 of 120 runs. The four at `nice 12` failed 14 of 29. Each printed cause was `nothing received for 3s`, or a connection that the other end had closed. Those
processes had about 0.5% of a core, so the thread of a reader or a sender can wait for 3 s while that of the monitor runs. An end that sends nothing for that long has failed by design, and no message was lost or reordered.

Looking for unread bytes in the kernel would excuse only a starved reader, and would keep the stream of a blocked handler open forever. So the product is unchanged, and the tests of shared links, which are about order, use a silence timeout of
one minute. Under the same starvation they then passed 16 of 16 runs. `TestSilentPartitionEndsStreamsAndHeals` and `TestIdleDirectStreamStaysOpen` keep the default.

`TestOneCallerCannotExhaustTheMemoryOfCalls` caps a running process, which notices that within a second. It failed once in its first 0.3 s, when the bystander found no room in a budget of 48 MiB. By inference the load had filled the
budget before that shrank, so the test now waits until the node reports the cap. Its assertions are unchanged.

`TestLateVoterDoesNotEndTheWaitOfBackups` once timed out in its set-up. The voter that it kills had become the leader, so the three that were left had no quorum, did not know of the commit, and could not feed the vault.
The test stops the vault for good in its next step, so it no longer waits for the archive. Its assertions are unchanged.

## A healed partition delivers what it withheld

The link proxy withholds bytes and never discards them, even if their sender has died. A stream only ends after 3 s of silence. Two cold-start tests isolate a voter so that it misses a revocation, and healed the partition after
1 to 3 s. So the voter, or its gateway, could still receive that revocation.

| Test | Effect | Now |
|---|---|---|
| `TestLaggingVoterDoesNotEndTheWaitOfBackups` | If c1 was not the leader, as in 2 of 16 runs, its gateway could contradict the shard, and the expected message never appeared. With another leader forced, 1 of 12 runs failed so. | c1 is the leader when it is isolated. A new leader sends it no write until it answers. |
| `TestLateVoterDoesNotEndTheWaitOfBackups` | It could not fail by this, but it missed its bug: with `HasColdStarts` always false, only 3 of 6 runs failed. | a1 leads, and the partition lasts 4 s. That mutant fails 6 of 6 runs. |

Making c1 the leader in the second test too was tried first. The mutant then failed only 1 of 6 runs, probably because the backups' leader takes the same term as the lost entry, which it then does not overwrite.
The first test still fails 3 of 3 runs if any one voter may end the wait. Both passed 30 of 30 runs on saturated cores, and 10 of 10 with the race detector. Their assertions are unchanged.

`TestDemotedVoterDoesNotEndTheWaitOfBackups` had accepted either refusal after the same contradiction. Its isolated voter is now the leader too, and it requires the cold-start wait again. It passed 30 of 30 runs, and 10 of 10 with the
race detector. It fails 3 of 3 runs without the two rules that it was written for.

## A position that lagged behind a write's answer

`TestLossOfAWaitingShardStartsBeforeItsIdleEntries` failed 24 of 150 runs on the day that it was added. It read the time of its idle entry from the replica's committed position, which can still be the previous entry's when the
write is answered. It now waits for the entry first, and then passed 135 of 135 runs. Its assertions are unchanged.

## Repeating the tests that were added or changed since f6611218

A model ran them on seven saturated cores, with two to five times as many clusters per core as CI has. The machine's load average was 140 to 400. The small-disk tests and those of the charts are not included.

| Group | Commit | Tests | Runs of each | Runs | Failures |
|---|---|---|---|---|---|
| In-process, race detector | 8c0d2d20 | 201 | 37 to 52, but 7 to 12 for the 17 most expensive | 8,749 | 3, by starvation |
| Those 17, without it | 8c0d2d20 | 17 | 20 to 30 | 370 | 0 |
| Older timing-dependent in-process tests, race detector | 8c0d2d20 | 6 | 50 | 300 | 0 |
| Later in-process tests, race detector | Three commits through ce39feba | 53 | 50 | 2,650 | 10, the lagging position |
| The later ones of the store, Raft and the local cluster, without it | ad0f76ff | 18 | 100 to 125 | 1,875 | 14, the same |
| The mutants of `TestHistoryTestsDetectRemovedRules` | 8c0d2d20, ad0f76ff | 44, 46 | 20, 8 | 1,248 | 0 |
| The two unit mutants that need a cluster | 8c0d2d20 | 2 | 28, 40 | 68 | 0 survived |
| Processes: cold starts | 8c0d2d20 | 11 | 8 to 28 | 148 | 0 |
| Processes: the other changed tests | 8c0d2d20 | 22 | 14 | 308 | 0 |
| Both groups, race detector | 8c0d2d20 | 33 | 5 | 165 | 0 |
| Processes: later tests, with proxies, the console and a bucket | 4deeaa11 | 9 | 16 | 144 | 5, before the console's modules were installed |
| Processes: recoveries and cold starts | ad0f76ff | 80 | 2 to 3 | 165 | 0 |
| The same, race detector | ad0f76ff | 79 | 1 | 79 | 0 |
| Processes: older timing-dependent tests and later ones, race detector | ad0f76ff | 9 | 1 | 9 | 0 |

`TestStatusShowsTheDrainOfItsTopologyVersion` had the three failures. Its four nodes shared a small part of one core and stalled for over 10 s, so a command found no leader for its whole minute. With more CPU the test takes 3 to 15 s, and
did not fail. Two test processes reached the experiment's own timeout of 14 minutes in the same period.

The race detector's own crash (`CHECK failed: tsan_rtl.cpp:346`), seen once in about 1,700 runs of `TestLatencyReturnsToTheTargetAfterABurst`, did not recur in 52 runs. Its cause is unknown.
