# A repeated reissue ignored a corrected `--max-ttl`

**Found by** an independent model-run test of the operator's tools, on a cluster with a shorter `store.max_token_lifetime` than the flag's default.

**Cause.** A secret is saved before it is issued, and contains its expiry. Every repeat sent the same rejected ID.

**Fix.** A replacement that the cluster rejects as an invalid argument, and does not have, is removed from the file at the end of the run. Appending a second line was rejected: the file would
offer two secrets for one token, the first of them invalid. Replacing a secret without a rejection was too, since an earlier attempt may still commit.

**Test.** `TestRepeatedReissueUsesACorrectedMaxTTL`.

**Cost.** One read per such line. A file from a killed run needs one more repeat.
