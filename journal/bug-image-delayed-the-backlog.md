# An image delayed the backlog

**Found by.** A model-run test on 30 machines, and then on one.

**How it showed.** After an outage beyond `vault.backlog_budget`, a copy lost the entries that the stores still had when it returned: all of the last 384 writes in one run. An image that
outlasted the budget caused a second gap. The alarm of the outage stayed for the whole image.

**Cause.** The task that extends the head took the image itself. No gap existed before the image was complete, so nothing was backfilled or acknowledged, and the stores kept discarding.

**Fix.** The copy appends from the oldest entry that any store has, as an extent without a base, and a separate task adds the image. [Entries before the image](vault-entries-before-the-image.md) has the design.
A task's alarm ends with its first appended entries, or the first rows of an image.

**Tests.** `TestEntriesAfterAnOutageDoNotWaitForTheImage`, `TestAlarmOfAnOutageEndsWhileTheImageIsTaken`, `TestEveryRunThatOneStoreOrCopyHasIsArchived`, and
`TestOtherHistoryIsAForkAlthoughTheStoresHaveEntriesAfterTheGap` for the rule that had to survive.

**Cost.** The image's position is fixed as early as before, but its rows are read only after the catch-up. So the head becomes restorable later, and two stores keep a view open for that time.
Stores of 61c3ceb4 cannot show their lineage alone, so with them the image still comes first. So does the first image of an epoch.

**The first reproduction no longer applies.** It required the newest 60% of the budget to be archived, because a full store used to discard its oldest entries. A full store now
[keeps the oldest](backlog-across-voters.md#which-entries-a-full-store-gives-up), which are restorable, and the tail of its log. In one run of that case with both changes, the copies
archived sequences 5 to 72 and everything from 1,072 on, including all writes after their return. But 286 of the last 384 writes before the return were in the permanent gap, and
by the new rule the stores had discarded them before it. A later run listed the stores' saved files before the return: 5 to 38 on two stores, and 70 to 103 on the third, beside 2 MiB of log on each.
Every copy archived exactly those and the log's tail. The 108 MiB of that outage exceed the three budgets of 10 MiB, so nothing that fitted was lost.
