# Evidence of a later history stopped nobody

**Found by.** A model's review of the code against the promises. Each case then showed on processes.

| Case | How it showed | Cause |
|---|---|---|
| After a forced recovery, the two lost stores restart where they reach the vault and no other store | They called a token valid whose revocation the vault had archived in the later epoch. | `Monitor.IsTopologyRecent` counts failed probes, and the vault's epoch stopped no store. |
| All stores are rolled back with their memory | A gateway that had answered `revoked` answered `valid`. | A gateway whose position the leader contradicted reloaded the shard. |
| The same, and the stores truncate their log before the vault returns | Each copy reported `entries_missing`, raised no `fork` alarm, and archived the other history. | Without the entry at its head, the vault had no hash to compare. |

The tests model a rollback with memory by restoring each data directory together with the mark in its runtime directory.

## Fix

A witness reports a `Contradiction` of one shard in one epoch. It travels with the membership probes, because the metadata group may be rolled back too. It counts only in that epoch, so evidence against a node that
merely lags behind a recovery ends by itself, and `recovery force` always ends the stop. Raft keeps running, so that the recovery finds the newest log.

| Evidence | Why a healthy cluster cannot produce it | Effect |
|---|---|---|
| A confirmed leader lacks the gateway's committed base | Such a leader has every committed entry. A leader with a lower term is no evidence, and only causes a reload. | Stored; stops writes too |
| A snapshot or image has a position with a sequence at or below the witness's, and a later time | Both increase together in one history. | The same for a gateway; a fork for the vault |
| A vault node has archived, or seen a replica of, an epoch that began later | The start is the lower of the epoch and its receipt time, and the store ignores one in its future. So an abandoned epoch from clocks that were ahead stops nothing. | Stored; stops writes too |
| The leader forks from a copy that has the same epoch | An epoch that no vault operator has opened yet is a fork too, but has another epoch. | Provisional; stops checks and reads |

**After a truncation.** The plan was to keep the hash at the vault's head. A rolled-back store never knew that head, so it has no such hash, and neither has an honest one that got a snapshot. Instead, the first entry of each term, and each entry
after 3 s without one, adds its position to a row of at most 64. A rollback is followed by such an entry, whose sequence is too low for its time. The row also gives the recovery its `missing_since`, which would otherwise have been the end of the wrong history.

| Rejected | Why |
|---|---|
| Stop writes on a vault's fork too | The released runbook repeats revocations before it opens the epoch. A copy's fork mark can also be stale for a moment, so that evidence must be withdrawable. |
| Start the recovery automatically | A vault key could then obtain a new report, and revoke every token. |
| Let one divergent replica stop the others | One damaged disk would stop a shard. The vault or a gateway has the same writes. |
| Require two copies | The copy with the lost writes may be the only one that runs. |

An independent model-run test of this fix found five faults in it:

| Fault | Correction |
|---|---|
| A restarted copy reported no evidence before it had compared, which withdrew it. So did a leader that passed the copy's head. | A report names the shards that it has not compared, and a fork holds until the head moves. |
| A dead or returning copy kept the stop after `vault epoch open`. | Any copy's later opening settles a fork. |
| An intact store sent no revocations, because the rolled-back ones had a higher term. | The recovery records where the histories diverged, and then only an equal hash counts as included. |
| Lost rotations and issuances were searched only above the source's end. | They are searched from that divergence. |
| A stopped shard rotated a token whose revocation it lacked. | It refuses rotations. |

## What remains

Two stores that reach nobody else see the same whether the third is down or recovered, and must serve in the first case. For the same reason rolled-back stores serve until a witness reaches them (`TestRolledBackStoresRefuseBeforeAWitnessReachesThem`, allowed to fail).
A rollback of every witness is an earlier moment. If the clocks are rolled back too, only the hashes show it, and so not after a truncation.

**Test.** `tests/later_history_test.go`, `TestVaultEvidenceLastsUntilItIsWithdrawnOrSettled`.

**Cost.** A vault node's key can stop a shard. A store that starts while another store and the vault are down serves 2 s later. Each election writes up to 2 KB. Each check loads one more pointer.
