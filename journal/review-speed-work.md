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
