# A vault node did not start on a full disk

**Found by** a model-run test, in which another program took all the space of a stopped node's disk.

**How it showed.** The node exited with `MANIFEST flush failed`, so it served no restore.

**Cause.** Opening the index writes a few files, and the minimum free space binds only the node itself.

**Fix.** A node preallocates 16 MiB, or an eighth of its minimum, and deletes that file when it starts with less free. The next start with enough space allocates it again.

A store has no such file. It needs a segment of the Raft log and a flush to do anything, which is most of a small reserve, and its shards continue on the other stores. It exits with the space that it needs.

**Test.** `TestVaultNodeStartsAndRestoresOnAFullDisk`.

**Cost.** 16 MiB of each vault node's disk.
