# A spare follower

## Problem

At 6,000 writes/s a store wrote about 770 log frames per second: one for each round of each other leader. A frame's `pwrite` took 82 µs of CPU, and
waking the log's goroutine and sending from it about as much again. But a commit needs only one of the two followers.

[An earlier attempt](replication-cost.md#what-did-not-help) delayed the leader's messages to one follower, and gained nothing. That follower's gateway needs a frame
per round anyway, so the message was free. The log frame is not.

## Design

Both followers get the append at once. The one that follows the leader in the cyclic order of store IDs starts a frame. The other is the *spare*: its write waits for
a frame that it starts for another leader, as a leader's own write already does, and its acknowledgement waits for any frame to the leader. Among three stores each is needed by one
leader, so it writes one frame per round instead of two.

| Choice | Reason |
|---|---|
| The follower decides, from the configuration | No message changes. A store of the first release never waits, so a mixed cluster only saves less. |
| Only within 4 ms of a frame as a needed follower | Otherwise there is probably none to share. This also ends the waiting when the needed follower dies, in a cluster of three. |
| Only if the needed followers' health reports are recent, and show no slower disk, slow link or lag | In a larger cluster the spare has other frames, and would add up to a round to each commit. |
| A timer of 3 ms | It bounds the cost of a wrong guess. A leader's own write has the follower's acknowledgement for that. |
| A gateway delays its acknowledgement only while its store owes that leader one | It used to wait up to 0.7 ms for any store in its process, even one without a replica of the shard. Beside a spare, that would have delayed every release. |

Nothing is acknowledged before it is durable, so only times change. The cost is that a commit no longer takes the faster of two fsyncs.

## Results

The commands and machines are in [the wake-ups of a write](write-wake-ups.md#results). On the 8-core machines, a prototype lowered CPU per write from 645 to 598 µs in the mean of
six pairs. The finished code gave 601 against 613 µs in six more, which is within their noise. Switched every second within one run, it saved 17 µs there, and 29 µs on the 32-core machine.
