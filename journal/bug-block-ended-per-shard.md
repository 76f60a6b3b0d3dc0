# A restore's block ended on each shard as it finished

**Found by** an independent model-run test of the vault.

**How it showed.** With one vault node down, a third of the shards finish 4 s after the others. Meanwhile the `--block`ed token deleted
accounts and revoked tokens on the finished shards. The job was listed as open, and its report showed nothing.

**Cause.** The block was a field of the fence, and each shard removed its fence when its own steps were done.

**Fix.** A finishing shard moves the fence to a list of blocks, which only refuse the principals. Every vault node with the approval
waits until no shard has the job open, and then ends the blocks. It uses `CancelRestoreJob` for that, so an operator's `restore cancel`
ends a block that a failed vault left behind. `run` and `--wait` return only when the blocks have ended.

**Rejected.** Keeping the whole fence until all shards are done, and finishing in a second round. That round is not atomic either: if
one shard has no leader, the job is again open with some shards unblocked. A block that outlasts the job errs on the safe side.

**Tests.** `TestBlockLastsUntilEveryShardHasFinished` (processes), `TestFinishedShardKeepsTheBlockUntilItIsEnded`.

**Cost.** One more entry per shard for a job with `--block`. A store leader or vault node of an earlier release behaves as before.

**Two regressions** were found by an independent model-run test of the first fix. It reported the job as finished while the blocks were ending, so a program's next write was refused for up to 0.4 s; the job
now stays applying, which also made a new API field unnecessary. And in a rolling upgrade an old leader answered the call without ending the block, which then stayed for good; the vault now reads the
returned row (`TestIgnoredEndOfABlockIsRepeated`).
