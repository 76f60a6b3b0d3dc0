# Applying a restore from the vault

**Problem.** Send the differences between two states of a range to every shard leader, fast enough for 300,000 accounts
in 15 s, with bounded memory, and so that any process may die at any time. The vault has three copies that share no
consensus.

## Who sends

| Option | Outcome |
|---|---|
| The command streams the differences | Not built. The job would die with the operator's terminal. |
| A lease per job in the live cluster | Not built. It needs more replicated state, and protects nothing: the cursor already makes two senders safe. |
| Every copy sends everything | Not built. It triples the reads and the traffic. |
| Copies rank themselves per shard, and watch the cursor | Chosen. |

The copy of rank r starts after r × 4 s without cursor movement, and goes back to waiting when a reply shows a cursor
beyond its own batch. Ranks rotate by shard, so the copies share the work: in five restores of 12 shards each copy
started exactly 20 transfers, so there was no needless takeover. The costs are a delay of 4 or 8 s for the shards of
copies that are down, and that two senders in exact lockstep do not notice each other, which wastes only bandwidth.

## Batches in flight

The first intention was several batches in flight per shard. The cursor rules that out: a batch that overtakes another
makes the leader skip the earlier one. A transfer instead overlaps scanning, reading and committing, with one batch at
each leader. To see whether that window limits throughput, the batch size was tripled. The runs alternated, each on a
new local cluster, and restored 8,000 incompressible documents of 64 KiB (525 MB):

| Batch | `restore run`, seconds |
|---|---|
| 1 MiB | 3.01, 2.98, 2.57 |
| 3 MiB | 2.59, 2.75, 3.38 |

The difference is within the noise; the machine had a load average of 33 to 56 on 32 cores, mostly from other processes.
`dd` with fsync wrote 1.3 to 1.6 GB/s between the runs. Each restored byte goes to three Raft logs, three state databases
and three vault copies, so 174 to 204 MB/s amounts to 1.6 to 1.8 GB/s, part of it after the job has closed. That points to
the one shared disk as the limit, so the batch stays at 1 MiB, which delays other writes least. Two earlier runs on a
cluster that already held data took 2.5 and 3.5 s. With a disk per node the window may become the limit, at 1 MiB per commit
per shard. That was not measured.

300,000 deleted accounts took 2.30, 2.37 and 2.78 s, of which 0.95 to 1.30 s were between the fence and the last shard's
finish; the rest is mostly the plan. That is 108,000 to 130,000 accounts/s. All runs timed `restore run` from start to exit
on the default local cluster (3 stores, 3 vault copies, 12 shards, 2 ms between zones), without client load.

## Memory

The index yields an account's rows as account, tokens, account documents, token documents, but the safe order of steps
is removals, account with its document, tokens with their documents. Buffering a whole account is unbounded, and a
scan per kind multiplies the cost of every restore. So up to 8,192 changed rows of an account are buffered, and a larger
account is scanned again for each stage. One step generator reads either source, and its test runs with buffers of 0, 4
and 8,192 rows, from history and from live rows, against a naive comparison of two maps.

## Pitfalls

- The first gap test cut the vault off and then truncated the stores' logs. The restore into the supposed gap succeeded,
  and correctly so: the stores had already sent those entries, and the connection delivered them when the partition
  healed. The test now stops the vault's processes.
- Slowing down whenever ingest lags would make a restore crawl just when the vault's disk is full. The pacer waits only
  while the archived head still advances.
- A plan from the archived head alone misses the last half second, which is where an operator who plans right after a
  mistake looks. So the plan reads each leader's position and waits for ingest to reach it.

## Details of the plan

- `reinstated_writes` covers the fields that an earlier restore changed back, and access that a `--block` principal wrote last and another principal removed.
- The search for `earlier_writes` goes back for at most 3 s of its own running time, or to a gap that every copy has. It matches names by their first two components. The confirmation warns that these writes may come back if an account regains access and another principal's writes are undone.
- `restored_bytes` is an estimate, with documents in their stored form. `--changed-by` does not narrow `kept_revocation_count`.
- A revocation that a copy sends before a job spares later records, unless the job returns to that revocation's own history.
- A store counts as overloaded for pacing also when its commits take three times as long as before. A cursor in the shard makes a repeated batch harmless, and a restarted vault node resumes from `approvals/JOB.json`.
