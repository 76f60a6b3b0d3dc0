# A copy with only idle entries won a recovery

**Found by** a model-run test on real processes.

**How it showed.** Two copies archived the disabling of an account while the third was down. The stores returned to backups, and waited beside that third copy. It then archived their idle entries, from a drained
voter or from a running voter whose peers had stopped. `recovery approve` took its offer, and the account's token was valid again. That showed in 4 of 4 runs. Revocations did return.

**Cause.** The approval ranked the offers of one epoch by their sequences, as if the copies could not differ. The stores already [ignored idle entries](bug-rolled-back-shard-took-writes.md) in their own logs.

**Fix.** If the offers of a shard differ, the command sends them all back to the copies. A copy whose discontinuities exclude another's state looks for a write after that state's time. Without one it is left out.
The command names such a copy in either case.

| Option | Result |
|---|---|
| Withhold the entries on those two paths too | Not built. A drained store or the last survivor may have the only backlog, and a store of 61c3ceb4 withholds nothing. |
| Rank every offer by its last write | Not built. Every approval would search an idle shard's history, within the 3 s of a listing. |
| Refuse, and ask for `--copy` | Not built. The operator would have to make the same search. |
| **Compare only offers that differ** | Chosen. The search runs only after a rollback, reads the index's summaries, and stops at the first write. |

**Tests.** `TestOfferSaysWhetherItsHistoryIsIdleSinceARollback` and `TestApprovalLeavesOutACopyThatIsIdleSinceARollback`. Both cases on real processes now keep the writes.

**Cost.** An approval lists the shards twice if one copy lags. That adds up to 3 s while a store is unreachable. If the search fails, or the copy runs 61c3ceb4, the longer history wins as before; a failure prints a warning.
