# Verifying a disk by a majority

## Problem

A rebooted voter cannot tell its disk from an older copy, so it asked every other voter before it took part ([disk verification](disk-verification.md)). One dead machine therefore kept
every rebooted one out. Three scripts on real processes showed it: a crash during a zone outage, a power loss after which one machine stays dead, and a zone's power loss beside a lost
disk. In each, an intact majority ran and no check was answered for 30 s.

With three voters no safe rule exists, because the rebooted voter and the dead one may have committed alone. [More voters](voters-per-zone.md) help only if the rule stops asking everyone.

## Method

An earlier model-run review built a prototype and an explicit-state model of one group with one term: 44 cases, of which 24 were exhaustively safe and 20 showed the expected violation.
That model was not run again. Results marked "model" are its own. The rules were then put into the [simulation](simulation.md), which has terms, zones and the production code.

Below, six voters are a1, a2, b1, b2, c1 and c2, in zones a, b and c.

## Options

| Option | Result |
|---|---|
| Ask every other voter | Safe. One silent voter blocks verification at 3, 5 and 9 voters alike. |
| Ask enough to intersect every quorum, 3 of the 5 others, and probe only 3 of 6 as Aurora reads do | Unsafe (model). a1 is cut off with zone c. A copy of a1 is verified by a2, b1 and b2, and commits a revocation with them. The old a1, c1 and c2 are a probe quorum in which nobody knows of the copy. |
| The same, with probes of 4 | Safe for one older disk, but not for two (model). a1, a2, b1 and b2 commit. Zone a returns from snapshots, and its stores are verified by each other, c1 and c2. With three voters a zone was one disk, so this would be a regression. |
| A majority without the voter itself, 4 of the 5 others | Unsafe alone (model). The leader keeps a1's acknowledgement, does not hear of its reboot, and commits with it later. |
| That, and superseded responses are discarded | Safe at six, for two older disks too (model). At five and nine, a restored zone still verifies itself. |
| **That, and the zone's unverified voters count as silent** | Chosen. |

## The rules

1. Commits, elections and probes need a majority.
2. A rebooted voter needs two rounds of reports from a majority without itself, in each voter set from the newest applied configuration through every pending one. A threshold on the old set
   alone loses commits of the next one (model), so reports now carry the separate sets. A report of the previous release has only their union, and then everyone must reply.
3. Before a replica steps a message, it discards the responses of superseded incarnations. etcd raft cannot forget a vote or a match index, so the replica starts a new term. That happens only to
   a candidate, or to a leader whose match index for that store is above the commit index, so an ordinary reboot costs no election.
4. A restarted process resumes on ⌊(n−1)/2⌋ replies, which intersect every majority that can have verified a later incarnation.
5. Unless everyone has replied, the voter, the silent voters and the unverified repliers of its zone are no majority together.

`Replies` in `internal/raft/multiraft/disk_quorum.go` has rules 2, 4 and 5. Verification, `trust-disk` and the status all call it.

## What the implementation added

- **A witness must not be part of a larger quorum.** A gateway's own store can stand in for one confirmation, and passes on only what it knows of the leader's incarnation. With five voters it can be
  the only member of the quorum that knows of a third store's new incarnation. It now counts only if it and the leader are the whole quorum. Neither the review nor its model had confirmations; this came from reading the code.
- **Sets of three still need everyone**, also for a store outside them. Rule 2 would let the outgoing voter of a move skip one incoming voter, beside stores of the previous release, which lack rule 3.
- **A verification starts again if the only source of its tail fails**, provided that the other voters suffice. Otherwise the machine with the longest log could report, die, and keep five intact voters waiting.
- **`trust-disk` needs a majority of more than two voters.** Three of six intersect every quorum, so the old condition accepted them. Operators on both sides of an even partition could then each start an epoch.

## Simulation

Each removed rule has a sequence built to expose it, since a forgotten promise needs a restart while a leader without a majority keeps its term. Those sequences use an election timeout of 2 s.

| Rule removed | Sequence | Seeds until detected | Checker |
|---|---|---|---|
| 1: a probe needs two of five | `duplicate-process` | 5 | revocation |
| 2: the voter counts itself | `two-older-disks` | 1 | linearizability |
| 3: acknowledgements | `forgotten-acknowledgement` | 2 | recovery |
| 3: votes | `forgotten-vote` | 1 | recovery |
| 5 | `restored-zone` | 1 | linearizability |
| No demotion; demotion to four | `zone-and-machine`; `alternating-zones` | 1; 1 | availability |

Rule 5 at nine voters had been only reasoning; its mutant failed there at the sixth seed. At five it first survived 12 seeds, because the sequence often restored the zone that had one voter left.
No sequence can expose rule 4, which the model found redundant beside rule 2. Its mutant must fail a unit test instead, as must those of the two rules for confirmations, the second round, and the
pending and outgoing voter sets. The last of these survived all of the package's tests at first, because no case had a majority of the incoming set alone.

With all rules, 1,165 new seeds gave no wrong answer: 401 with six voters, 300 with nine, and 464 with the default mix. That is short of the planned 10,000, because a seed with nine voters takes about 8 s of CPU.
Four did not pass, all for the harness. One cut a zone off while an erased disk was still a voter, which the zone's other voter had hidden from the precondition. Three seeds with nine voters ended after about 45 s of
virtual time, two of them confirmed at the simulator's memory limit, so those runs are now shorter.

## What is lost

Asking everyone tolerated any number of older disks as long as one copy of each write remained. Six voters now tolerate two older disks, and five or nine voters those of one zone.
A machine that crashes together with a zone of six voters, before the demotion, still waits for a fifth voter.

Five voters do not survive a power loss with a dead machine, and `tessaly verify` found that by accident: it cut the power just after a removed store had been added again, before the refill. c1 stayed dead,
and b1 and b2 waited, because those three may have committed alone and zone b may have been restored. The wait is rule 5 at work. The wrong assumption was that a healthy cluster has all its voters, so
`tessaly verify` and `cluster status --wait` now wait for them.
