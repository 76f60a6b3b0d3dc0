# One generator of varied data

## Problem

The first release could not restore an ordinary JSON document. Every restore test and benchmark wrote random bytes, which are stored raw, or
documents below the size at which compression starts. The load generator wrote compressible documents, but never into a range that it restored.
The same uniformity hid the index's size: all accounts shared 64 scope lists, so the lists cost nothing.

## Decision

`internal/devtools/dataset` computes every name, list and document from a seed and an index. The load generator, the restore benchmark, `verify`, the demo
and the tests use it.

| Option | Verdict |
|---|---|
| Generate once and store the records | 30 million tokens and their documents do not fit beside three nodes, and a second process could not verify them. |
| One seeded random stream per record | Simple, but a sorted list then needs a draw, a sort and an allocation for each of 180,000 answers per second. |
| Hash each attribute, and draw element i of a list from the i-th part of a sorted vocabulary | Chosen. The list is sorted and distinct by construction, and one element can be computed alone. An expected name and scope list take 180 ns, without allocation. |

- **Scope changes.** The verifier detects a stale answer by the version that an account's scopes reveal. Uniform data spells it out in a scope. Here a
  version shifts the last scope within its part of the vocabulary, and a token's own list never includes that scope. So an issue cannot race with
  a scope change, and a check can name a scope that is granted in every version. An answer that is stale by a multiple of at least 64 versions would pass.
- **Documents** are valid JSON, copied from a corpus in whole statements, or fresh ChaCha8 output. Slices of one random corpus would be free, but
  two documents could then overlap, and block compression would find that. A document costs 8 to 9 µs on average, 1.3 to 1.6 GB/s.
- **Mean size.** The distribution has the standard load's mean of 12 KB, so the two loads write the same number of bytes. They do not store the same
  number: 100 MiB of varied documents, 24 of them from the boundary list, were 40 MB in a restore's report.
- **Boundaries.** One document in 250 is from the explicit list, and a restored range starts with the whole list, so that a small test covers what
  only a long run would reach by chance. The test finds the encoder's boundaries by bisection instead of importing its constants, and fails when one moves
  or appears. It cannot do that for the layers below, whose thresholds apply to a stored form inside a message. The list brackets those with an
  incompressible document 4 KiB below each.
- **Batches** were sized by the mean document. With a tail up to 1 MiB such a batch can exceed the 8 MiB limit, so it is split by its actual size.

The uniform load's names, scopes, documents and rates are unchanged. Only its secrets differ.

## Secrets

A secret was three SplitMix64 outputs, one for each field of the token's key, under one 64-bit salt. SplitMix64 is a bijection, so one token gave the
salt; and even without that, the parts of known tokens combined into others. It is now SHA-256 over a random 256-bit key and the fields. AES would be
faster per block, but through `cipher.Block` its buffers move to the heap, and a token needs a SHA-256 for its ID anyway. The state file has version 3.
It is not migrated: its tokens are the derivable ones, and they expire 12 hours after their load.

## Interrupted runs

A benchmark returned no report with an error, and the demo and `tools/peers` also tested their error before their wrong answers. All three now
report wrong answers first, so that an interrupt or a failed restore cannot hide one.

## Faults and other versions

- `delay-node` adds 30 ms to each direction. 60 ms each way would exceed the 100 ms from which the first release treats a node as slow, and so hide
  the problem. On that release, at 20,000 checks/s and 600 writes/s, the other zones' revocation p99 went from 40 to 213 ms and their check p99 from
  4 to 41 ms (one run, 150,000 tokens, a busy host).
- `--failover` stays off by default, also with a fault. The minority's refusal is only visible without it, and a changed default would make the same
  command incomparable between commits.
- `--server-binary` runs the other version's own `dev up`. Writing its configuration files with the current code would give it keys that it rejects,
  and the current defaults, such as the lease duration, which are the very thing to compare.
