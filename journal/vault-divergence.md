# Forks and wrong commit times in the vault

## Forks

**Problem.** The vault noticed a fork only when a store sent an entry that did not extend its head. Three cases had no such entry.
`internal/vault/fork_test.go` reproduces each.

| Case | What happened |
|---|---|
| The cluster is behind the head, with other entries | The stream was silent. The vault kept acknowledging its head, which allowed the stores to truncate entries that it never had. |
| A recovery without the vault starts an epoch | The next sequence was out of range, so the vault took an image and recorded an ordinary gap. |
| A new cluster with the same ID is past the head and has truncated its log | The same. The genesis hash depends only on the cluster ID. |

**Positions.** Every poll already carries each replica's position. Sequences and commit times increase together, so a position that
is below the head in one and above it in the other is a fork, even inside a gap or in expired history. Otherwise the commit time in the
index decides, or the hash if it is in memory. That needs no read of a segment, so it can run before each acknowledgement.

**Images.** No hash connects an image with the head. The options for telling whose image it is:

| Option | Result |
|---|---|
| Compare the bootstrap's time with the archive's | It depends on clocks, and misses a cluster that was bootstrapped while the old one ran. |
| A random ID in the topology, pinned in the manifest | The description and the image are separate calls, so a paused vault could pair an old ID with a new image. A copy that refills from a peer would have to learn the pin too. |
| Compare accounts' revisions and times with the head | It finds only forks with an account write in the right range. |
| **A row that the first entry writes** | Chosen. It is in the hash chain, in every image and in a rebuilt cluster, with no new state in the vault. A history from the first release has none, and "none" also differs from a new cluster's row. |

The recovery row does the same for epochs. The first attempt broke leases on new shards: the first entry is often the roster's, which
was recognized by having exactly one mutation.

Refusing every unopened epoch had two side effects. A new copy that replayed a peer's history stopped at each old boundary, so a copy now
crosses one with the image of a peer that has signed an epoch beyond its head. A peer's history alone is not enough: an empty copy accepts
any image, and would have ended the alarm everywhere. And `vault epoch open` became routine, while it cost every selected shard a permanent
gap, forked or not. A pending epoch is now withdrawn when a store whose own position is on the chain extends it.

**Left.** All stores can return to older disks together with their memory, and so start no epoch. If they also pass the head and
truncate before the vault sees them, that is an ordinary gap. A restore applies the vault's revocations across any gap.

## An opened epoch must outlast the copies

**Problem.** `tessaly verify --seed 502 --gateways-per-zone 1 --duration 7m` refilled all three copies, one after another, after several recoveries.
Two raised a false `fork`, and at the next recovery signed a permanent boundary over minutes that the third had.

**Cause.** The first guess was that they never asked the third copy. They did, but it had been refilled too. A copy that crossed an epoch with a peer's
image signed no epoch, so it had the history without the operator's acceptance, and answered that it had nothing to offer.

| Option | Result |
|---|---|
| Let any peer's longer history end a fork | An empty copy accepts any image and then backfills the old history, so it would end a true alarm. |
| Catch up from the peers before starting a pending epoch | It delays the archiving of new writes by the whole refill, and does nothing about a peer that is down at that moment. |
| **Sign the epoch when a peer's image crosses it, and backfill boundaries** | Chosen. The copy starts the epoch at once, and takes the earlier epochs from its peers like any gap. |

A boundary takes no image of its own epoch. The copies' first images are moments apart, so each recovery would have transferred a whole shard for nothing.

**Left.** A copy that starts empty while no peer answers takes a store's image and signs no epoch. If it is the last copy with the history, the others need one more
`vault epoch open`, and then backfill from it.

## Revocations that only the vault has

**Problem.** Three commands went ahead with a warning or a sentence in the manual, and each made a revoked token valid: `recovery accept` after
`force --without-vault`, a restore across a recovery while the one copy with the revocation was down, and `trust-disk` while no copy was reachable.

The recovery row now says that the vault took no part, the next finished restore clears that, and the shard's leader refuses the acceptance until then.
A check in the command alone would not cover the API, or two operators at two terminals. A call that lets the vault write revocations without a job was
rejected, because a vault certificate could then revoke everything at any time. So `accept` runs an empty restore.

Requiring every copy for each restore with a gap would block restores for 14 days after any gap whenever a zone is down. It is required only where the restore
can undo a lost revocation, or lets a quarantine end.

## Commit times

**Problem.** Two zones' clocks were an hour ahead for a few seconds. Commit times never decrease, so for the next hour they advanced by 1 ns per
entry. A restore to the true time of a later write selected the state before the step, removed that write, and reported success.

| Option | Result |
|---|---|
| Select by the earlier of commit and receipt time | A write just before the target arrives after it, so the restore still removes it. Including the next frame keeps a write from just after it. |
| Refuse wherever entries arrived late | Lateness is also what a lagging vault sees, and that history is right. |
| **Sign the intervals that the evidence contradicts, and refuse them** | Chosen. |

An entry that arrives over 2 s before its commit time opens an interval. So does a run of 1 ns steps that keeps arriving for a second and is
over 2 s old, which is a clock stepped back. The interval ends when commit times follow a clock again.

- A target in the vault's future can only be a commit time, and is allowed.
- The wrong clock may be the vault's, which must not cost the history. `vault clock accept-commit-times` lifts the refusal.
- A refilled copy has only late receipts, and would have served the restore that the others refused. It adopts a peer's interval if it received
  both ends over 30 s late. Adopting unconditionally would let one copy's clock block all.
- Manifests of the first release list no intervals. If they count an early entry, the frame after the target is read and judged.

**Left.** A clock that stays behind once commit times have caught up with it looks like lag. So does a step that no copy saw within its length.

## Damage, holds and volumes

- A failed read names its segment's range at once, and the repair task verifies and signs it. Signing in the read was rejected: building an
  image reads under the maintenance lock, and signing reads every manifest.
- The bucket's legal holds follow the signed holds in the background. The first held manifest is signed before any is set, so a node that lost
  its disk still removes them. The cursor is in memory, because the index can lose the write that resets it.
- An older copy beneath a mount point cannot be told from the loss of the newest manifests, so the operator decides, with a flag. Removing the checkpoint
  instead would drop the holds and the retention that only it still has.
- An S3 object has one legal hold for all parties. A tag, written before the hold, records that the vault set it.
- A marker file would be copied along with a volume, so the directory store remembers one object per shard instead. If that object's directory
  is gone or on another device, the volume has vanished; the store never removes a directory.
- minio-go replaces an Amazon host by its own table's. Its acceleration setting is the only override, and rejects bucket names with a dot, so
  the transport also refuses any other host. This was tested against a mock transport only.
- An image at the end of a gap kept the gap's estimated end, so the status listed restorable times inside the gap. `tessaly verify` found this.
