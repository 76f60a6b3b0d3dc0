# A voter without progress never counted as failed

**Found by** a model-run test on real processes, except the last row, which the simulation found during the fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Of six voters, a zone's disks stalled or its links took 500 ms. One further failure, at any later time, stopped every write. | Only a silent voter was demoted, and a learner within 1,024 entries was promoted. | [A slow time and a log lag](voters-without-progress.md) | `TestSixVotersDemoteAStalledStore`, `TestVoterWithoutProgressIsDemotedUntilItHasRecovered`, and the simulation's `stalled-voters` and `slow-zone` |
| Of three voters, one had a stalled disk. Another rebooted in order, and waited for it. | The stalled store accepted the seal from memory, so no voter had failed. | A peer that answers with a stalled disk counts as failed. It is not chosen as the witness, and gets no witness limit, which would have prevented the other voter's seal. | `TestOrderlyRebootsBesideAStalledDiskNeedOnlyTheWitness` |
| With 512 shards and 20 ms between zones, up to 279 were not demoted after 10 s. | A store changed one group at a time, with two commits each. | All changes of a step run at once. | `TestGroupsAreReconfiguredConcurrently` |
| The replicas of a stalled store never moved to a spare one. | `placement.replace_store_after` counted only unreachable stores. | It counts a continuous stall too. | `TestStoreWithAStalledDiskIsReplaced` |
| A run with a stalled disk allocated 400 MB per second. | A new leader repeats its first append after each heartbeat until the follower answers, with up to 1 MiB each time. | Such an append to a stalled disk has no entries. | `TestNewLeaderDoesNotRepeatEntriesToAStalledDisk` |

A further model-run test found three more effects of a stalled disk:

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `drain-node` never returned. | It waited for the store to delete its replicas. | Such a store counts like an unreachable one, whose entries for the vault are still checked. | `TestStoreWithAStalledDiskIsDrainedAndRemoved` |
| Every read and default rotation in the store's zone took 2 s. | Gateways asked their zone's replica first, which answered pings. | They ask a store last if its last probe reported a stall. A refusal by the store would fail all reads when every disk is slow. | `TestReplicaWithAStalledDiskIsReadLast` |
| A gateway on that disk never learned of a new store. | A topology was published only after its file was synced, and the probes waited for that. | A topology from a probe is published first, and saved by a task of its own. The first topology, a recovery's steps and the metadata group's entries still wait. | `TestAdoptionWaitsForTheDiskOnlyAtANewEpoch` |

Letting the stalled store refuse the seal was proposed. But then a witness whose fsyncs take 500 ms would refuse it too while the third voter is dead, which worked before. The stopping store decides instead.
My first version took the stall from the peer's health reports, to leave the protocol unchanged. One of about 250 seeds then stopped a store 0.2 s after its start, before the stalled peer had reconnected to it. So the reply itself now has the flag.

**Cost.** Health reports also go to learners. A follower with a stalled disk needs one more round trip after an election. A store that was slow for 4 s votes again about 2 s after it has recovered.
