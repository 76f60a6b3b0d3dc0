# A blocked thief's token came back once its issuance had expired

**Found by** a model-run test of the operator's tools.

**How it showed.** A stolen admin token issues a long-lived token. Twenty days later the operator deletes it, and restores to a time before that with `--block`.
The command exited with 0, and the token was valid again. After ten days the same command was refused.

**Cause.** A grant whose principal the history lacks required an acceptance only on a shard with a gap. Expired history is no gap.

**Fix.** Expired history counts like a gap. To spare the usual case, a blocked token that was issued after all missing history is ruled out as the writer.
So is a blocked principal that has itself removed the access, such as a runaway job.

**Cost.** On a cluster that is older than its retention, blocking a certificate or an old token needs `--accept-reinstated-writes` whenever the job returns an
old token or scope that another principal has removed. Listing such records without a refusal was the alternative, but it lets a backdoor return by default.

**Test.** `TestExpiredIssuanceOfAReturningTokenRequiresAcceptance`.
