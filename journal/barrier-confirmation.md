# Confirming leadership for a barrier

## Problem

A check on the barrier path needs proof, obtained after it arrived, that no newer leader exists. The gateway asked the leader and
the leader asked a quorum: two round trips, a median of 5.9 ms and a p99 of 14 ms with zones 2 ms apart. The target is a p99 of 8 ms.

## Options

1. **Per shard.** Raft's ReadIndex: one heartbeat round of each group for each grant request. Messages of different groups still share a batch.
   The commit "Try confirming leadership with one ReadIndex round per shard" has the code.
2. **Per node pair.** One request per peer lists all groups. The peer answers from published terms, without a group's lock.
3. **From a quorum directly.** The gateway collects the terms itself, in parallel with its request to the leader. With three voters it
   needs one besides the leader, and the store in its own process costs no message. That *witness's* term travels in the grant request.
   If the witness is the leader, has no replica or does not complete a quorum, the leader falls back to option 2.

## Measurement

`tessaly bench check --path barrier --no-vault --tokens 100000 --accounts 10000 --warm-up 3s --duration 4s`: 180,000 checks/s and 6,000 writes/s.
The three variants were built from one commit and ran alternately on an otherwise idle 32-vCPU AMD EPYC virtual machine, whose vCPUs
waited 74, 25 and 8 s for the host during the three passes. No answer was wrong and none failed.

| Option | Check p50, ms | p99 | p99.9 | Revocation p50 | CPU per check, µs | Server cores |
|---|---|---|---|---|---|---|
| 1. Per shard | 6.5, 5.8, 5.5 | 14.1, 9.5, 8.0 | 19.2, 13.1, 12.0 | 12.6, 11.1, 10.2 | 52, 58, 56 | 12.4, 13.3, 13.6 |
| 2. Per node pair | 6.0, 5.5, 5.4 | 9.9, 7.5, 6.7 | 13.8, 9.7, 8.3 | 11.6, 10.1, 9.7 | 50, 46, 46 | 11.5, 12.2, 12.0 |
| 3. Witness | 3.4, 3.2, 3.3 | 6.1, 4.7, 6.2 | 8.3, 7.2, 12.0 | 9.1, 8.7, 8.8 | 41, 38, 42 | 11.5, 11.2, 11.5 |

Option 3 was chosen, with option 2 as its fallback. Revocations gain too, probably because without leases their caller's token is checked by a barrier.
Option 1 loses by less than expected with four led shards per store; more shards were not tried. Three earlier passes on a machine that also ran builds
could not tell options 1 and 2 apart.

## Why a witness is enough

The gateway creates the request at `t0` and reads the witness's term afterwards. The leader finds itself leading term `T` later still. If the
witness's term was at most `T`, then a quorum held no later term at some moment after `t0`, and terms only grow. So no later leader had been
elected at `t0`, and the granted sequence covers everything released before then. A lease ends at `t0` plus its duration, and a later leader assumes
one from its election, which is after `t0`. The order matters: a term read before the request is created vouches for nothing.

An unverified replica reports no term, as in a quorum round. A gateway that lied about its witness would weaken only its own answers.
The freshness simulation sends half of its requests with a witness; 1,000 seeds passed, and it still detects all 25 mutants.

## Not built

A gateway without a store still takes two round trips. It could ask the store of its own zone for the terms first, at the cost of one local round trip.
