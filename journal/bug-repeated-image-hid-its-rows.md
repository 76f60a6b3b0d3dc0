# A repeated image lost its rows during a verification

**Found by** a model-run review of the code, and reproduced in a unit test with an object store that fails one upload. It was not shown on processes.

**How it showed.** The manifest that completes an image failed to upload, and the image was written again at the same sequence. After the
rotating verification had passed the first image, the state at that sequence was empty until it reached the second. A restore in that time
would have removed the accounts. A repeated backfill listed overlapping segments, whose index records every verification rewrote. A repeated
first image of an epoch signed the epoch twice.

**Cause.** A manifest whose upload failed may be stored, so the next commit stores it first. The repeat decided what to write by the state
without that manifest. Two images of one sequence have the same index keys, and the newer one ignores the records of an older one.

**Fix.** Every operation that writes an image or a backfill completes the failed commit before it reads the state. A shard that opens with two images
of one sequence keeps the first, for which the records of both are valid, and checks its later images again.

Overlapping segments that are stored already stay. They hold the same entries, so the state is right; `vault verify` reports repaired index records for them until they expire.

**Tests.** The four in `history/uncertainmanifest_test.go`.

**Cost.** None.
