# Archived bytes counted twice against the vault's space

**Found by** CI, where `TestWriterCannotFillTheVault` failed at random. The test was then made to repeat its write, which a model-run
review objected to.

**Symptom.** Right after one principal's flood, another principal's 1 MiB write was refused "until the vault catches up", although the
vault had caught up and had about 35 MiB left.

**Cause.** A store subtracts the entries that the vault has yet to archive from the space that the vault reports. It took their size
from samples one second apart: everything after the newest sample that was archived entirely. A flood that fits in a second and is followed by one
more entry was therefore subtracted in full, from a figure that already excluded it.

The same subtraction had a second fault. It used the entries of all of the store's shards, but the space of one vault node. With
four nodes in a copy, a ten-minute outage subtracted four times what that node was going to receive.

**Fix.** A vault node already sends its heads together with its space. Each replica now keeps marks from sequence to cumulative size,
one for every 16 KiB, and thins out the old ones (`store/feed_committedsizes.go`). The store subtracts from each node's space the entries after
that node's own heads, of that node's own shards, and only then selects the fullest node and the median copy. No message has changed.

**Tests.** `TestWriterCannotFillTheVault` makes a single attempt again. `TestArchivedEntriesCountOnceAgainstTheVaultsSpace` and
`TestOnlyAVaultNodesOwnShardsCountAgainstItsSpace` check the arithmetic.

**Cost.** At most 8 KiB of memory for each replica, and one mutex for each committed proposal. A frame that a node is writing while it measures its disk
still counts twice until its next report, which is at most 4 MiB for a shard.
