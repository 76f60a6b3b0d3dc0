# Hosting many Raft groups

## Problem

A revocation should cost one round trip and one fsync in Raft, and heartbeats and leadership confirmation must not
wait for a disk. The alternatives below were weighed by reasoning; only the chosen design was built and measured.

## No event loop

A goroutine or worker pool per group adds a hand-off to each of proposal, append, response and fsync completion, and
makes a proposal's refusal asynchronous, although the store must know it before it evaluates the next request. Instead
the goroutine with the input locks the group and steps Raft. `Propose` returns the index or a definite error.

That works only if nothing under the lock blocks, and `raft.Storage.Entries` reads the disk for a lagging follower or
after a restart. Returning no entries and prefetching does not work: Raft's scan for unapplied configuration changes
panics on an empty result. So the storage returns placeholders with the true index, term, type and size, backed by one
untouched array, and the sender and applier load the data. Raft's flow control still counts real bytes. The cost is
that one group's catch-up reads delay other groups' appends to the same peer.

A change of the commit index alone is not written. A follower therefore answers the leader's commit notification without
waiting for another group's fsync, and startup raises the commit index to the applied index.

[The cost of replication](replication-cost.md) later removed the goroutines that sent and applied for each link and group.

## Confirmation per node pair

ReadIndex sends one heartbeat per group and follower for each round. One request per peer covers all groups instead.
`BenchmarkHost` (three stores in one process, no TLS or network, a busy machine, one run): a round over 32 groups takes 43
µs and 62 µs of CPU over all three stores. Idle, the three use 58 ms of CPU per second together, or 2% of a core each. The
machine was a 32-core AMD EPYC virtual machine at a load average of about 30. [The alternatives](barrier-confirmation.md) were built later.

## Slow disks

Handing over at a fixed latency threshold leaves a group without a leader when all its disks are slow, so the test is
relative to the other voters, and the fastest can always lead. Three more cases needed rules:

- The slow store may have the only log that can win. It campaigns after six election timeouts without a leader.
- If a quorum needs a disk slower than the election timeout, each vote would arrive after its election ended. Replicas
  without a leader slow their ticks by the quorum's latency, and a leader does not hand over in that state.
- An idle log would keep its last bad latency forever, so a slow store syncs an empty frame every election timeout.

Detection is not free. With 100 ms added to one store's fsync one second into a four-second run at 200 writes per
second, revocation p99 was 205 ms (one run). By the constants, four slow fsyncs and the 400 ms delay take about 0.8 s,
during which the leader applies only what it has synced. Applying entries that two followers have committed would hide
that interval, but etcd raft does not offer it with asynchronous storage writes, and the state could then be ahead of
the log. The leader now [publishes such entries without applying them](fault-findings.md#a-slow-disk-delayed-writes-until-the-handover).
