# One writer could cost every prefix its history

**Found by** an independent model-run test, with 160 MiB vault disks and a 32 MiB backlog.

**Symptom.** A token for one prefix overwrote a 1 MiB document 210 times. The vault's disks filled, then the stores' backlog. Damage to
another prefix in that interval lay in a permanent gap: it could not be undone, and its writer was not recorded.

**Cause.** No limit related writes to the vault. A token's default quota allows 79 TiB in 14 days, and certificates have none.

## Fix

Each vault node reports its usable and total space with its acknowledgements. Every replica charges committed entries to their principal in a leaky bucket, the *excess*,
which drains at the rate that fills the empty vault in 7 days (`store/historyquota.go`). A principal may take as much as it leaves:

| Condition | Refused |
|---|---|
| The excess reaches the vault's usable space, less the entries that it has yet to archive | All of the principal's writes but revocations. Of an operator, only operations above 32 KiB. |
| The excess and the backlog both reach what remains of the backlog budget | Its operations above 32 KiB. Nothing of an operator. |

The first rule begins only while at least a quarter of the excess is still usable, and ends when the vault is full. So a vault that is absent, or that other
files have filled at once, refuses no ordinary write of a principal that it did not refuse before.

## Options

These were reasoned through, not built, except the last.

| Option | Why not |
|---|---|
| A share of the sustainable rate for each principal | 60 GB sustain 50 KB/s. A benchmark or an import on a development machine would stop at once. |
| The last hour's bytes against the remaining space | The charge decays, so a flood takes another half each hour, until the standard load is refused too. |
| The bytes of the whole retention | The standard load's 17 TB always exceed a flood's, so the wrong principal goes first. |
| The vault counts, and names whom to refuse | Its reports are a second old, in which a flood writes more than a small disk holds. |
| The same rule for the backlog as for the space | It would stall a burst of ordinary writes during a vault outage. |
| A fixed floor of 4 MiB, and a refusal that outlasts a full vault | A unit test that let the standard load fill a vault showed it refused for good: as the space nears zero, one interval's bytes exceed it. The floor is now also 30 s of the sustainable rate. |

## Faults of the first version

An independent model-run test of the fix found these on processes.

| Find | Cause | Fix |
|---|---|---|
| The flood still filled the vault if its store had no report for 7 s. | Without a report, only the backlog budget counted. | Large operations are judged by the last report. |
| A flood made the stores refuse another principal, which had written 48 MiB earlier and was idle. | The flood lowered the remaining space below that principal's excess. | A principal is refused only after it has itself written a further eighth of the remaining space. A fast flood therefore gets 5/9, not half. In the simulation at the full size, under a third of the free space now remains, and that test's bound became a quarter. |
| With one copy down, a small copy decided, and ordinary writes were refused. | The second best of two is the worst. | The median, and of two the larger. |

## What remains

A finite disk cannot keep unlimited writes, and the vault must not stall ordinary ones, so these can still end in a reported gap:

- A principal at or below the sustainable rate, or an operator with small writes. Neither can be told from the standard load. The alarm `filling` warns a day ahead.
- A flood of small writes while the vault is full or cut off from the leader. Also one of large writes, up to half of the backlog budget, at a store that has had no report since its start.
- A series of principals, each of which takes half of the rest. The excess is in memory, so a store that restarts and then leads grants another half too.

**Tests.** `TestWriterCannotFillTheVault` and `TestLargeWritesCannotExhaustTheBacklogOfAnAbsentVault` on processes; `store/historyquota_test.go` for 14 simulated days at the full size.

**Cost.** A burst can use half of the vault's free space, not all of it, and less where the copies and stores share one disk. Each committed entry takes one size computation and one map update on every replica, which was not measured.
The first rule needs upgraded stores and vault nodes.
