# An approval just after a rebuild omitted a shard

**Found by** CI on a busy machine, in `TestLifeCycleEqualsModel`. `recovery approve` ran milliseconds after `recovery rebuild`, sent two of three shards, and exited with 1. Its message named the store and asked for a repeat.

**Cause.** `rebuild` and `force` return once the recovery is in the topology, which the other stores learn a moment later. The approval listed the waiting shards once.

**Fix.** The command lists them again, for up to 3 s, while one store names a seed that does not name itself. Waiting in `rebuild` and `force` instead was not built: a seed can also change later.

**Test.** `TestApprovalWaitsBrieflyForASeedToLearnOfTheRecovery` fails without the fix. **Cost.** A seed that stays unconfirmed is reported up to 3 s later.
