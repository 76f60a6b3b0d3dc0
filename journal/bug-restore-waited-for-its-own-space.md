# On a low disk, a restore waited for space that only its own end freed

**Found by** a model-run test on 3,200 MiB disks with the default settings.

**Symptom.** A writer deleted accounts, and created others until the disks were below their minimum. The restore of that range stopped after 633 of 1,100
accounts, although its end state left over half of each disk free. It had used half of the reserve, so an operator's deletes were refused too.

**Causes.** An open job turned off the early sweep, so the accounts that it removed kept their documents. And its steps are in name order, so those that needed space
could precede all those that freed it.

**Fix.**

- During a shortage, the sweep removes every deleted account that no open job can need: outside the ranges, behind a job's cursor, or deleted before its target time.
  It reads past the others without writing. The ordinary sweep reschedules them, which at a retention of zero would rewrite each of them in every step.
- A leader whose stores are below the minimum rejects the next batch, and the vault makes an *early pass* over the rest of the range. It sends each account's first steps, for as long as those
  may free space, and names the documents of UIDs that did not exist at the target time. The leader applies them up to the first that needs space.
- Such an account gets a cursor of its own. So each step applies once, the report is the same, and the order within an account, on which the safety of
  intermediate states rests, is kept. Any copy can repeat or take over the pass.
- No shard uses the reserve until all have finished that pass. Replacing a large document with a smaller one takes space for a moment, and another shard's growth would have taken it.

| Option | Why not |
|---|---|
| Only sweep behind the cursor | It frees nothing if the writer's names sort after the damaged ones. |
| Send all removals first, in every restore | It doubles the scans of every job, and misses documents that were enlarged. |
| Repeat the early steps at the cursor, without a cursor for each account | Reverted documents would be written and counted twice, and a token's would be reported as a kept write. |
| Delete an enlarged document early, and write the old one later | Readers would see an empty document that neither state has, and a cancellation would leave it. |
| A third threshold of free space for early steps | The other steps overshoot their own threshold by more than the distance to it. |

**Tests.** `TestRestoreOnALowDiskFreesSpaceBeforeItNeedsIt` runs processes on small disks. `TestEarlyPassAppliesOnlyWhatNeedsNoSpaceAndEachStepOnce` and
`TestShortageSweepsTheDeletedAccountsThatNoOpenJobNeeds` check the rules.

**Cost.** None above the minimum. Below it, a job scans the rest of its range twice more, and sends twice the documents that replace live ones. The early pass needs every member at
format level 6.

## The rest of it

**Found by** a model-run review of that fix. The pass applied only a prefix of each account's steps, so enlarged documents of tokens were stuck behind any step of their account that needed space. And no document
above 1 KiB was replaced below half of the minimum, where a flood can leave the disks.

**Fix.** A token's document grants nothing, so the pass shrinks it in any order, and the account's cursor covers only the removals and the account's own step. When the job's cursor arrives, the token has a revision
after the fence. It is not reported as a kept write if its document equals the target's. A marker row for each token would say the same, with one more write each. The pass may take the disks down to an eighth of the minimum.

The same review found the opposite fault: batches of small steps were never refused, so recreating millions of tokens could fill a disk. They now stop at that eighth, unless they belong to the early pass.

**Tests.** `TestRestoreOnALowDiskShrinksTheTokensOfAGrowingAccount` runs processes, and `TestEarlyPassShrinksTokenDocumentsBehindStepsThatNeedSpace` compares the report with that of an ordinary job.

**Cost.** After an early pass, a client's write that gives a token its target document is no longer listed as kept.

**A fault of the last fix.** CI's `TestRestoreFreesTheSpaceOfFullDisks` then hung: below an eighth of the minimum, the steps at the cursor were refused even if they only removed records.
Such a request may use the whole reserve again.
