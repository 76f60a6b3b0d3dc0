# Vault retention and gaps

These decisions were reasoned and tested with an injected clock, in process and on real processes.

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

## A test clock for real processes

Twenty days must pass on both of the vault's clocks, or the jump detection suspends expiry. A call like the live nodes'
`SetFaults` would have added an operation that shortens history to a listener that must have none, and would not survive a
restart. The offsets are instead read from a file that only the node's own configuration can name.

The test runs 20 days, four clock jumps and three restores in about 37 s. Building it showed two faults:

- After a backward jump, an image's age was its distance from the wall clock, but its date came from the clock that ignores
  backward steps. Every new image was therefore due again a minute later. Both now use the same clock.
- The jump detection compared two readings taken one after the other, so a long pause between them counted as a jump.

The first bound for a narrow restore, four bytes read per restored byte, was a guess, and the first run gave 4.16. The
next gave 3.17 from segments alone, probably because the metric also counts the frame that a copy reads to compare heads. With one
copy running, two runs gave 1.20 and 1.19 from segments, and 2.90 and 2.89 from the index, which the plan and the job each
scan for the 14 undone writes per account. The test's bounds are 1.5 for segments and 5 in total.

On two cores the background writer then failed with "already exists". A clock step moves leaders, the write was retried,
and a simulated day had passed between its attempts, which is beyond the life of a request ID. That was the test's fault, so
a background write that overlaps a step may now end with that one error ([review](review-speed-work.md#changed-tests)).

## Long outage and memory

`TESSALY_VAULT_OUTAGE=10m go test ./tests -run TestVaultOutage` passed once, in 660 s, on a heavily loaded 32-core machine.

Five loads of 220,000 records into a local cluster of three shards grew one vault node's index from 44 to 350 MB. Its resident
memory after each was 256, 269, 237, 218 and 274 MB. That is one run and a short history.

## When a gap is permanent

Taking a store's image and declaring loss are separate steps. The image is taken as soon as the next entry is unavailable,
so that new writes are protected. The gap becomes permanent only when every store and every other copy has answered that it
lacks the entries. An unreachable one keeps it temporary, which is true, although a dead store does so until it is removed.
If another copy has only a later part, the vault takes that copy's image too, and the gap shrinks to what nobody has.

At first the stores' remaining entries before the image were not pulled, because they make no time restorable.
[They are now](vault-backlog.md#the-end-of-a-gap).

A backfill that closes a gap discards the imported image after it. The first version kept it as the base of all later
states, so a store could have planted rows by claiming a truncation, with no gap left to show for it.

## Forks

A contradicted chain stops the shard, and the node stops acknowledging it. The stores eventually truncate, which would look
like an ordinary gap and admit the forked history through an image, so the fork is remembered until an operator opens an
epoch. It was first remembered in memory only, and is signed since the [review](review-vault.md).
