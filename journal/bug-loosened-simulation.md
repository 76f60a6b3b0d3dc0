# The simulation and `tessaly verify` had been loosened

**Found by** a model-run review of the commits that had changed a test to make it pass.

| What was loose | Now | Evidence |
|---|---|---|
| Six voters had at most two shards, and nine had one. A sequence replaced the random faults. Both saved memory, before the sandbox collected garbage. | Any layout has up to three shards, the random rounds, and up to two sequences. | It found [a wrong status](bug-status-showed-an-earlier-drain.md). The longest of about 600 sampled seeds took 20 s of CPU, and the largest 3 GB. |
| `verify` waited for all six voters before each fault, so five never had one. That wait is right, since five voters survive less. | The fault `five-voters`, in both tools, demotes a voter and then injects what five must survive. | 50 seeds, and 6 episodes on real processes, passed. |
| A store that logged a missing seal was excused once, and the repeat came 3 s later. A late withdrawal of a witness limit passed. | Every `reboots-in-outage` continues with an outage 100 ms after a lost voter has returned, which excuses nothing. | A mutant that delays the withdrawal by 200 ms fails 8 of 20 seeds. |
| `admin_revocation` skipped most events of an account that a recovery may have affected, and did not see a revocation that followed the loss. | It skips a refusal only if a write of the grant may be lost, and an acceptance or a late commit only if the revocation may be lost outside a quarantine. | The earlier checker misses four cases of `TestAdminRevocationAfterALoss`. It passed in 12 runs on real processes and 200 seeds of `trust-disk`. |
| "A restart loses a committed configuration" had moved to a unit test. | The fault `drained-machines` cuts the power as soon as the new voters have applied the change, and leaves the old ones off. | The mutant fails 19 of 20 seeds. |
| "A sealed disk continues another copy's incarnation" had moved to a unit test. | It is a mutant of the simulation again, with the same fault. | It fails 11 of 24 seeds. |

## What stays

- **The first outage of `reboots-in-outage`** still excuses a store that logs a missing seal. It directly follows stalls and cuts, and [no store may seal](bug-restarted-voter-counted-as-stopping.md) if the holder of its limit fails before the withdrawal arrives.
- **A rotation that a recovery divides.** The model allows the revocation alone only for an unanswered attempt that overlaps a recovery, and requires that the exact repeat completes it. That is the documented behavior: a merge that
  also issued the replacement [created credentials that an operator had undone](merge-only-adds-revocations.md).

## Wrong first attempts

`five-voters` first reused the step that also turns the zone's spare store off. That store voted in other groups, which then had the dead machine that five voters do not survive. `drained-machines` first waited until every voter had applied its
leader's whole log, which never holds while a gateway writes. It now waits for the index that the leader had at the change.
