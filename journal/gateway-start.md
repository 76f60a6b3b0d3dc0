# Starting a gateway in seconds

## Problem

A gateway loaded every row from the stores. For 10 million varied tokens that took 2.2 s, with 11 to 14 s of CPU in the gateway and 10 to 15 s in the stores. That extrapolates to over 20 s for 100 million,
as an earlier model-run estimate had said, and the stores pay it again for every gateway. The targets were 5 s, and 30 s for all gateways at once or on new machines.

## The load from the stores has no cheap gain

A profile with 2 million tokens was flat. In the store, Pebble's iterator was 38%, half of it reading blocks, and sending was 10%. In the gateway, interning the lists was 30%, finding the
account 16%, the kernel's zeroing of pages 14%, decoding 9% and receiving 10%.

| Change | Result |
|---|---|
| Hash the end of a name without a padded copy; the hash was 9% | Kept. Within the noise. |
| Remember the last account, since a snapshot has its tokens in a row | 1.7 to 2.1 s against 1.7 to 1.9 s for 3 million tokens on a busy machine. Dropped. |
| The store omits expired tokens, and seeks past a run of 32 | Kept. It changes nothing for lasting tokens, and removes twelve of thirteen rows for five-minute ones. Not timed. |
| Scans share two thirds of a store's cores, one chunk at a time | Kept, as the pacing. A slot for a whole snapshot would let one paused gateway block the others. I did not measure its effect on checks. |

## The checkpoint

| Question | Choice | Rejected |
|---|---|---|
| Content | The tables as they are in memory, so a read is a copy. Go's `maphash` seeds cannot be saved, so the index got a keyed hash of its own. | Rows, which would still cost the gateway's half of the CPU. Mapping the file, which loses huge pages and checks nothing before use. |
| When | At an orderly stop, when nothing changes the index | Periodically. A shard's copy blocks its checks for tens of milliseconds, and is useless once the stores' logs have moved on. So a crash still loads from the stores. |
| Trust | None. A store must find the position and its hash in its log first. | Leaving that to the subscription. That is safe, but rule 15 would then stop the shard for a file of another cluster. |
| Durability | No fsync, and a chained checksum that is verified before each frame is used | One checksum at the end, since a damaged length would be used first |

A checkpoint that is ahead of rolled-back stores could be evidence of lost writes, as a running gateway is. I did not make it one: the outcome would depend on whether a gateway had crashed or
stopped, and a forgotten disk could stop a new cluster.

The simulation catches a checkpoint that claims its pending changes, and one that continues at the replica's position, within four seeds. It has no recovery, so `tests/checkpoint_test.go` covers
the files from before a recovery, a rebuild or a rollback, and from another cluster.

## Result

One 32-core machine, 8 processors for each process, three stores, three further gateways, 10 million varied tokens of 1 million accounts, and no load. The times are from the start of the
process until it is ready, with the files in the page cache. The first figure of each pair is from a run on a contended host.

| Seconds | a3fccfdb | Now |
|---|---|---|
| One gateway after a crash | 2.2; 2.8; 2.2 | 3.1; 2.3 |
| Three gateways after a crash | 3.5; 4.7; 4.1 | 5.2; 4.2 |
| One gateway after an orderly stop, which took 0.2 s | As after a crash | 0.35; 0.27 |
| Three gateways after an orderly stop | As after a crash | 0.39; 0.36 |
| All six nodes after an orderly stop | Not measured | 2.1; 1.9 |
| The index alone, 100 million tokens in 6.8 GB: save | | 1.3; 0.5 |
| The same: read | | 3.2; 0.5 |

So an orderly restart meets its target, and new machines miss theirs: three at once extrapolate to 40 s.

A third run hung until its timeout and lost its output. It left files of the size of one gateway's checkpoints. My script ran `dev start` as soon as the old process was a zombie, whose other threads
hold its lock for up to 17 ms more, and `dev start` then does nothing. I saw that window in 15 of 25 stops, but did not reproduce the hang in 50 further restarts of a small cluster.
