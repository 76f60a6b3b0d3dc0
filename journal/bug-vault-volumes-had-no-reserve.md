# The vault counted neither inodes nor the objects' own volume

**Found by** a model-run test on real processes, with small tmpfs volumes and emulated days.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An idle copy of 12 shards took 169,000 inodes a day. It ran out without an alarm, and then could not start. | The reserve and the alarm `filling` counted only bytes. | Ingest stops with 4,096 inodes left. `filling` compares the rest with the files that the shards add within its horizon. | `TestIngestLeavesInodesAndSpaceForExpiryOnEachVolume` |
| A copy whose `storage.directory` had its own volume filled that to the last byte, and never expired anything. | `minimum_free_space` applied only to the data directory, and expiry signs a manifest before it deletes. | That volume keeps the minimum too, or a quarter of its size. | The same, and `TestIngestStopsWhileAnotherVolumeIsFull` |
| A node started on a full disk only once. | Only a start allocated the ballast. | The first write that finds room allocates it. | `TestBallastReturnsWithTheFreeSpace` |
| After 900,000 writes, a node did not start on a full disk in 5 of 7 runs. | The start replays up to four memtables of 32 MiB, and the ballast had 16 MiB. | The ballast has 128 MiB at the default minimum. A smaller minimum still gives a smaller one. | `TestBallastHasRoomForTheReplayedMemTables` |

The finder's scripts for the first and the third now pass. Its script for the second shrinks the volume before the copy has any image, and still reports that nothing expires, because
history expires only up to an image. With a wait for the first image, and 15 blocks left for the idle shards' objects, the old code filled the volume and expired nothing, and the new
code expired the same four days as an intact copy. With 16 blocks, or with large segments, the old code had room for a manifest by chance.

The fourth test guards only the size. On real processes with the default minimum, the start failed in 3 of 3 runs before the fix, and in none of 3 after it.

The first version of the alarm let a shortage of inodes hide the principal that wrote most, which `TestVaultAlarmNamesThePrincipalThatFillsIt` caught in CI. The message now has both.

Longer segments for idle shards would save inodes only where nothing is written, so the rate is unchanged. **Cost:** one or two further `statfs` calls for each batch that the vault syncs, which was not measured.
