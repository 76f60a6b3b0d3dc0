# A crash at the end of a joint configuration left a shard without a leader

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** A shard's three voters were drained, and every node was killed just after the leader had removed itself. The shard never elected a leader again, and both recovery commands found nothing to do.

**Causes.** The removed voters had applied the change and logged further entries. The new voters had the change, but not its commit index.

- The new voters still needed the removed ones' votes. Those refused a shorter log, and could not campaign.
- After a reboot, a new voter took its vote floor from a removed voter's log, but asked only voters for the entries. No candidate met that floor.

**Fix.** The rejection of a pre-vote carries the applied position, as the request [already did](bug-power-loss-after-drains.md). A floor covers only the logs of the voters, and of a store that still leads, which is also asked for its entries. Whatever
a removed voter has committed is on a majority of the new voters, and each of those reports twice.

**Other option.** Copying from every store that has reported leaves the same floor if that store fails before the copy.

**Tests.** `TestNewVotersElectALeaderAlthoughTheOldOnesHaveLongerLogs` and `TestRequiredPositionCoversARemovedVoterOnlyWhileItLeads`.

**Cost.** None. A floor that an earlier release has stored stays.
