# Checks without a leader, and one round trip per write

## Problem

Only a leader could prove freshness, so a lease had to outlast an election: 750 ms plus a margin of 250 ms. Every write waited that long for a
dead gateway. Shortening the three constants alone had been measured before: the longest write fell to 250 ms, but a zone loss then made checks wait for the
election (p99.9 of 86 to 322 ms). Separately, a write took two round trips between zones: one to commit, and one to the gateways.

## The barrier

**Option 1: each voter reports only the end of its log**, and the check waits until the stream has reached the highest. That is the published quorum read. It
waits for the election whenever the dead leader left any uncommitted entry, which under load is always. Rejected on paper.

**Option 2: the gateway collects the terms itself**, and accepts an unconfirmed grant if no voter has a later term. That gives gateways without a store one
round trip, but still needs the leader. Rejected on paper.

**Option 3, chosen: voters report the changes above the gateway's position.** They send the mutations, not only keys: the gateway's keys are
seeded hashes, the stream's encoding and decoder could be reused, and the gateway can then see that a change leaves a response the same.

Quorum leases were not built. They would keep checks local through an election, but do nothing for callers without a send time, and the measurements below
leave about 1% of a ten-second window on the barrier path.

Details that changed on the way:

- The first design reported everything above the released position. While a dead lease holder stalls releases, that is 1,500 entries for every probe, several million decodes
  per second for callers without a send time. A voter whose log ends in the gateway's term now omits what the gateway has received, and most replies are empty.
- A voter that lacks the gateway's position refuses. Counting it would be right within one history, but after an operator has trusted an older disk a shorter, different
  log would report "nothing changed".
- The configuration comes with the replies, not with the stream. A voter's tail restarts at each change of the configuration, so a voter that has the position has
  that position's configuration. No stream message was needed.
- Sending a grant request with every probe would be simpler. It is sent only after a refusal or a late reply, because a local leader's confirmation costs four more messages.

## Changes with the proposal

The earlier prototype could not retract an entry. The plan was to keep a deposed leader's entries pending until committed history excludes them. It is much simpler
to drop them, *together with the lease*, at each subscription, and to subscribe from the released position. That costs the shard's checks one round trip per change of
leader, and the gateway needs no notion of "committed" at all.

That opened one hole, found on paper: after a reconnection within a term, the leader still counts the gateway's earlier acknowledgements, and may release entries that the gateway has just
dropped. A new lease therefore counts only from the highest sequence acknowledged in that term.

Resetting the floors of waiting checks at a subscription looked necessary as well. Its mutant survived 1,000 seeds, and the reason is that a floor only has to cover released
entries, which every later log has. The reset was removed.

## Probation

Backoff was kept per shard, holder and term, so a restart or an election reset it, and a flapping gateway stalled writes for 13 to 28 of 40 s. Acknowledgements reach only leaders,
so each store now pings every gateway and judges it by node name. Time without a stream does not count toward the probation. Comparing one round's delays, instead of using a timeout,
keeps a paused store from blaming its gateways.

## Measurements

32 virtual CPUs, 600,000 tokens, the standard rates and the vault, three alternating runs each, in milliseconds. Every node is gateway and store, and clients fail over. The three
changes were measured together. Their effects are separate: only the proposal's timing acts without a fault, and only the lease and the barrier act on the longest write. No answer was wrong and no request failed.

| | Before | After |
|---|---|---|
| No fault (the first 5 s of nine runs): revocation p50 | 9.2 to 10.4 | 6.8 to 8.3 |
| Revocation p99 | 12.7 to 30.3 | 10.1 to 16.6 |
| Check p99 | 1.0 to 6.5, median 1.3 | 1.3 to 5.2, median 2.0 |
| A node or zone killed (six runs): longest write | 1,245 to 1,376 | 502, 516, 557, 565, 606, 819 |
| Check p99 | 16.9 to 19.2 | 3.1, 3.1, 3.4, 4.0, 4.5, 15.6 |
| Check p99.9 | 24 to 42 | 21, 22, 24, 28, 38, 276 |
| One node delayed by 60 ms: the other zones' revocation p99 | 193 to 228 | 129 to 178 |
| Servers' cores | 6.0 to 6.5 | 6.1 to 6.6 |

The host was busier during the later commit's runs (19 to 68 s of CPU wait against 4 to 100 s). A key is now pending during the log write too, so some of the higher check p99 is real.
Probation alone does little for a delayed node, because its store kept its leaders.

## A collapse on separate machines

Three nodes of 8 vCPUs on separate machines, 600,000 tokens, the standard rates with failover, and one zone cut off or without power. `67ce6ce` failed no check there, apart from one run with a late generator.
With the barrier and short leases, the two surviving gateways often lost every lease for the rest of the run. A quiet single machine had never shown it in these faults.

A profile had half a core in probe replies, on the one goroutine that also reads updates and grants. A reply lists every change that the gateway has not received, so it grows with the gateway's lag, and decoding it
adds to the lag. Once grants are later than the 140 ms of a lease, all checks take the barrier path, which sends 2,000 rounds of probes per second however many are unanswered. Every reply also costs a pass over the waiters.

| Variant | Runs with failed checks | Longest write, ms |
|---|---|---|
| Unbounded, a goroutine per waiting check (`df2ea91`) | 6 of 6 | 3,000 to 5,000 |
| Unbounded, waiters without goroutines (`27c2d81`) | 5 of 10, with 12,000 to 183,000 per zone | 1,000 to 5,900 in those; 270 to 570 in the others |
| Leases of 750 + 250 ms | 0 of 1 | 1,270 to 2,090 |
| Six unanswered probes, then one per tick | 1 of 1 | 4,000 to 5,000 |
| **Eight unanswered probes or a late one, then one per 100 ms; eight unanswered grant requests, then one per tick** | 0 of 8 | 250 to 700 |

The variants did not alternate, and the last one's three changes were not measured separately. The first guesses were the client's hedges and the network's bandwidth. The lease count in the gateways' metrics
pointed at the cause, and one clean run had wrongly suggested that the collapse was gone.

The window has a cost: the surviving zones' check p99 was 9 to 15 ms in four runs, and 115 to 215 ms in four. Runs without a collapse had 11 to 56 ms before. The window's timer was suspected, but
[the cause was another](probe-stream.md), and the window is gone.

## The simulations

The abstract simulation gained voters with diverging logs. Two old mutants then survived, both about the roster: writes that a stall left pending blocked every check of its five rows,
the stale ones too. The simulated leader now proposes no write during such a stall.

The refusals of rule 14 overlap, and most need a state that a short run rarely reaches, so the simulation of whole nodes misses the removal of most single ones.

| Removed refusal | Seeds with a stale answer | Covered by |
|---|---|---|
| The base is missing | 1 of 93; 41 of 60 with a committed tail of one entry | That second mutant |
| Unapplied entries are not in memory | 24 of 60 with none kept in memory | That mutant |
| Unverified | 0 of 100; 0 of over 100 together with the missing base | `TestVoterThatNeedsASnapshotVouchesForItsLogOnlyAtItsRequiredPosition` |
| Below the vote floor | 0 of 100, with the tail copy removed too | The same test |
| Another hash; another epoch | Not tried: an epoch starts at other sequences, and retires the earlier replicas | `TestProbeReportsTheLogAboveItsBase`, `TestProbeIsRefusedInAnEndedEpoch` |
| A change of the configuration, unapplied or applied | Not measured | `TestUnappliedLogIsRefusedWithAChangeOfTheConfiguration`, `TestProbeIsRefusedForABaseBeforeAChangeOfTheConfiguration` |
| Replies of two configurations; one set of a joint one | Not measured | `TestProbeNeedsAMajorityOfOneConfiguration` |

Each of those tests was seen to fail without its refusal. The two small buffers alone gave no violation in 40 seeds.

A second reading of rules 12 to 16 found no stale answer, and one dependence that no rule states. A subscription names no term, so a store that has lost and regained the
leadership serves it in the later term. That is safe only because the gateway has then received nothing in the earlier term: it subscribes twice to one term on one stream only
after a reload, and each cause of a reload also ends the earlier subscription or its leader. A new cause must keep that, or subscriptions must name their term. Incremental probe replies [did break it](probe-stream.md#changes).
