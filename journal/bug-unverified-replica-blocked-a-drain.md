# A replica that could not be verified blocked its store's drain

**Found by** an independent model-run review of the core, and then shown on processes.

**How it showed.** A store was down while its shard moved and the other former voters were removed. After its return it never deleted the replica.

**Cause.** A replica with unapplied committed entries [counts as having log for the vault](bug-removal-discards-unarchived-log.md). It applies them only once it is verified, and it knew no voter that still existed.

**Fix.** An unverified replica reads the highest sequence of those entries from its log, and compares that with the vault's.

That left the case in which the vault lacks those entries, as another independent model-run test showed: an unverified replica serves no feed, so the gap stayed open for good.
A moved replica that awaits a store which has left the topology now also asks the group's placement. Their reports count like those of any store that has sent it a Raft message.

**Tests.** `TestStoreWhoseFormerVotersWereRemovedFinishesItsDrain` and `TestStoreWhoseFormerVotersWereReplacedServesItsLogToTheVault`.

**Cost.** One more read of the unapplied log while a replica waits for its verification.
