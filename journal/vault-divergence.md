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
- A marker file would be copied along with a volume, so the directory store remembers one object per shard instead. If that object's directory
  is gone or on another device, the volume has vanished; the store never removes a directory.
- minio-go replaces an Amazon host by its own table's. Its acceleration setting is the only override, and rejects bucket names with a dot, so
  the transport also refuses any other host. This was tested against a mock transport only.
- An image at the end of a gap kept the gap's estimated end, so the status listed restorable times inside the gap. `tessaly verify` found this.
