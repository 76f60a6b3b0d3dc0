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

Still open: a store that starts with a wrong clock while a zone is down has no earlier majority, and can lead.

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
