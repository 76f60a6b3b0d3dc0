# Backups from a pending recovery skipped the cold-start wait

**Found by** a model-run test on real processes.

**How it showed.** The stores' disks were saved in the first second of a `trust-disk`. A token was revoked later, and every copy archived that. The stores then booted from the backups while the vault was down, and
reported the token valid without any command, in 3 of 3 runs.

**Cause.** The first voters of an epoch have no [cold-start wait](cold-start-hold.md), because an operator has just chosen their history. Only the disk said that this was recent: its topology had a pending recovery.

**Fix.** The exemption needs a process that has run, without a gap in time, since the operator's command. An epoch is both a topology version and a time, and both must say so:

- The process started with a lower topology version. This needs no clock, but an earlier backup can receive the plan from a later one.
- The process is older than the epoch, within 1 s. This covers that case, unless the clocks of two zones are wrong too.

Stores start a further epoch by themselves when one has a newer log than the seed, and backups of different ages would do so too. The pending recovery therefore keeps the operator's epoch.

| Option | Result |
|---|---|
| Record the voters' incarnations in the plan, as a bootstrap does | Not built. A backup with its runtime directory, or a snapshot of the memory, keeps its incarnation. |
| Record a random ID of each process | Not built. It needs no clock, but three paths that plan a recovery would each have to collect the IDs. |
| **Compare the process's start with the epoch** | Chosen. |

**Test.** `TestColdStartRuleForTheFirstVotersOfAnEpoch`, with two mutants. The first case on real processes now answers only 503.

**Cost.** If most first voters restart or pause while a recovery is pending, the shard needs a majority of the vault's copies or `trust-disk --without-vault`, as after any such restart. Checks and writes do no more work.
