# Simulating whole nodes

## Problem

The Raft simulation reimplemented the host around the real `inquiry`, and no simulation ran the store, placement or the gateway.
Three defects of the first release lay in the code between those parts: a trusted older disk continued a history that gateways had
seen otherwise, two verified voters could not elect a leader, and a store that could not apply kept winning elections. Fault tests on
real processes run in real time, so they try few schedules and cannot repeat one.

## Options

| Option | Verdict |
|---|---|
| `testing/synctest` as it is, with a file system, dialer and clock passed through every options struct | Not built. Reading the runtime showed four obstacles. A goroutine that waits for a mutex is not idle, so time stops for good when the holder sleeps in a simulated fsync. `select`, map order and the run queue are not seeded. A goroutine cannot be paused or killed, so a crash would run the shutdown code. All goroutines share one clock and one set of timers. Every later use of `net` or `time` would also need its seam. |
| Rewriting the source of all dependencies onto a simulated runtime | Exact, but a compiler-sized tool. Not built. |
| A build overlay on the standard library, on top of the synctest bubble | Chosen. About 30 one-line patches and one added file in `runtime`. No production file changed, and the quorum barrier, which was written at the same time, ran in it without a change. The cost is a dependence on the Go version, and a second compilation of everything. |
| Real files, with `fsync` intercepted | One disk model for `vfs` and `os`, but free space, inode numbers and directory order would come from the host. Not built; the few files written through `os` are atomic and durable, and are copied with the disk. |

A killed process is one that is paused for ever: the scheduler never picks its goroutines again. That leaks them, so each seed is an
operating system process.

## Making the replay exact

Each row is the same seeds run twice, comparing a digest of the history with its times in nanoseconds.

| State | Seeds that differed |
|---|---|
| Seeded scheduler, `select`, timers, maps and `crypto/rand`; no preemption; one explicit collection per round | 13 of 60 |
| No collection, and no draw while the runtime creates a thread | 26 of 80 |
| Pointers are hashed by the order of their first use, not their address | 3 of 100 |
| A timer draws its tie-break when it is created, and package initializers read a constant time | 0 of 150 |

The collector was the first guess, and wrong. The differences began at graceful stops: `context` cancels its children in the order of a
map keyed by pointers, and addresses shift with the runtime's own allocations. The last cause was found by logging the stack of every
draw in two runs and comparing the logs. A timer drew a number when it entered the heap, and whether a stopped timer was still in the heap
differed. The two changes of that row were made together, so which one sufficed is not known.

## What the first runs showed

- The first run hung: the public listener's poller blocked the only thread in `epoll_wait`. `epoll_create1` now fails with `ENOSYS`, which
  selects the portable path.
- Before their fixes, the simulation found all three defects unaided. In 200 seeds, 6 had no service after a reboot or an older disk. `slow-apply,restart`
  failed 2 of 40 seeds. `trust-disk` gave wrong answers in 3 of 200 seeds, of which a tenth had that fault.
- It also showed something new about the last: when the absent voter returned with its longer committed log, it and the leader exchanged
  appends until memory ran out. The new epoch removed that too.
- Most other early failures were the simulation demanding service that the guarantees exclude: a reboot while an erased store is still a voter,
  a joint configuration whose old half has lost that voter, and a voter judged by the outdated configuration on an older disk.
- One is a real limit. An older disk whose missing entries the others have truncated counts as verified before its snapshot arrives. If
  the only voter with those entries fails in between, the shard waits for it (4 of 400 seeds). No rule could serve there, since the entries
  exist nowhere else, so such a replica is now reported as verified only after the copy.

## 2,500 seeds with the quorum barrier

No seed gave a wrong answer. Five lacked service:

| Seeds | Cause | Outcome |
|---|---|---|
| 3 | `trust-disk` skipped a shard and exited with 0. The shard's replica had moved, and a crash had taken the state machine back to the earlier configuration, so the replaced voter counted as absent. | Fixed: `Inspect` reports the recorded voters. The three seeds then passed. |
| 1 | A disk was rolled back while a rebooted store was being verified against it, so no log met the vote floor. | Documented as needing an operator. The simulation now loses a disk only while every voter is verified. |
| 1 | After a reboot, a voter counted as verified while its log lacked reported entries, and the zone that had reported them was then cut off. No disk was older. The zone with the third voter had two stores. | Fixed: such a voter is [not reported as verified](disk-verification.md#copying-the-tail-instead-of-keeping-a-floor). |

In later batches a run did not recover after `trust-disk`, and the fault was the simulated operator's. It read `recovery status` once, during a leader transfer, when the quarantined
shard showed as forming, and never accepted the loss. It now asks again. Three more such seeds passed when replayed: they had run in a build with a vendor directory,
which has other schedules, so their cause is not known. Keep the verbose log of a failure from the build that found it.

## The workload

The workload of `tessaly verify` is sized for real time. The simulation pays CPU for each request and nothing for a pause, so
`RunRaces` sends a few hundred per second, and puts the checks where a stale answer can show: within 8 ms of sending a write, at the
first answer that reveals it, and at its acknowledgement, each on every gateway. Requests do not wait for each other, so a paused
gateway has fresh ones queued when it resumes.

A liveness phase first started up to 800 ms after the last fault, and chose its minority at random. It now starts at once, and usually
removes the zone whose logs are longest. With that the vote floor's mutant fails about one seed in four.

## What replaced the old simulation

Its random schedules found the removal of the inquiry, the vote floor, the heartbeat check and the term restart. The mutants and the host's
tests of older disks cover these now, except the heartbeat check, whose removal they missed; it has a test of its own. Its scripted schedules for the second round, the last voter and the spent vote are now tests of `inquiry`,
and `TestCandidateRequestsVotesOnlyOnceItsTermIsDurable` covers the durable term. Those tests pin each rule, but no longer show the
divergence that follows without it. Groups of five voters, which placement never forms, are no longer simulated.

## The last source of inexact replays

In vendored builds, `TestReplayIsExact` failed in 6 of 8 runs at `714e2db`, where seed 3 gave one of two histories. Which seeds were affected changed with the code:
later it was one of 90. The first guess was the random name of the run's directory, but that seed gave three histories with one fixed name.

A trace of every draw, with its stack and the goroutine that it chose, showed one extra scheduling of the bubble's root goroutine, 922,052 draws into the run. The root runs
at the earliest deadline in the timer heap, even if that timer has been stopped and nothing is due. Which stopped timers remain in the heap differs between runs, most likely
because `select` adds and removes its timers in the order of the channels' addresses. The root then runs alone, so the scheduler now draws only when it has a choice.

## Seeds after the correctness fixes

About 4,500 seeds from 700000 ran at 3420516, and three failed. None lost a write or gave a wrong answer.

In 700790 and 701906, a shard moved between the two stores of the zone that was then rolled back, so two of its disks were older, and the new voter had no state. `trust-disk` rightly refused that shard and asked for the absent store;
the scenario wrongly required service without it. In exactly that case the operator now starts the store, and all three zones must serve without any loss.

In 703527, one goroutine spun in gRPC's retry loop for a new stream, which ends once the broken connection's reader has run. That seed had no yields, and the simulator had no preemption. A goroutine now yields after 20,000 mutex acquisitions.
With only that change, the seed at 3420516 has the same log up to that point, and passes.

A disk may be rolled back during another store's verification again. Nothing may be lost then; the operator runs `trust-disk` only if a voter reports that it waits for the removed entries.

## A replay was exact only on one machine

`TestReplayIsExact` runs a seed twice on one machine, so it cannot see a dependence on that machine. `strace` of one seed at a9729022 showed
reads of the boot ID, `/proc/meminfo`, the control group's limits, `/proc/self/stat`, the host name and the limit on open files. The pacing
controller also read the runtime's real scheduling latency. I changed one value at a time and compared the history's digest.

| Changed value | Seeds with another history |
|---|---|
| Memory limit, from 125 GiB to 16 GiB | 4 of 12 |
| Boot ID | 1 of 12 |
| Resident size, times 128 | 0 of 12 |
| Scheduling latency, inflated | 0 of 12 |
| Limit on open files, from 20,000 to 1,024, and one core instead of three | 0 of 4 |

The first two travel in messages: the index limit as a varint, the boot ID in a Huffman-coded header. I assume that their lengths move
the boundaries of reads, and did not trace that. So a suite that had passed could draw other schedules after a mere reboot. The overlay
now fixes or hides all of these values, the program is built with `-trimpath`, and the run's directory has a name of constant length.

That mattered because 3 of 400 new seeds (7000056, 7000080, 7000248) ended at the allocation limit. At that rate, 40 newly drawn
seeds fail one time in four. All three had 10 or 12 nodes and ran for over 40 s. I suspected a loop like those of the mutants, but the heap
of the first two grew steadily, by about 50 MB/s beyond the processes' allowance, and all three passed with a larger limit. The limit dated from
clusters of three to six nodes. It now grows with the machines.

## The three slowest mutants

| Mutant | Why it was slow | Change | Seeds that detect it |
|---|---|---|---|
| A superseded acknowledgement counts | Nearly every seed lost writes and stopped a shard, but then reached the allocation limit, after 18 s of CPU, in its wait for a recovery | The sequence fails as soon as a node reports lost writes | From 0 of 11 to 8 of 9 |
| A store leads although it cannot apply | That store had to win an election by chance | The fault `slow-successor` hands it a shard | From 2 of 14 to 9 of 9 |
| An offer needs no acknowledgement | Power had to fail between a revocation's offer and its fsync. At that rate, the search of 300 seeds could miss it after any change of the code | The fault `unsynced-power-cycle` slows every fsync first | From 1 of 169 to 11 of 21 |

For the first, ending the run early and requiring a wrong answer detected only 1 of 9, since the gateways stop the shard first. For the second,
`slow-apply` alone detected 0 of 14, and with `transfer` 2 of 24. Without the mutant, 30 of 30 seeds of `slow-successor` pass.

## The catalog of faults

A seed has six or nine voters in 30% of the runs, and leases in 60%. It takes about 10 s of virtual time.

| Faults | Effect |
|---|---|
| `kill`, `restart`, `pause`, `freeze` | SIGKILL, SIGTERM or SIGSTOP; a pause that also stops the machine's clocks and timers |
| `reboot`, `power-cycle`, `unsynced-power-cycle` | A machine or zone, or every machine, loses power and some of its unsynced writes; the last does so during slow fsyncs |
| `partition`, `store-partition`, `one-way`, `partial-partition` | A node or zone is cut off: from all, from the stores only, in one direction, or on random links |
| `outdated-gateways` | One gateway after another receives nothing from the stores, which still receive its writes |
| `delay`, `stall`, `reset` | Links slow down; single connections stop for a while, or are reset |
| `slow-disk`, `slow-apply`, `slow-successor`, `clock` | Slow fsyncs; slow applies; a shard is handed to a store that applies nothing; a stepped wall clock |
| `transfer`, `cut-transfers`, `returning-leaders`, `failovers` | A leader hands over; all do while a lease holder is cut off; they move away and back while writes to them are held; several leaders in a row are deposed with uncommitted entries |
| `drain`, `rejoin`, `empty-disk` | Replicas move; a store is also removed and added again; a disk is replaced |
| `drain-power-loss`, `slow-snapshot` | Every machine loses power as drains finish; a disk is replaced, with snapshots that outlast the retained log if the fault is named |
| `second-host`, `first-host`, `replaced-machine` | A store starts elsewhere while its first process runs; returns to an earlier host and disk after a voter has joined; boots again after its replacement |
| `orderly-reboot`, `reboots-in-outage`, `missed-bootstrap` | A machine shuts down and boots; several do so while a zone is down, stalled or slow; a store is killed during the bootstrap, and returns while another is down |
| `sealed-disk`, `sealed-first-host`, `sealed-backup` | A store returns to its sealed disk after it has run from that disk, on another host or from a backup |
| `six-voters`, `nine-voters`, `set-voters` | The first two select the layout for the other faults. The third changes the setting during them. |
| `two-machines`, `zone-and-machine`, `alternating-zones`, `dead-machine`, `zone-and-disk` | The [compound failures](../docs/replication.md#voters) through which six or nine voters must serve |
| `five-voters` | One of six voters is demoted. Twice, two of the others, a zone or all then lose power and boot. |
| `stalled-voters`, `slow-zone` | The disks of a zone or a machine stall, or a zone's links slow down. Ten seconds later, a further machine or zone is killed. |
| `restored-zone`, `two-older-disks` | A zone's disks, or any two of six, are rolled back while the rest of their majority is away |
| `forgotten-vote`, `forgotten-acknowledgement`, `duplicate-process` | Two majorities of five or nine voters share only one store, in two incarnations |
| `divergence` | After the last request, two disks are rolled back with their marks. A replica must report that. |
| `drained-machines` | Every machine loses power as soon as the new voters of a drain have applied the change, and the drained ones stay off |
| `trust-during-move` | The stores stop or reboot while replicas move, and the operator trusts those that return. Nothing may be lost. |
| `older-disk`, `older-majority`, `trust-disk` | A disk is rolled back; also while the only other copy of its writes is away; and the operator trusts it |
