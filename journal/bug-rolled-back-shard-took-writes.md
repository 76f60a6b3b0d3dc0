# A rolled-back shard took writes, served stale reads and won a recovery

**Found by** a model-run test, with voters that booted from backups.

**How it showed.**

- Two voters were in their cold-start wait, and elected the third, which had kept running but lagged. For 850 ms after each start of a gateway it committed writes. It rotated a revoked token, whose replacement was valid after the recovery.
- That third voter answered `allow_stale` reads with rolled-back rows for as long as the wait lasted.
- With all voters rolled back by 15 s, a recovery after 35 s continued from the stores and not from the vault. An archived account was missing, and a disabled one's token was valid.

**Causes.** Writes and stale reads tested only the replica's own wait. And a waiting shard commits an idle entry each second. That made its state look recent, and soon longer than the vault's history,
which a recovery took to mean that it included that history.

**Fix.** Writes and stale reads need a quorum of ended waits, once in each term. A recovery reads the surviving log backward to the time of the vault's newest entry. If the log lacks that entry and has no write after
it, the vault's state is the source.

A later model-run test let the shard wait until its log was truncated, and the idle entries won again, in 7 of 7 runs with one retained segment. If the log no longer reaches that time and has no write, the
shard's recorded discontinuities now decide whether it lacks the vault's entry. The rows [show the writes](bug-recovery-missed-truncated-writes.md) of the truncated part.

| Option | Why not |
|---|---|
| Propose no idle entry during the wait | It was built first. The vault needs one entry to see the fork, and one in each term to read the shard's recovery row, so enough elections still outgrow a short loss. |
| Test the quorum for every write | It takes the replica's mutex, and one failed probe would refuse revocations. |
| Always prefer the vault to a log that has diverged | After `trust-disk --without-vault`, that log has acknowledged writes. |

**Tests.** `TestColdStartRuleForTheVault` with a mutant, and `TestEpochPrefersTheVaultToARolledBackLogWithoutLaterWrites`.

**Cost.** A few atomic reads for each write. The first write after the waits end can be refused for one more probe, 0.2 s, and the gateway repeats it. A new leader needs one successful probe of a quorum.
