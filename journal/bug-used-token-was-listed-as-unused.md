# A used token was listed as unused

**Found by** a model-run review, and two model-run tests on real processes.

**Symptom.** `token list --unused-for` offered tokens that were in use, and revocations are permanent. That happened after a backlog of reports, after a
recovery from older disks, in the 10 s before a table started, and after a report during an orderly stop had deleted a table's file. Crashes were a documented
exception. A last use could also be 1.6 s later than the token's revocation.

**Cause.** A table vouched for every use since its start time, and nothing that lost a use moved that time. A backlog was sent whole in one call of 1 s, so it
never drained. A use had the time of its report.

**Fix.** Each replica now computes from when it can vouch, and a read takes the time from which a majority does.

| Loss | How a replica learns of it |
|---|---|
| A gateway's buffer or backlog overflows | The next report has the time of the loss. |
| A gateway crashes | Its next session has another ID. An orderly stop saves the ID and the backlog, and the start deletes that file. |
| A gateway is silent, or never returns | Every report says through when it is complete. While one is 5 s old, the replica vouches for nothing. |
| A store crashes or loses power | The start time is in a state file that exists only between an orderly stop and the next start. |
| A recovery | The epoch is its time. |
| Fewer replicas, so that two majorities need not overlap | It remembers the highest count. A model-run test of the first fix found this case. |

A new table starts at the present, in nanoseconds. A closed table refuses reports. A backlog goes out in parts of 256 KiB, each of which waits only for a
majority. A use has the arrival time of its check. Files of version 1 keep their start time.

**Cost.** One crash of a gateway makes every token without a recorded use `unknown` for a period that includes the crash, so `--unused-for 90d` lists nothing for
90 days. So do crashes of most of a shard's stores, even months apart. Each gateway now calls each store every 2 s when idle too.

**Not built.** A buffer in a mapped file would survive a crash of the process, though not of the machine. Syncing each report would let a store vouch across its
own crash, at one sync for each gateway, shard and 2 s. Both only reduce `unknown`.

**Open.** A store that is down while a gateway stops misses the end of its session. If the gateway returns with an empty directory, or never, that store starts again.
Restarting two zones with such gateways therefore gives `unknown`. The other replicas would have to remember closed sessions, and a read to merge them.

**Tests.** `TestLostUseIsUnknown` has nine cases. `TestLastUseTellsUnusedFromUnknown` used to expect `unused` after every node was killed. It now expects that after
an orderly stop, and `unknown` after one kill.
