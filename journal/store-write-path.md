# The store's write path

## Problem

A revocation should be acknowledged in 15 ms at p99 while documents, bulk loads and restores go through the same Pebble
database. Early experiments with Pebble showed single commits that blocked for 260 to 560 ms under sustained writes. A state
machine that writes Pebble and then answers would pass each such stall on to revocations, to the validity stream and,
through overdue acknowledgements, to leases.

## Decision: two stages per replica

The Raft host's apply callback only decodes the entry, verifies the hash chain and hands the validity changes to
the gateways' streams. A second goroutine writes Pebble from a queue of at most 256 MiB. The write is already
durable in the Raft log, so its release does not need Pebble. The leader evaluates against an overlay of the
entries that Pebble does not have yet.

The tests set the apply delay to one hour, and writes, rejections, streams and grants still complete. The
single-stage design was not built, so there is no measured comparison.

What it costs:

- The Raft host believes that an entry is applied when it is only queued. A snapshot must therefore be opened by
  a task in that queue, and an installation must drain it.
- The delay hook sits in the second stage. In the first, it would also delay configuration changes, and Raft
  does not campaign while one is unapplied.

## Smaller decisions

**Every request gets an entry.** A rejection must wait for the release of an entry proposed after its
evaluation. Sharing another request's entry would save about 100 bytes, but the commit time in its result would
then belong to no entry. One rule for all requests is simpler.

**A refused proposal discards only itself.** The first plan was to drop all in-flight state after any failed
proposal. That is wrong: earlier proposals of the term are still in the log and will commit, so the next entry
would reuse their sequence and be skipped. The host's `Propose` reports a definite failure, so the leader rolls
back exactly the refused entries. Its own proposal can then never break the chain, and if one does, the store
stops.

**A late leadership report.** The first version ended a term only when the host reported a new one. That report
can come after entries of the new term, which the deposed leader would have released without knowing its
successor's leases. Found by reading the host's contract, not by a test. The first entry of a later term now ends
the term.

**Entries are found by binary search.** The vault and gateways ask by sequence, and the log is indexed by Raft
index. An index row per proposal would add a Pebble write to every commit, and range deletions to every
truncation. Each proposal carries its first sequence instead, and a reader searches once and then reads on.
Skipped proposals would mislead the search, so the applied record lists their indexes.

**The vault's feed polls.** Waking three feeds on every commit would add work to the commit path for a reader
whose lag target is 2 s. They look every 20 ms.

**The overlay serves `Get` only.** A version that also merged scans and range deletions was written and then
removed: the sweep is correct on applied rows alone, and a merged scan walked the whole overlay.

## A test that failed for another reason

The full-queue test failed with "not the leader" in 3 of 6 runs under the race detector on a loaded machine. The
likely cause is that the Raft host moves leadership away from a store whose fsync is four times slower than a
peer's, which a busy scheduler produces even on in-memory disks. A bulk load with three stores on one real disk
logged such handovers at 17 ms. The test cluster now pins the leader through the host's `CanLead` hook; no assertion changed.
