# More than one voter per zone

## Problem

Each shard had three voters. A zone outage lasts hours, and during it any further failure stopped the shards of that machine. In an earlier model-run review, a zone and one machine at once
failed 48% of the checks by certificate and 76% of those by admin token, whose caller needs a second shard.

## Options

The numbers are from that review's prototype, one run each at up to 1,000 checks and 250 writes a second. They were not repeated for the rejected designs.

| Option | A zone and a machine | Verdict |
|---|---|---|
| Five voters, 2+2+1 | No spare voter after the loss of a larger zone | No gain over three for that fault. |
| Six voters, and probes of three as in Aurora | 12 of 180,075 checks failed in 200 s, and every write. After the survivors' processes restarted, all checks failed. After a 60 s isolation, 100%. | Rejected. No revocation is possible meanwhile, and only a leader repairs a lagging gateway. After `trust-disk` on one side of an even partition, the other side still answered `valid` for a revoked account. |
| Six voters that become four | Survives if the machine fails later | Rejected. Zone c is demoted, zone a fails, and c returns: two whole zones hold 2 of 4 votes, where three voters would serve. |
| **Six voters that become five** | No failure if the machine fails later | Chosen for `voters_per_zone` 2. Five need the same three live machines as four, and any two zones have them. |
| **Nine voters** | No failure, also at once | Chosen for 3. It needs nine stores and three times the disk space. |

The prototype's CPU per write rose from 3.6 to 4.1 ms with six voters at 1,000 writes a second, and from 14.5 to 19.6 ms at 100. So the default is 2 where the stores exist, and never 3.
[Verifying a disk by a majority](verification-by-majority.md) has the safety rules.

## One function for every voter set

Placement, promotion, demotion, recovery and the veto of a Raft change each had their own idea of "distinct zones". All now call `selectVoters` with candidates in their order of preference.
It takes at most `voters_per_zone` from each of the first three zones, and then trims a zone that the other two would not outvote. The shapes that remain are 1+1+1, 2+2+1, 2+2+2, 3+2+2, 3+3+1, 3+3+2 and 3+3+3.

- **A group stays in three zones even if there are four.** 2+2+1+1 survives any one zone too, but its two small zones are no majority. So a zone's voters move to a fourth zone in one joint change.
- **Two replaced disks of six leave three voters, not four.** 2+1+1 survives one machine and not its larger zone. 1+1+1 survives one machine or any zone. The fourth store is a learner until a replacement has caught up.
- **The setting does not edit the placement.** Doing so in the same topology version would be simpler to wait for, but would bypass the limits on concurrent moves and disk space. The controller has to
  refill a short zone anyway, and one step, `planResizes`, does both.

## Demotion

The leader demotes any one silent voter of six, not only after a zone's loss: five voters of which all run survive a zone or two more machines, and six of which five run survive one machine.
The timeout is 4 s, which exceeds a process restart and leaves 6 s of the promised 10 for an election and for one change per group.

Three existing rules assumed that a learner is always part of a move:

- A leader starts at most two groups' learners per step. That would have spread the demotion of 24 groups over 6 s, so a demotion does not count.
- Learners were promoted together, so a demoted one would have blocked every drain for the length of an outage. The voters now change as soon as the caught-up stores are as many as the current ones.
- An old replica was deleted only once the voters equaled the placement. It now suffices that no store outside the placement is a member.

## Split votes

The [ranked pre-vote](failover.md) assumed that only the best candidate can collect a majority. Of nine voters, those of lower rank are a majority for each of several. A candidate now ignores
its grants for two ticks after it has heard a better one. These are failovers in 30 simulated runs per cell, after two machines lost power:

| Voters | Needed a second term, before | After | Slowest, before | After |
|---|---|---|---|---|
| 6 | 2 of 29 | 2 of 26 | 239 ms | 214 ms |
| 9 | 10 of 17 | 0 of 12 | 424 ms | 210 ms |

## On real processes

One run on a shared machine started nine stores and a vault with the previous release, upgraded them, and went to 2, 3 and 1 voters per zone, in 5, 7 and 2 s for six small shards. At 2 it lost two machines,
and then a zone, a machine 10 s later, and another after that one's reboot. At 3 it lost a zone and a machine at once, and then another. With the client's default timeouts, none of about 44,000 checks and 11,000 writes
failed or was answered wrongly.
