# The plan of a refilling copy omitted a principal's earlier writes

**Found by** an independent model-run test of the vault. `earlier_writes` was empty, without `searched_since`, although the thief's token survived the restore.

**Cause.** The search passed over gaps, and only the planning copy was asked.

**Fix.** A gap sets `searched_since`, and the command then takes the answer of the copy that has searched furthest.

**Test.** `TestSearchForEarlierWritesReportsAGap`.

**Cost.** A search that ends early runs a second time, for up to 3 s.
