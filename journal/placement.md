# Membership and placement

## Bootstrap

The first topology cannot come from the metadata group, which it defines. Two concurrent bootstraps, or empty nodes
beside a cluster that is down, must not form two clusters.

- A static member list in every file, as in etcd, names nodes but not disks, so an empty disk would vote under an old name.
- A two-phase protocol among all nodes needs durable promises and a way to abort them.
- Chosen: all nodes must be reachable and list the same members, and the first store by name keeps the first plan that
  reaches it. The plan holds store IDs, so a store creates replicas only if its present data directory is in the plan.

The plan also names each group's first leader, which starts an election before the randomized timeouts do. Three
processes formed 12 shards in 0.36 s with four leaders each, and were healthy 0.30 s later (one run).

## The metadata group

An entry is a whole topology, and the first entry of a version wins. That is the rule by which nodes already adopt
topologies from probes, so the persisted cache is the state machine. Commands in the log would be smaller, but would make
validation part of the replicated state machine, and it depends on probe results, which are not deterministic.

## Moving replicas

A coordinator that drives each move step by step needs persistent job state and recovery. Instead the topology holds only
the goal, and each group's leader derives the next step from its Raft configuration. Any crash resumes by itself.

Deleting the old replica is the dangerous step. "The leader says that this store is not a member" is not enough, because
a deposed leader can hold a configuration from before the store was added. The leader must also have applied at least
the replica's whole log.

Snapshots are paced by a token bucket at the sender and another at the receiver, 64 MiB/s each by default. One bucket
is not enough: a new store receives from several leaders, and a draining one's peers send to several stores. The default
is a third of a 200 MB/s link; it was not tuned.

## No demotion while a zone is down

With zone C down, a shard could demote C's voter to a learner, leaving voters {A, B}, and promote it on return. That
configuration is allowed: one of two is no majority. Going further, to a second voter in A or B, is not. This was
weighed on paper and not built.

| Next event while C is down | Voters {A, B, C} | Voters {A, B} |
|---|---|---|
| A's process restarts | resumes from the high-water mark | the same |
| A's machine reboots | waits for C, or for `cluster trust-disk` | resumes once B has replied |
| A fails, then C returns | B and C elect a leader unaided | no quorum until A returns, although two of three zones are up |
| A's disk is lost, then C returns | B and C replace A unaided | forced recovery, with every token blocked until an operator accepts it |

Demotion improves the second row and worsens the last two. The wait in the second row is reported by name, and ends with
one command that is safe whenever the operator knows that the disk was not restored. The last row cannot be repaired
that cheaply, and the third breaks the rule that any two zones suffice, which operators rely on when an outage moves
from one zone to the next. Demotion would also add two configuration changes per shard to every zone outage. So voters
stay. The choice should be revisited if machines reboot unattended during long zone outages.

## Leaders

A preferred leader computed from the topology was rejected on paper: two stores that disagree about a third one's health
pass a shard back and forth. A store instead gives up one leader per step to a follower that leads at least two fewer,
which ends by itself and moves nothing in an even cluster.

The first version also gave up all leaders when the state database lagged. That was a wrong guess: a running leader
evaluates against its in-flight entries, so that lag delays no write, and a write burst would have caused needless
transfers. Now such a store only refuses new leaderships, and gives up its own when it stops taking committed entries.

## Measurements

Real processes on one machine, no injected delay, 100,000 tokens, and
`bench check --rate 10000 --write-rate 500 --document-bytes 2000 --failover`. Other processes kept the load average between
16 and 70 on 32 cores, so the latencies mean little. One run each.

| Scenario | Wrong | Failed checks | Failed writes | Slowest check / write |
|---|---|---|---|---|
| Rolling restart of three nodes (each stop 0.9 to 1.3 s, healthy 1.0 to 1.6 s after the start), 25 s | 0 | 0 | 0 | 77 ms / 175 ms |
| Add two stores, drain (3.1 s) and remove one, then SIGKILL another, 60 s | 0 | 0 | 0 | 786 ms / 1,303 ms |
| A store rejoins with an empty disk, then a node is paused for 4 s, 20 s | 0 | 0 | 257 | 995 ms / timeout |

The 257 writes ran into the 2 s timeout. Their number matches the paused gateway's share of two seconds of writes, and
the client then waited 2 s for a write's first attempt. [fault-findings.md](fault-findings.md) has the fix.

An idle node with 12 shards used 0.27 to 0.28 cores there. A profile showed mostly system calls and scheduling, with no
single source.

## When a zone can be stopped

`cluster status --wait` returned while a restarted store still needed a snapshot, because that store knew a leader and so had no problem. A
follower cannot see its lag: a heartbeat's commit index ends at its own log. The status therefore compares each voter with its leader, and
tolerates 1,024 entries, since the nodes answer at different instants. `--wait` is exact instead: each voter must have applied what was committed at
the previous poll. Both use only fields that the first release reports, so they work during an upgrade.
