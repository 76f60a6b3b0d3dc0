# Review of the speed work

A language model that wrote none of it read the changes to the write, replication and freshness paths after commit b0b76ff.
It found no stale check and no lost write. Each of the four defects below has a test that failed before its fix.

## A restore's plan missed acknowledged writes

A plan compares with the leader's position, and `ReadLiveRows` waited for the entries that had passed `Apply`. Since the
followers commit without the leader's fsync, a write can be acknowledged through `Publish` alone. With the leader's fsyncs
blocked, the position was 0 after sequence 1 had been acknowledged, so the approver would have seen too few changes. A job was
not affected, because it reads at its fence's sequence. The read now waits for the newest published entry.

The two changes were made in parallel, and each was right by itself. The other readers of the synced position are the status, the vault's
feed and log retention, which describe what the log holds.

## A retry could outlast its request ID

A unary write carried its deadline to the leader, which dropped the task when that passed. A call on a write stream has only
the stream's context. If a shard's applier stalls for over 10 minutes without a change of leader, a queued retry is evaluated
after its request row has stopped counting, and takes effect twice. The leader now drops a task after a minute in its queue.
The test ages a queued task; it does not stall a shard for that long. Sending each call's deadline would also save work under
overload, but costs a field and a clock reading per call, and was not tried.

## A gateway behind the tail made the leader spin

With a stalled disk, entries are published that the log does not have. Once they left the 4 MiB tail, a subscriber that needed
them read the log, got nothing and read again at once, taking the publisher's lock each time. An empty read now waits 10 ms.

## A removal could block the shutdown

The shared apply workers start on `Flush`. `RemoveReplica` holds the lifecycle lock while it waits for the replica's tasks, a
stopping host has no ticker to flush, and `Close` started a worker only after it had taken that lock. It now does so first,
and so does a replica that stops.

## Suspicions that were wrong

"Read" means that the conclusion rests on reading and on existing tests.

| Suspicion | Why it does not hold | Evidence |
|---|---|---|
| A leader that loses its unsynced entries elects itself | Both followers have them, and refuse their votes. | New test: power loss of the leader, with one follower stopped |
| A torn direct write damages the previous frame, whose last block it repeats | The repeated sectors have the same bytes. A device that garbles a sector would break buffered writes too. | New test: 1,400 random subsets of sectors over a recycled file |
| The page cache goes stale beside direct writes | The kernel invalidates it after each write. | New tests with concurrent readers: the log on ext4 and tmpfs, the vault on ext4, one kernel |
| An unverified, retired or old-disk witness vouches for a deposed leader | It reports term 0 until it is verified, and then at least the highest term that its peers reported. | Read |
| A learner or a joint configuration lets a witness complete a false quorum | Only voters of the leader's configuration count, in both majorities. | Read |
| A late grant request extends a lease past an election | The term is read after the request's send time, from which the gateway counts the lease. | Read |
| A denied node certificate keeps its write stream | The deny list closes open connections, direct ones too. | Read |
| The account cache outlives a change | Every applied mutation passes through it, and no range delete covers a cached key. | Read |
| Time-ordered request rows make a retry inexact | The key depends on the ID and the principal only. | Read |
| Cached access outlives a revocation | The token is checked first, and the cache compares the scopes that were just read. | Read |
| A pending watermark lets an expired token pass | A token that it can reach depends on its key, whatever is applied meanwhile. | Read |
| `propose` races with `runLeader` | The read now precedes the leader's publication. | The store's tests pass with `-race` |

A race-detector build also passed one minute of `tessaly verify --faults slow-disk,kill,reboot,older-disk,pause,partition,one-way`
(seed 104488484, 43,761 operations). Its two slow-disk episodes delayed only the applier, so a second minute ran with
`--faults slow-disk,kill` (seed 248375498, 104,994 operations). It delayed fsyncs five times, by up to 5 s, and passed too.

Not tested: a real full disk under direct I/O, and file systems other than those named. Not fixed, and older than this work: a
gateway whose whole machine is frozen for over 10 minutes in the middle of a write may repeat it after its request ID has expired.

## Changed tests

| Test | Finding |
|---|---|
| `TestGapBeyondBacklogBudgetIsExactAndPermanent` | Its bound on the gap's last sequence is new. But one gap became two, and nothing checked the time between them. It now requires that they meet, and that a restore to that time is refused. |
| `TestDamageOfEveryCopyIsAnExactGap` | As strict. The gap's end was one of two values, one of them the whole period; it is now bounded by what the stores held. The period's write must still be refused. |
| The background writer during a clock step | Weaker: it was paused, so no write had to succeed while the clocks stepped. It runs again. Only a write that overlaps a step may fail, and only with "already exists", which is right once a simulated day has passed. |
| The store's and the Raft host's test clusters | Stopping election timeouts under a pinned leader removes only unplanned elections. Waiting for verified voters skips one start-up case, which has its own test now. |
| The Raft log's crash and damage tests | The cache is larger and the damage avoids the padding. The assertions are the same. |
| `TestPendingClaimsAreBoundedAndFailOnClose`, the overload, restore fault and planted-bug tests | As strict or stricter. |
| The vault's change counts | They expect no principal for a document row, because the index no longer stores one. A plan counts writers from the owner's row. |

## Second review: writes, stores and the vault after a057b1b

Another model that wrote none of it read the attempt times, the request filter, the overload controls, and the caches and buffers of the Raft log and
the vault. It found no wrong answer and no lost write, and one defect.

### The vault's cache of positions had no bound

It kept 3 s of commit times. After the cluster's clocks step back, commit times advance by 1 ns per entry, so nothing left the cache until the clocks caught
up. Each entry cost every copy 40 bytes. The cache now also has a limit of 32,768 positions per shard, and an older position is read from its frame.
The test feeds the cache 200,000 such entries, and failed before the fix.

### Suspicions that were wrong

| Suspicion | Why it does not hold | Evidence |
|---|---|---|
| The filter misses a request row after a change of leader, a restart, a snapshot or a recovery | It belongs to one leader's overlay, and starts with a scan. | Read |
| It misses a row that is in flight during a rebuild, or that a restore writes | The overlay answers first, and every applied mutation passes through the filter. The view is reopened before entries leave the overlay. | Read; the overlay's tests, ten runs with `-race` |
| A clock step or the reuse of a filter for another bucket hides a row | Its range has the bucket in the key. A key outside the range is read, and an expired row only leaves a false positive. | Read |
| A write that committed is reported as rejected | The leader's refusal is `UNAVAILABLE`. `ATTEMPT_EXPIRED` is not a recorded rejection, so after an attempt without an answer the outcome stays unknown. | Read |
| An outage or an idle shard makes arrival times too old | The arrival time is at least the majority's wall time. | Read |
| A gateway that replays its feed after a pause admits a late attempt | Both checks use one arrival time, so their sum is 2 minutes whatever its value. | Read |
| A cancelled waiter of an outbox leaks its space or loses a wake-up | It returns a reservation and admits the next waiter under the mutex. | New test, which deadlocks without that |
| Waiting for a reservation exceeds the rate limit, or never ends | An allowance grows only after the leader's charge. The reservation has the leader timeout, and always closes its channel. | Read |
| The list of proposals is stale after a truncation or a snapshot | It has only applied proposals, and a snapshot resets it. A compacted one fails the following read, as it did after a concurrent truncation. | Read |
| A cached position survives a fork, a backfill or an expiry | It is used only if the extent with that sequence ends at the cache's last hash. | Read |
| The feed's entries alias a pooled buffer | `bytes.Join` copies, also for a single part. | Read |
| Paced compactions stall ingest or shutdown | The rate doubles every two sublevels, and closing lifts it. | Read |

### Limits that remain

- The backlog limit cannot tell a queue from a long constant latency. In a simulation with unlimited capacity and 1,000 single writes/s offered, it admitted all
  at a latency of 150 or 300 ms, 644/s at 450 ms, and 363/s at 1 s. The others were refused as overloaded. Revocations and batches are exempt.
- A gateway has one arrival time for all shards. If only some shards commit during a forward step of the clocks that is then undone, attempts to the others
  have no bound on their age until the clocks catch up. Every shard commits once a second, so this needs a shorter step or a shard without a leader.
  [Fixed since](delayed-writes.md#one-arrival-time-per-shard).

### Changed tests

| Test | Finding |
|---|---|
| `TestRetentionOverTwentyDaysAndClockJumps` | Stricter; see [the fault findings](fault-findings.md). |
| `TestStandingQueueOfAShardIsLimitedToItsThroughput` | As strict. It still requires an exact count, and gets 300 instead of 100 if an interval may end without an answer. |
| `TestEachCheckCompletesOnceUnderFaults` | The same assertions, but the option that forced two streams per gateway is gone. It now has several only when one saturates. |
| The backlog limiter's, the throttle's, the index's, the pacer's and the guard's tests | Moved, as strict, or stricter. |
