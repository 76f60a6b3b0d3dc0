# Vault retention and gaps

These decisions were reasoned and tested with an injected clock. None has a performance measurement.

## What may expire

Commit times come from the cluster, which may be compromised, so they cannot shorten retention. An image can become the
floor only when both its creation by the vault's clock and its commit time are older than the retention. The new floor is
signed before anything is deleted; otherwise a verifier could not tell expiry from loss.

## Clock jumps

Comparing wall and monotonic time detects a jump while the process runs. Nothing spans a reboot, so a start more than an
hour after the last manifest also suspends expiry. That gives a false alarm after a long shutdown, which costs only disk.
Ingest and locking continue meanwhile, because objects written during the alarm need protection too.

A backward jump looks harmless but is not: objects stamped 15 days early would expire as soon as the clock is corrected.
So the recorded time never falls behind the monotonic clock's prediction.

The check runs inside every manifest commit, not in a periodic task. Otherwise a manifest could store the new time before
the task noticed, and a restart would then accept it. Repeated restarts that each shift the clock by under an hour are not
detected; a bucket's locks still hold against that.

## When a gap is permanent

Taking a store's image and declaring loss are separate steps. The image is taken as soon as the next entry is unavailable,
so that new writes are protected. The gap becomes permanent only when every store and every other copy has answered that it
lacks the entries. An unreachable one keeps it temporary, which is true, although a dead store does so until it is removed.
If another copy has only a later part, the vault takes that copy's image too, and the gap shrinks to what nobody has.

The stores' remaining entries between their truncation point and the image are not pulled. No image precedes them, so they
would make no time restorable, and the reported gap would no longer equal the interval in which a restore is refused.

A backfill that closes a gap discards the imported image after it. The first version kept it as the base of all later
states, so a store could have planted rows by claiming a truncation, with no gap left to show for it.

## Forks

A contradicted chain stops the shard, and the node stops acknowledging it. The stores eventually truncate, which would look
like an ordinary gap and admit the forked history through an image, so the fork is remembered until an operator opens an
epoch. It was first remembered in memory only, and is signed since the [review](review-vault.md).
