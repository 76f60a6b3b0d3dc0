# Bugs found by fault tests

Each entry gives the symptom, the cause and the fix. The tests are in `tests/` and run real processes. Figures come from
one shared 32-core machine with a load average of 20 to 60, and are single runs unless a range is given.

## A clock step moved the commit time ahead for good

`TestClockStepMovesNeitherCommitTimeNorExpiry` steps a leader's clock by a year under load. In all three scenarios a
shard's commit time was a year ahead afterwards, although the node reported its clock and gave up its leaders. Commit
times never go back, so restores by time and the limit on token lifetimes would have stayed wrong for that year.

There were two causes. The Raft host asks whether a store may lead once per 20 ms tick, and every proposal in between read
the stepped clock. And with one zone down, two clocks are no majority, so each node kept its own.

The leader now tests the very reading that it uses against the majority's clock, which is kept relative to the monotonic
clock, and takes the majority's time if they differ. Of two clocks that disagree, the one nearer to the earlier majority
counts. Polling faster would only have narrowed the window.

A store that started with a wrong clock while a zone was down had no earlier majority. That was [fixed later](majority-time.md).

## Overload ended nearly all service

See [overload.md](overload.md). The limits were on memory only, and thousands of admitted writes per gateway delayed lease
renewals until every request failed.

## A paused gateway cost 2 s of writes

`bench check --tokens 30000 --no-vault --shards 6 --gateways-per-zone 1 --failover --rate 3000 --write-rate 500
--document-bytes 2000 --duration 6s --fault pause-gateway --fault-at 1s` failed 332 of 2,990 writes, the slowest after
2,040 ms. A paused process keeps its connections open, and the client waited 2 s for a first attempt.

A shorter timeout would also fire during each election and each large batch, and repeat their work. Instead an attempt
that is 100 ms old starts a liveness probe, which the gateway answers without other nodes. If nothing comes back in 300 ms,
the client moves on. The same run then failed 0 of 2,941 writes. The slowest took 1,008 ms, which is the paused gateway's
lease.

## A full disk

| Found | Cause | Fix |
|---|---|---|
| By reading: replicas grow alike, so all three disks fill together, and checks and revocations stop with them. | Nothing kept a reserve. | A shard whose quorum needs a store below `store.minimum_free_space` accepts only revocations. |
| By reading: a failed flush would never return, and neither would the shutdown. | Pebble repeats a failed flush forever. | A disk error fails the store. Shutdown is limited to 30 s. |
| On a full tmpfs, a restart panicked with `MANIFEST flush failed`. | Pebble cannot continue after that. | The store refuses to start with under 16 MiB free, and says why. |

With three 600 MiB tmpfs mounts and 1,000 writes/s of 100 KB documents, each store stopped at 359 MiB. No check failed, a
revocation succeeded, and writes resumed after the mounts were enlarged. The repository's tests use `RLIMIT_FSIZE` and a
high minimum instead, because a mount needs privileges. A disk that another program fills at the instant of a manifest
write can still end the process with a panic instead of the message.

## Damaged files did not name the remedy

A damaged `metadata-applied` and a missing `topology` gave only a decoding error (`TestCorruptDirectoryNamesTheRemedy`).
Reading showed the same for the state database, which would also panic on damage that it found while running. All of
them now end with the instruction to rejoin with an empty directory.

## Handovers all went to one store

A stopping store chose the follower with the highest match index for each group. Ties are the normal case, and went to
the lowest store ID. It now rotates among the followers that have caught up, unless its disk is stalled.

That choice at first ignored a follower's apply lag, which only the balancer saw. A follower that has recently lagged is now
chosen only if no other voter can take over.

## A slow disk seemed to keep its leaders

A 4 s run with 100 ms added to one store's fsync had a revocation p99 of 205 ms. The guess that the store kept its leaders
was wrong for the current handover rule. Per second, a 15 s run gave a p99 of 32 ms before the fault, 214 ms in its first
second, and 23 to 38 ms from then on. Detection takes four slow fsyncs and a further 400 ms, which dominates a short run.

The balancer already refused a follower whose disk was slow at that instant, but could return leaders to one that was slow
at intervals. A store now refuses leaders until 5 s after its disk was last slow, as it does after an apply lag. The
threshold of 10 ms stays: a handover at 17 ms on a shared disk is unneeded but cheap, and a disk that stays at 17 ms
cannot give a revocation p99 of 15 ms.

## A port near the largest integer was accepted

`port+2` overflowed in `--node ...,port=9223372036854775807`. A seed of `FuzzParseNodeDescription` showed it.

## A leader behind slow links

**Symptom.** `tessaly verify --seed 7003 --nodes-per-zone 2` added 175 ms to each direction of one zone's links. No gateway of any zone was
ready until the fault ended, two minutes later. No answer was wrong.

**Cause.** Heartbeats are pipelined, so followers heard from the slow zone's leaders on time and started no election. But a leadership
confirmation was abandoned after one election timeout, 200 ms, and the round trip was 354 ms. Those shards had leaders that could grant nothing.

**Fix.** A confirmation round now lasts ten election timeouts, since a late answer is as valid as a prompt one. That alone fails from about 210 ms each
way, where a grant takes longer than a gateway waits. So health reports now measure the round trip to the nearest peer, and a store whose round trip
exceeds 100 ms and four times another voter's hands over, by the mechanism for slow disks. The comparison is relative so that some store can always lead.

## A fork alarm that returned after a new epoch

**Symptom.** `TestForkInsideAGapRaisesAnAlarmUntilAnOperatorOpensAnEpoch` failed once in CI, and in 4 of 16 repeated runs of three.

**Cause.** Permanent gaps are retried. A store still contradicted the old gap after the operator had opened an epoch, so the retry signed the fork
again. The test passed whenever it read the status between the two.

**Fix.** A gap before the newest epoch is no longer marked.

## A reboot right after a lost disk was replaced

**Symptom.** In one run of the seeded fault suite (seed 3), a shard stayed without a leader. All three replicas waited for a store that no longer existed to confirm
their disks. No answer was wrong.

**Cause.** The replicas learned the voters to ask from their state machines. The state database has no write-ahead log, so a kill took it back to before the
replacement, when the lost store was still a voter. The change was in the Raft log, but nothing durable said that it had committed.

**Fix.** A replica writes each applied voter set to its record in the Raft log, and reports the newer of the two. `TestClusterRebootsRightAfterADiskWasReplaced`
hangs without it.

## A removal refused right after its drain

`cluster remove-node` was once refused directly after `drain-node` had finished. The drain waits on a fresh status, but the removal is decided on the controller's
periodic view, which can be older. For a draining node that refusal is now retryable, and the command waits.

## Slow links kept an expired token valid

**Symptom.** The seeded fault suite (seed 2) failed its `expiry` checker once. With 357 ms added to one zone's links, that
zone's gateway answered valid to a check that was sent 244 ms after the token's expiry.

**Cause.** The gateway takes the majority's time from readings that stores send one way. Two of the three zones looked
357 ms late, so it held its own clock to be wrong and used theirs. A slow grant usually hides that, since expiry is judged
again when it arrives. Here the delay had just ended.

**Fix.** A one-way reading is only a lower bound. Where the node's probes, which count only with a round trip under 100 ms,
give a time that is up to 2 s later, that one is used. Two versions of `TestSlowLinksDoNotPostponeExpiry` passed without
the fix; it fails once the delay ends just before the expiry.

## An isolated zone cost a second lease

**Symptom.** After `--fault isolate-zone` the surviving gateways had a check p99.9 of 942 ms, and writes stalled for 1.89 s.
A killed zone had met the targets, but the kind of fault was not the cause, and neither was a split vote, the first guess.

**Cause.** Logging the sequence that each slow check waited for showed 150 entries of one shard that the lost zone had
never led. The elections had left 7 leaders on one store and 5 on the other, and the balancer moved one 350 ms later. The
successor assumed a new lease for the unreachable gateway. It also inherited 350 ms of unreleased entries, which the old
leader knew to be unreleased and it did not, so checks of those keys waited for that second too.

**Fix.** The balancer skips a shard while a member of its roster is unresponsive. A failed transfer, which refuses the
shard's writes for an election timeout, used to be repeated twice a second and now backs off.

`bench check --tokens 150000 --accounts 30000 --warm-up 1s --duration 11s --fault-at 1s`, in three alternating runs on an otherwise idle
32-core virtual machine. The later commit also has faster check and write paths. No surviving gateway failed a request.

| Fault | Figure | b0b76ff | b0fad14 |
|---|---|---|---|
| `isolate-zone` | Check p99.9, ms | 913, 104, 117 | 71, 23, 26 |
| `isolate-zone` | Longest write, ms | 1,892, 1,294, 1,548 | 1,262, 1,352, 1,352 |
| `slow-disk` (below) | Revocation p99, ms | 175, 174, 180 | 14.0, 14.1, 14.0 |
| `slow-disk` | Longest write, ms | 231, 244, 233 | 25, 26, 28 |

**Remaining.** The few entries that were in flight when a zone was lost may or may not have been released, so checks of
their keys wait for the assumed lease. If one of them is a very popular account, that shows in the p99.9. Four runs
on the shared machine gave 88, 51, 52 and 338 ms; the cause of the last was not traced.

## A slow disk delayed writes until the handover

**Symptom.** With 100 ms added to one store's fsync, revocation p99 was 175 ms.

**Cause.** Two followers commit an entry without the leader, but etcd raft lets the leader apply only what it has synced.

**Fix.** The leader keeps its own entries until they commit, and publishes those that Raft holds back. Applying them was
rejected: the state could get ahead of the log, and a crash would then discard log that the vault has not read. Faster
detection would only have shortened the interval. The disk simulation now counts such entries as revealed, and
`TestWritesDoNotWaitForTheLeadersDisk` writes with the leader's fsync blocked.

The handover now waits 2 s instead of 400 ms, as nothing waits for it. Twelve CPU-bound stores with equal disks had logged
253 handovers in 35 s, because an fsync's time includes its wait for a CPU. That run was not repeated.

## A snapshot could overwrite an abandoned replica

Found by reading. A store that was away during a forced recovery, and is a voter of the new epoch, could receive that epoch's
snapshot before the topology, and so lose its old replica unsaved. Waiting for a recent topology would only narrow the
window. A replica now refuses a snapshot whose recovery row names a later epoch than its own, until it has been retired.

## In-process tests that depended on speed

The four tests that had failed once under the race detector were run with 32 threads on one core. Four store tests failed,
each after `stepped down to follower since quorum is not active`: the pin kept other stores from leading, but not the leader
from stepping down. In `TestLargestProposalIsReplicated` the write itself counted as a stalled disk, the leader handed over,
and each retry added another such write. Both are correct behavior. These tests now stop the election timeouts while a leader
is pinned, through the hook that [overload](overload.md) uses, and pass on one core. Other tests of the Raft host keep running timeouts.

## A starved follower never repeated a lost acknowledgement

**Symptom.** `TestStarvedStoresKeepTheirLeaderUntilTheyRecover` hung in 2 of 3 processes that repeated it. No answer was wrong.

**Cause.** The first guess was an election that had begun before the test stopped the timeouts. A dump of the Raft states showed
one term, and a leader that probed a follower forever. A follower repeats an acknowledgement once per tick, and a starved process
counts no ticks. If the first acknowledgement was lost, that follower stayed out of the quorum for as long as it was starved.

**Fix.** The heartbeat that replaces a tick also permits one repetition. `TestStarvedFollowerRepeatsALostAcknowledgement` hangs without it.

The same dumps explained a hang of `TestIsolatedLeaderLosesItsUncommittedEntries`, which was the test's fault. The third voter had taken
the first leader's unreplicated entry as its vote floor, and the test then isolated that leader. The harness now waits until every voter
has reached its floor.

## Tests that failed on a loaded machine

Each failed once or twice while several suites shared the machine. None showed a wrong answer.

| Test | Cause | Fix |
|---|---|---|
| `TestLogIsTruncatedBeyondBacklogBudget`, `TestBatchWithAnOversizedEntryRejectsItsLaterOperations` | Under the race detector, 32 clusters in one process slowed each other to about a write per second. Together but without the others, these two took 6 and 19 s. | The largest tests run first and alone. That was not enough, so four clusters run at once. |
| `TestDeadStoreIsReplacedAndRefilled` | A gateway refused a check while the process was so starved that nodes could not probe themselves. | The test repeats a refused check, and compares the first answer. |
| `TestVerifierDetectsPlantedFaults` | A late revocation on a disabled account gave a wrong reason, not the expected false valid. | The mock plants only false valid answers. |
| `TestUnrepairableDamageIsAnExactGap` | It indexed the shards of a restarted vault node before its first poll. | It waits for them. |
| `TestLiveRowsIncludeWritesThatTheLeaderHasNotSynced` | The store noticed the deadline before the caller, which changes the status code. | Either code is accepted. |

A second reader checked the two assertions that were relaxed in the same series. `requireChecks` still compares every answer and only repeats a
refusal, which the promises allow. The live-rows test still requires an error instead of an old sequence, and accepts either side's code for it.

## A stream-limit test cancelled its call too early

`TestCancelledCallsCountTowardMaxStreams` timed out once under the race detector. It took a ping's response as proof that the handler was running. A call that is
cancelled before it has taken its request returns at once and frees its stream, so the server rightly accepted the third call. The test now waits for the handler, and
asserts the same. Of eight processes that each repeated it 1,000 times on four cores, seven hung before the change and none after.

## The retention test took its reference while expiry was unfinished

**Symptom.** `TestRetentionOverTwentyDaysAndClockJumps` failed once under the race detector. After the forward jump of the cluster's clocks, one copy's
oldest restorable time advanced by 0.2 s, to the value that another copy already had.

**Cause.** A copy expires its shards one after another, and its own oldest time is the latest of theirs. So the test's wait for expiry ended with the first
shard. The test then restarts two copies. One that was stopped in mid-pass expires its other shards 1.2 s after the restart, which is after the test has
taken its reference. That history was due. The cluster's clocks cannot cause expiry: `raiseExpiryBoundary` reads only the vault's clock, and a commit time enters
`FindOldestNeededImage` only under a `max`, where it can postpone it.

**Fix.** The test waits until every shard has expired, and compares each shard's oldest time, which `vault status --json` now prints. That is stricter: the
copy's time hides an early expiry that stays below another shard's. The last comparison now also gives expiry time to run.

| Temporary change to the vault | Old test | New test |
|---|---|---|
| One copy postpones the expiry of the shard with the latest image by 15 s, or until a restart | The same failure, 3 of 3 | Passes, 3 of 3 |
| The same, and the test compares once more before any clock jumps | Fails there, 3 of 3 | Not run |
| One shard expires by its head's commit time | Not run | Fails after the cluster's jump |
| The guard notices a jump 3 s late | Not run | Fails after the vault's jump |

**Wrong attempts.** A pause after shard 0 reproduced the failure in only one of two runs, since that shard may have the latest image. A first version of
the new wait required every shard to start within a day of the target, and timed out twice. One shard's image had a position from two days before the target,
probably because a day of the test can be shorter than the build of an image.

**Second reading.** A language model that did not write the change found the new test at least as strict, and free of the race. The old wait remains, and
a copy's oldest time is the latest of its shards', so equal times for every shard imply the old comparison. A shard also cannot expire a second time after the
wait: `FindOldestNeededImage` selects the newest eligible image in one step, every image of the sixth day is eligible when the hold is released, and the next
becomes so almost a day later. The test passed three of three runs with `-race`. The temporary changes above were not repeated.

## A replication test that assumed no election

`TestReplicationOverDirectStreams` timed out once under the race detector, beside two runs of `tessaly verify`. It expected every accepted proposal to be applied,
although `Propose` allows a leader change to lose one. With 4 to 16 copies of the test on each of four cores, 33 of 40 applied everything. The four failing runs that were inspected
all had a leader change, and the replicas of every group agreed on their logs' end. So the test was wrong.

It now follows each proposal by group, term, index and size. It repeats one only when every replica has applied a later term without it, and requires
that each replica applied exactly the expected entries, once.
