# When a voter that answers counts as failed

## Problem

Six voters survive a zone and a further store only because one failed voter becomes a learner. "Failed" meant silent. A store with a stalled disk or links of 500 ms answers every heartbeat, so it [stayed a voter](bug-stalled-voter.md).
The new rule must catch those, must not demote a store that only shares busy cores, and must not alternate.

## Options

Only the chosen design was built. The others were ruled out by reading.

| Signal | Verdict |
|---|---|
| The probes' `disk_stalled` | It misses links, and holds for every store when all disks are busy. |
| The match index trails the commit index by 4 s | It is needed for a snapshot or a broken append stream. Alone it misses links of 500 ms, which trail by 1 s. It also misses the metadata group, which has no writes, and restarts with each leader. |
| The probation of `core/probation` | It starts at 20 ms, which suits leaders, and which a busy core reaches. |
| A per-store slow time from the health reports, together with the log's lag | Chosen. |

## The slow time

A peer is slow in a round if its fsync takes over two election timeouts or its round trip over one, and that is four times the latency of the fastest half of the voters. A silent voter has an infinite latency there.
So a store that a majority needs is never slow, and a starved judge, to which all peers look alike, blames none.

The time grows to 5 s, and shrinks twice as fast. A store is demoted at 4 s and promoted at 1 s. A continuous interval would have been reset by each short pause between two stalls, and a fixed penalty after every slow round would have let
single spikes on busy cores delay promotions without end.

Learners received no health reports, so their round trip was unknown, and a demoted store would have been promoted at once. They now get reports too.

A wrong demotion costs little: five voters survive any two stores and any zone. They only lose the power loss with a dead machine.

## The log's lag

The leader notes the commit index, and measures how long the follower takes to reach it. That age alone is a sawtooth, which would promote a follower with a steady lag of 6 s at the start of each tooth. So the lag is at least the previous tooth's length.

## A slow learner and a vacancy

Refusing every slow learner would leave a group with two voters although a third, with slow links, has the data. So such a learner may fill a vacancy if the majority keeps its size, as from two voters to three.
