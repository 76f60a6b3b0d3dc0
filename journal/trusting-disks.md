# Trusting a disk

## Problem

`cluster trust-disk` dropped a replica's vote floor and let Raft continue. On an older disk the group then wrote other entries under
sequences that gateways, the vault and the absent voter already had. Gateways answered valid after a later revocation. The returning voter
was ahead of its leader, acknowledged entries that it did not have, and looked healthy. The command was also per store, and gave the operator no evidence.

## Options

| Option | Verdict |
|---|---|
| Keep the command, and let each follower compare hashes | Needed, but a follower that is compared late has answered wrongly by then, and one term can still get two leaders. |
| Jump only the Raft term, and keep the log | The absent voter could catch up without a snapshot. But gateways, the vault and replicas of the first release know no such boundary. |
| A forced recovery whose voters include the absent store | Every new replica waits for all voters' reports, which is the wait that the command is to end. |
| **A forced recovery with the reachable stores as its voters** | Chosen. It adds no second way to abandon a history. |

The absent store stays in the placement, and rejoins as a learner. Until then both voters are needed. That gives up nothing against
three voters: the absent store has no state of the epoch, and could not verify a new replica with one of the others down. In return, a second
reboot during the outage needs no operator.

## No snapshot for the second voter

In a forced recovery the other voters received a snapshot. At the default 64 MiB/s, 400 GB would take over 100 minutes (computed, not
measured), in which a shard with two voters commits nothing. So the seed keeps up to 8 MiB of its old log. A voter sends its last position, and
the seed follows the hash chain from there. If that ends at the seed's own last hash, the voter applies the same writes in one batch. Otherwise it
falls back to the snapshot. The seed keeps this in memory only.

On an idle local cluster with 12 shards and one account, the command returned after 5.3, 5.6 and 5.3 s (load average 88 on 32 cores).
About 5 s of that is the fixed wait for old leases. Larger data was not measured.

## Evidence

A quarantine of every shard would turn each reboot during a zone outage into an outage of all older tokens. None at all would waste what is
known. So a shard is quarantined if its newest log lacks a position that a gateway has received or a vault copy has acknowledged, or if a
store has an unmet floor or a mark that contradicted its disk. Refusing the command in that case was rejected, because revocations would stay
unavailable. The seed compares logs again after the voters have stopped, since the absent store may have returned after the plan.

The vault's acknowledgements have no hash, so they miss a deposed leader's tail of the same length. An earlier quarantine is never lifted.

The first version skipped a group that had a leader, as a forced recovery does. On a loaded machine a leader outlasted its quorum until the command
ran, and its shards stayed down: 6 of 16 runs of `TestRebootDuringOutageWaitsForOperator` failed. Only the quorum decides now.

## Joint configurations

A restart can take the state machine back to an earlier configuration, so the replica record keeps the newest applied one. It had only the union of a joint
configuration's two sets, and the command then counted by the earlier voters. The record now keeps both sets.

The test for that showed a second fault. The reachable stores were trusted unless the absent ones were a joint quorum. But a majority of one set suffices to commit
before the leader applies the joint configuration, or after it has left it. Such a group now needs a forced recovery.

A leader can also have applied a change that the newest reachable log only stores. With voters 1, 2, 3 becoming 1, 2, 4, stores 2 and 3 then look like a majority, while 1 and 4
have committed alone. An inspection now folds the log's unapplied changes into voter sets, and the trusted stores must meet a majority of each. That suffices: the first committed entry
that the newest log lacks was committed under a configuration from before it, which is in that log. An unreadable log trusts nothing. The same sets end a second fault: if only a
logged new voter was down, verification waited for it, and the command found nothing to do.

## A store that returns during the command

The simulation's fault `trust-during-move` stops the stores while replicas move, and trusts those that return. No disk is older, so it allows a quarantine but no loss. It was written
for the unapplied change, and does not reach it: without that rule, 1,522 seeds of three versions of the fault passed, because a store applies a change within milliseconds of learning of its commit. Unit tests cover that rule.

It found another loss, in 1 of 717 seeds. An absent voter returned after the plan, and committed with a store that had not yet learned of the epoch. The seed saw the newer log and
quarantined the shard, but continued from its own, so the acceptance lost writes that a reachable store had.

| Option | Verdict |
|---|---|
| Retire the replicas first, and plan afterwards | A second phase for the operator's call, which a crash would leave with stopped groups. Not built. |
| The seed copies the missing entries | A new call, and a snapshot if they are truncated. Not built. |
| **The seed starts a further epoch with the newest log as its seed** | Chosen. It is a repeated recovery, and retired logs cannot grow. |

The first version did that only for a shard without contradicting evidence, and asked only the earlier voters. Once the fault cut off the node that installs the epoch, it failed in 2 of 48 seeds: one shard had
been contradicted by a gateway, and one group had changed its voters meanwhile. Now any seed whose voters do not meet every earlier majority asks all stores. That includes a forced recovery without the vault, and
costs it up to a second if a lost machine does not refuse connections.

## Divergence

A replica now compares each append and heartbeat with what it has applied, and stops at a difference. Reloading by itself was rejected:
it holds the only copy of acknowledged writes, and the cluster would look healthy a minute later.

Two leaders of one term leave equal indexes and terms, so only the hash chain shows that case. The first idea, to stop at any broken link, would let one
faulty leader stop all three replicas on every replay. A replica therefore refuses reads while the latest proposal did not follow its history, and
stops if that happens in a later term than its last accepted proposal.

## The clock

An epoch took its number and its first commit time from one node's clock. Both now come from the majority's.

## Not done

- A store outside the epoch's voters copies every shard again when it returns, even if its history is a prefix of the epoch's.
- Entries that the vault had not pulled when the epoch began are in its next image, but their seconds cannot be restored.

Two of 3,043 further seeds failed. In the one that was read, the seed asked those stores just after a partition had healed, before it had reconnected. The seed now waits up to 3 s for the absent stores of its placement.
If the only stores with the newer log stay unreachable, the shard is quarantined, as in a forced recovery.
After that, 2,500 seeds of this fault and 1,714 of the default mix passed. Without the replacement of the seed, 10 of 100 fail.

## Later changes

The choices under "Evidence" and the 3 s wait were reversed: see [the quarantine](bug-trusted-disk-without-quarantine.md), [the seed's wait](bug-seed-gave-up-on-absent-voters.md)
and [the vault's backlog](bug-epoch-discarded-vault-backlog.md).
