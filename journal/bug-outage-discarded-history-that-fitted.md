# A vault outage discarded history that fitted on the disks

**Found by** a model-run test on 30 machines: 24 shards with six voters on nine stores, 24 GiB of disk each, and 6,000 writes/s.

**Symptom.** After the vault had been cut off for ten minutes, none of those minutes could be restored. The stores had discarded the entries with 9 GiB
free, and had logged nothing. From second 341 on they had also refused 21,000 large writes.

**Causes.**

- The backlog left a fifth of the disk, up to 8 GiB, above `store.minimum_free_space`, and never exceeded 32 GiB.
- All six voters kept the same entries, and discarded the same ones.
- They discarded the *oldest* entries. The rest then had no state to apply to, so losing the first seconds cost all ten minutes.
- Large writes were refused from half of the budget on.
- Nothing noticed that truncation had passed the archived position.

**Fix.** The budget follows the free space, the voters divide the backlog among them, a full store keeps its oldest entries, the refusal begins
in the last sixteenth, and a discard gives a log line, a status problem and an alert. [The design](backlog-across-voters.md) has the arithmetic and the options.

**Tests.** `TestVotersShareABacklogThatExceedsEachBudget`, `TestOutageThatExceedsEachDiskLosesAndRefusesNothing` and
`TestDiscardedBacklogIsReportedAndItsStartIsRestorable` run processes. `TestSurplusDeletionsLeaveTwoZonesDespiteStaleReportsAndMoves` checks the rule for deletions.

**Cost.** Nothing changes while the vault keeps up. During an outage, each entry beyond the first 0.5 to 1 GiB is read and written once more. A follower
that is further behind than that needs a snapshot, as it does without an outage. Above half of the budget, an unarchived entry is in two zones instead of
three. A flood can take fifteen sixteenths of the backlog before its large writes are refused, instead of half.
