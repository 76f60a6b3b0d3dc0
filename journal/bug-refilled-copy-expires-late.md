# A refilled copy expires late

This bug is open.

**Found by.** A model-run test of the operator's tools, over 30 emulated days.

**How it showed.** A copy that was emptied on day 17 had 30 days of history on day 30, and the others 15.

**Cause.** There are three. An image expires only when the vault's own clock has seen it for the retention, so that backdated commit times shorten nothing, and a refill dates every image now. The copy keeps no image inside the
refilled days. And manifests are deleted in order, while a refill writes the newest history first.

**Why it is open.** Taking the other copies' dates would remove only the first cause, and free nothing. A whole fix would build an image at the lowest expiry boundary of all other copies, and delete segments out of manifest order, which the
passes over locks and holds must then allow. In a bucket it would cost more than it saves, because the refilled objects are locked anyway. It was not built.

**Test.** `TestRefilledCopyExpiresItsHistoryWithTheOthers`, as a known bug.
