# Unarchived entries and exact gaps

Four promises did not hold in every case. All were found by reading the code, not by a failure, and the options were
compared by reasoning. Nothing here has a performance measurement.

## A snapshot discarded unarchived entries

Installing a Raft snapshot resets the group's log. A store that was down while the others exceeded their budget, or lost
their disks, could be the last holder of some entries, and lost them by catching up.

| Option | Result |
|---|---|
| Refuse the snapshot until the vault has the entries | A shard's redundancy would wait for the vault. |
| Detach the entries into a second group of the shared log | No copy, but a new record type in the log's recovery, and old entries that its compaction copies forward again and again. |
| Copy the entries to files | Chosen. The Raft log is unchanged, and the cost is paid only when a snapshot meets a backlog. |

The files must be durable before the new state is, because recovery finishes an interrupted installation by resetting the
log. A replica cannot vote while it installs, so most of the copy happens when the transfer starts, and only the rest at
the commit. Raft skips committed entries that are not yet applied when it accepts a snapshot, which is the normal
condition just after a restart, so the receiver first applies them.

The files are charged to the backlog budget before the log is. They connect to the vault's head, so they make times
restorable, which entries after a gap do not. Entries that the replica never learned to be committed are not saved.

Moving a replica already waited for the vault. It now also waits for the saved files, and for a restarted replica to
apply its log again. A replica that is still unverified after a reboot now keeps a gap from becoming permanent; before,
its store looked like one without the shard.

## The end of a gap

A permanent gap ran from the vault's head to the store's image, although the stores still had up to a whole budget of
entries before that image. "No store has these entries" was false, and the record of who wrote what during an outage was
dropped for nothing. The vault now also asks each source for the run of entries that ends at the gap's last sequence, and
keeps it only if its hash chain reaches the archived hash.

Such a run gives the sequence and hash of the entry before it, but not its commit time. Dropping the run's first entry
would have given an exact position and a gap that is wrong by one. The position instead gets the latest possible time, and
positions are compared by hash alone, which covers the commit time.

## Taking the next manifest name

Manifests are created exclusively under consecutive numbers, so any writer to the bucket could stop a shard by creating
the next one. An object that named an unknown signing key, or a shard that does not exist, also kept the node from starting.

| Option | Result |
|---|---|
| Skip the taken number and sign that | The other party chooses how many names the vault tries, and how large the list in each manifest grows. The start-up cases remain. |
| A random suffix | Two nodes that write one chain by mistake would no longer collide. |
| A suffix that is an HMAC of the name | Chosen. Only the key's holder can take a name, and every other object is recognizably foreign. |

A listing from the newest known name raises the `foreign_object` alarm. Segment names needed no change: they hold a time
in nanoseconds that is not visible before the upload. Someone who sees the name of a failed upload in the bucket's access
log can still take it. That shard then has the `ingest_failing` alarm until its node restarts.

## Closed restore jobs

Their rows were kept because a row refuses a delayed or repeated open. No request is delayed for 30 days, and an approval
names the fence sequences of its job, so a reused ID gains nothing. The sweep now removes them after that time.

## A plan missed acknowledged writes

A test once planned 34 accounts right after deleting 100. The plan took the cluster's position from the leader's state
database, which a write reaches after it is acknowledged. The leader now first applies what it has committed. The restore
itself was never affected, because it reads at its fence.
