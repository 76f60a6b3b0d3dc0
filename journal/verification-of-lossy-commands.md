# Verifying varied data, operator commands and upgrades

## Problem

At 67ce6ce `tessaly verify` passed every run, and the release still had three faults that a user meets: a restore of a compressible
document never finished, a revoked token was valid after `trust-disk`, and an expired one was valid on a node that started with a slow clock.
The checkers were right and the input was too narrow. Documents were labels of about ten bytes, below the size at which they are
compressed. No fault left the documented assumptions, so no operator command ran. Clocks were stepped, but never wrong from the start.

## Documents

| Option | Verdict |
|---|---|
| Record the bytes | A history of ten minutes would hold gigabytes. |
| Put a label in each document and record that | Empty and short documents have no room for one, and the rest would go unchecked. |
| Record size and digest, and the index from which the bytes are generated | Chosen. The checkers already compared opaque strings, and did not change. |

Three in four documents are short, one in four follows `internal/devtools/dataset`, and one in 200 has a boundary size. The dataset's own mean of 12 KB would
write about 3 MB/s to each of six disks on one machine (an estimate). Scope lists are interned, because millions of answers repeat them.

## Commands that may lose writes

After `trust-disk` or a forced recovery the history is not linearizable, by design.

| Option | Verdict |
|---|---|
| A separate scenario that checks a few tokens | It would see only the sequence that its author thought of. |
| Let the model drop any suffix of an account's writes | Exact, but a write with an unknown outcome can then apply twice, and a restore can later apply a lost revocation. Not built. |
| Exempt only the accounts with a write in the interval, and keep their revocations | Chosen: about 60 lines, and all other accounts stay under every checker. |

The interval does not rest on the cluster's report alone. The injector first makes the survivor part of a quorum on every shard, or waits
for the vault. A later `missing_since` narrows the interval, so a report that understates the loss fails too. Restores, the ledger and the
admin rounds depend on their own earlier writes, so they are suspended until the recovery ends.

The cost: after the command, an exempt account is checked for revocations only. `TestLifeCycleEqualsModel` covers the rest. It writes one
operation at a time and kills nodes in an order that makes the loss exact, so it compares everything.

## What the old binaries show

| Executable | Arguments | Result |
|---|---|---|
| 67ce6ce | `--faults none --duration 10s --seed 2` | `recovery`: a restore did not finish |
| 67ce6ce | `--faults trust-disk --gateways-per-zone 1 --duration 2s --seed 2` | `revocation`: 1,472 violations |
| ff38280, which is 67ce6ce plus the key for a wrong clock | `--faults wrong-clock-start --duration 20s --seed 1` | `expiry`: 33 violations |

A second run of the `trust-disk` row never reached its fault, because the stuck restore came first. On 80666e7, which adds only the
restore's fix, one run had 289 valid answers for tokens that were revoked after the command, 283 of them from gateways without a store. Three others
stalled before the fault's end; in the one that I examined, the untouched store waited for its peers too. All these binaries also fail `linearizability`, since they ignore required scopes.

## The released data

The archive has the disks of three stores and three vault copies after SIGKILL: two epochs, flushed state, a log tail, a copy that is behind,
and a job that the release could not finish. It takes 2.6 MB. The stores' copies compress against each other; the vault's have different keys
and do not. So random content stops at 33 KiB per document, and the 1 MiB documents are compressible.

To keep it usable for years, it has no certificate (`devcluster.Provision` issues new ones for its cluster ID), its tokens last 50 years, and it has a legal hold. With every
node's clock three years ahead the test passed too. Before the fix for compressible documents it failed, with the job's original error.

## Wrong guesses

- I expected a plan to count a name whose UID changes as one recreation. It also counts a removal.
- I read `insufficient_scope` from `/v1/auth` as the reason for a missing scope. It also stands for a wrong audience.
- A valid answer without `requirement_met` was first recorded as an invalid state, which would have hidden it from the revocation checker.
- The injector first ran `vault epoch open` for as long as a copy showed its alarm, which opened a second epoch. It now runs once per shard.

## Found

A copy that lacked an epoch boundary signed a gap up to the first image that it got, then took a peer's earlier image and listed times
inside that gap as restorable. `vault_completeness` reported it in the first run with a forced recovery without the vault.

With seed 502, two copies refilled from empty disks after several accepted epochs, while the third was complete. One lost its peer, took a
store's image, raised `fork` and stopped; so did the other. Neither asked the third, and at the next recovery both signed a permanent gap over
history that it had. `vault_immutability` reported the alarm. This was open when this entry was written.

The third copy had itself been refilled, and such a copy labels an epoch boundary `entries_missing`. That seems to be the cause. With copy a down: force a recovery
without the vault, open the epoch on b and c, refill b from an empty disk, then refill c. Copy c raises `fork` and stops, although b is complete. With peers that
were never refilled, three similar sequences ended without an alarm.

In a cluster with a new vault and old stores, a restore after a forced recovery waits until the stores are upgraded
(`kind=0x2 is not restorable`). It then finishes.

## Runs

At d9a8f17, on a machine with a load average of 40 to 160: seeds 501 (7 minutes) and 503 (6 minutes, two stores per zone) passed with the
default faults, and 502 (7 minutes) failed as described. The life cycle passed 17 seeds on earlier commits. Without the model's rule for revocations that only the vault has,
both default seeds fail, so they do exercise it.

## A recovery that was never approved

About one forced recovery in twenty stalled in `verify`, with every shard awaiting the vault (seed 273792565, and seed 903 in a longer run). `recovery status` had reached a node that
did not yet have the new topology, and listed no shard, so the simulated operator took the recovery as complete. That is inferred from the logs and from these runs of the first seed:

| Variant | Stalled |
|---|---|
| Unchanged | 1 of 21 |
| `recovery force` also waits for nodes that fail one inspection | 4 of 88 |
| `GetRecovery` refuses while a peer has a later topology | 0 of 84 |

`GetRecovery` now waits for that topology instead of refusing, because a refusal would end `recovery status --wait` during ordinary rebalancing. It costs up to a second while a node is silent.
With the wait, 107 of 108 runs passed. The other one reported no stalled recovery, and its output was not kept, so its cause is unknown.

## A false violation in a quarantine

One of 108 runs of `verify --duration 5s --seed 273792565 --recovery-timeout 15s` had failed, and its log was lost. In a loop of three such runs on 8 cores, the
first failure, after 39 passes, was kept. Its history showed this order, within one forced recovery:

1. An issue went to the gateway that had just been killed, and got no answer.
2. Another client revoked that ID. The revocation was acknowledged, by the two stores that were destroyed a second later, with the vault down.
3. The first client repeated the issue after the recovery. It committed, and the token was valid during the quarantine.

`revocation` required that no token with a revocation in the lost interval is valid during the quarantine. But the documentation answers for a token that is issued after
the recovery as usual, and no reachable machine knew of the revocation. So the checker was wrong, and the guarantees omitted the case. Now a token whose issue
may have committed after the command is held to the revocations outside the interval only. One whose repeated issue returns an older commit time is still held to all. The saved
history passes, with 2 of its 7,265 observations removed. The lost log may have had this cause or another.

## An operator who interrupted every approval

A run of 30 minutes stopped injecting faults after 17, at its 15th recovery. `verify` killed each command after 10 s. By then, on a machine with a load average of 55, `recovery approve` needed
longer than that to copy a shard, so it began again until the 2 minutes were over. The quarantine then stayed, and the final read waited for its own limit of 32 minutes.
Commands now have the whole `--recovery-timeout`, and a run that has already failed waits only that long for each final step.
