# Kept writes without a step

**Found by** a model-run test of restores on real processes.

**Symptom.** While a job was open, a client added a scope to an account that had not changed before the fence. The job finished with an empty `kept_writes`, although the range
differed from the target time. So the report hid a writer that was still active.

**Cause.** Only a step reported, and the vault makes steps only for the differences between the target time and the fence.

**Options.**

1. Scan the fence's rows when the job finishes. That is one unbounded step on the leader, the rows do not say what a step has reported, and a token's document has none. Not built.
2. Add to the job's report in each write. Every write in the range would rewrite the job's row, and a step that overrides the write would have to take it out of the lists. Not built.
3. Store one row for each written field, and a count. A step removes the rows that it decides on, and the end of the job adds the count and lists at most 1,000. Chosen.

**Cost.** The first write to a field of an older record in an open job's range has two more reads and two more small mutations, and a later one has one more read. Other writes are unchanged.
Evaluating one update in memory, on a busy machine, took a median of three runs of 3.0 µs before and 3.1 µs after without a job, and 3.5 and 5.7 µs for a first write in a job's range. Its entry grew from 223 to 308 bytes.
The rows are written from format level 6, and are deleted with the fence's other rows.

A document counts once it is written, because a comparison would read the old one. A scope list or flag counts only if the write changes it.

**Tests.** `TestKeptWritesDoNotDependOnTheSteps` and `TestKeptWritesBeyondTheListAreCounted`.
