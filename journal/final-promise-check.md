# The final check of the promises

A language model that had written none of the code listed the promises of the requirements and of `docs/`. It then recorded what clients
sent and received under load and faults, with 3, 6 and 9 voters, and checked the record against each promise. The nodes were separate
processes of the unchanged executable, on six shared cores of one machine.

**No acknowledged write was lost, and no power loss, full disk or stopped clock made a revoked token valid.** Directed tests found two
ways in which a revoked credential was accepted, and three smaller bugs. All five are [fixed](#finds), and the same tests now pass.

## Method

Earlier testers had only killed processes, which leaves the page cache intact. This check added three faults.

| Fault | How | Control |
|---|---|---|
| Power loss | Each store and vault node had its own ext4 image. The nodes were stopped, their file systems shut down without a flush of the journal, and their runtime directories emptied. | An unsynced marker file was lost every time. A build whose Raft log lacked `O_DIRECT` and `O_DSYNC` lost writes in its first power loss, and the vault contradicted it. |
| Full disk | The same images were filled until 0, 1 or 20 MiB remained, on one zone, on all stores, or on the vault. | Nodes exited with `no space left on device`. |
| Stopped clocks | A node was paused, and its `clock_gettime` was redirected in memory to subtract the pause from the wall, monotonic and boot clocks. Its wall clock was corrected later. | The node reported that its clock differed from the majority's. |

Power losses hit a zone, the vault, every machine, and the two zones that had committed without the third. They also hit a start, a
checkpoint, a change of `voters_per_zone`, a disk's replacement, a copy's refill and the approval of a recovery.

Three independent sets of clients made the records. Only the first is in this repository.

- **Verify** is `tessaly verify --config`, attached to the cluster that had those faults.
- **The HTTP recorder** ran beside it, over HTTP, through every gateway, a self-joining gateway and the agent. It kept the times at which each
  credential's revocation was sent and acknowledged. An acceptance after the second, or a refusal before the first, was a violation.
- **The replay checker** is an earlier model-written recorder. It takes each account's order of writes from the vault, and requires every reply to
  match some version in real-time order. It had its own cluster, with kills, pauses, partitions, and older or empty disks.

The vault wrote an index file for every manifest, and one copy had only `seeds`. After the load came a forced recovery from a stale zone and
a rebuild, each with a power loss and the loss of a local index, and then a restore to a time before both. The HTTP recorder used every credential
again after each step.

## The promises

| Promise | Source | Checked by |
|---|---|---|
| No crash, pause, failover or power loss loses an acknowledged write. | Requirements, `durability` | All three |
| A write needs two zones, and a minority refuses writes and checks. | Requirements, `minority_refusal` | All three; the HTTP recorder also on an idle cluster |
| No gateway accepts a token after its revocation, even after a failover, restore or recovery. | Requirements, `revocation` | All three, for tokens, rotations, accounts, their tokens and prefixes |
| A gateway that cannot prove its freshness refuses. | Requirements | Requests that waited in a paused node's sockets, with and without stopped clocks |
| An admin token works until its revocation, and no longer. | `admin_revocation` | Verify, the HTTP recorder, the paused node |
| Revoking a client secret or rule revokes its tokens, also those being issued. | `parent_revocation`, workloads.md | Verify, and the HTTP recorder, whose issuances raced with the revocations |
| An error is never reported as invalid. | `false_invalid` | All three; the HTTP recorder at `/v1/check`, `/v1/auth`, introspection and TokenReview |
| A token is valid until its expiry, and no longer. | `expiry` | All three, and the paused node |
| One account's operations are linearizable, and a stale read is at most 2 s old. | `linearizability`, `staleness` | Verify, the replay checker |
| Invalid reasons, revisions, batches, rotations and imports follow their rules. | semantics.md | The models of verify and the replay checker |
| A repeat returns the first result, and an old attempt has no effect. | `idempotence`, `attempt_expiry` | Verify; repeats also by the replay checker and the HTTP recorder |
| A prefix revocation covers earlier tokens, and none issued after its reply. | semantics.md | The replay checker, and the HTTP recorder's replacements |
| The registry serves without a zone or the vault, and recovers by itself. | Requirements, `availability`, `recovery` | Writes and checks during such faults; a healthy status after every fault |
| More voters survive more, and their number changes online. | replication.md | `tessaly verify --faults all`; changes under power loss |
| An older or empty disk is verified before it votes. | replication.md | The replay checker, `tessaly verify --faults all` |
| Stores that all return to backups refuse while the vault runs. | guarantees.md | A directed test, with vault nodes that had only `seeds` |
| Every write reaches the vault in order, or the gap is reported. | Requirements, `vault_completeness` | Verify, the replay checker; the HTTP recorder found its writes' commit times in each copy |
| No live credential changes the history. | Requirements, `vault_immutability` | Verify; `vault verify` at the end |
| A restore yields the target's state under every later revocation. | Requirements, `restore_result` | All three; the HTTP recorder across two recoveries, and after an early sweep |
| A recovery without the vault gets its revocations back. | disaster-recovery.md | 32 revocations of eight kinds that the vault had in index files |
| `vault events` lists each write once, in order, and a cursor resumes on any copy. | investigation.md | A consumer that was killed repeatedly, against each copy's listing |
| `token revoke --issued-by` revokes a principal's tokens and their descendants. | investigation.md | The HTTP recorder, with rotations, client secrets and exchanges |
| A used credential is never listed as `unused`. | investigation.md | Checks and three uses of a client secret, through crashes, new disks and full disks |
| Any key set replaces an issuer's keys, about once a minute. | workloads.md | Seven ways to withdraw a key, and one key that stayed |
| The agent caches nothing, and replaces a revoked token in its file. | agent.md | Verify, the replay checker, the HTTP recorder |
| A gateway joins by itself, and a checkpoint never makes it stale. | deployment.md | Restarts with current and older checkpoint files |
| No node crashes or logs a token. | `node_health` | The exits and logs of the HTTP recorder's cluster |

## Counts

This is the last run, on cefe1ac8. It found no violation. Faults were drawn at random, so not every kind ran at every size.

| | 3 voters | 6 voters | 9 voters |
|---|---|---|---|
| Fault episodes of verify and the HTTP recorder | 18 | 15 | 13 |
| Of these, with power losses | 8 | 5 | 5 |
| With full disks | 4 | 4 | 3 |
| With stopped clocks | 1 | 1 | 1 |
| Disks that lost power | 68 | 90 | 93 |
| Verify: operations | 84,103 | 105,428 | 109,929 |
| Verify: restores | 22 | 15 | 8 |
| HTTP recorder: acknowledged writes | 2,792 | 2,506 | 2,331 |
| HTTP recorder: revocations | 339 | 295 | 285 |
| HTTP recorder: answers | 18,766 | 16,924 | 16,294 |
| Of these, after a revocation or a removal by the restore | 10,140 | 9,044 | 8,849 |
| From the token endpoint | 2,980 | 2,786 | 2,657 |
| From the agent | 3,080 | 1,780 | 1,148 |
| From the self-joining gateway | 3,913 | 2,132 | 1,552 |
| HTTP recorder: requests to a minority | 9 | 56 | 48 |
| HTTP recorder: completed runs of `--issued-by` | 30 | 31 | 32 |
| HTTP recorder: events compared | 2,591 | 2,230 | 2,099 |
| Replay checker: faults | 9 | 7 | 9 |
| Replay checker: writes | 3,425 | 2,517 | 1,818 |
| Replay checker: other replies | 19,959 | 16,817 | 16,730 |
| Replay checker: accounts that it could not decide | 2 | 0 | 0 |
| Replay checker: repeated applications of a prefix revocation | 2 | 0 | 0 |

On a9729022, `tessaly verify --faults all` also passed for four minutes at each size, with 544,435, 706,073 and 505,876 operations, and 40, 34
and 18 faults. On d4b50862, it passed with leases and six voters, with 145,599 operations, and so did an earlier run of this whole procedure.

## Finds

| Find | Seen | Without the trigger | Outcome |
|---|---|---|---|
| A revoked token was valid for seconds after every store returned to a backup, if the restarted vault's first three seeds were silent. It asked one at a time, and the stores wait only 5 s. | 5 of 5 runs | 0 of 6 with up to two silent seeds | [Fixed](cold-start-hold.md) |
| A revoked client secret authenticated a token exchange on a gateway that lagged. It gave no more than the subject token did. | 4 of 4 with a 300 ms delay, 1 of 4 with no fault | The other grant and `/oauth2/revoke` always refused it | [Fixed](token-endpoint.md) |
| Used tokens were listed as `unused` after the stores had exited on full disks. They had acknowledged uses that they could not append. | 2 of 6 rounds | 0 of 12 with the fix | Fixed. A token from the 10 s before tracking restarts can still be listed, which is documented. |
| An issuer that published `{"keys":null}`, as Go encodes an empty set, kept its withdrawn key. | For all 80 s of the test | Six other withdrawals worked | Fixed |
| The agent left `token_id` empty in a valid result. | Every time | A gateway set it | Fixed |
| A gateway whose clocks had stopped accepted a JWT that expired during the pause. Tokens, secrets and admin tokens were refused. | Every time | Never after a plain pause | Documented |
| If a zone's disks are lost and the other stores lose power before they are replaced, the shards wait for `trust-disk`, which then loses nothing. | 6 of 6, at all sizes | One lost disk with six or nine voters needs no operator | Now the assumption *Replacement* |
| A second rollback of every store, after a recovery, reports `missing_since` as 1970. No further token was revoked. | Every time | The first reports the right time | Documented; it errs toward caution |
| `tessaly verify` reports lost writes once the disks of a quorum are short. Its model lacks the early sweep of deleted accounts. | 396 reports in one run | None in the runs without that fault | Documented; such faults now follow its recording |
| A line of `vault events --follow` can lack `principal_account` while the vault has faults. | Tens of lines a run | The copies' later listings had it in the case inspected | Documented; the lookup is best effort |

**A repeated prefix revocation breaks no promise.** The replay checker used to report every prefix revocation that a shard applied twice.
[Semantics](../docs/semantics.md#prefix-revocations) allows that for the repeat of an incomplete call, and the requirements do not ask for a single application. What callers
rely on is that nothing applies after the reply. The replay checker now reports that instead, and treats each application as a write.

**The tester's own mistakes.** The 396 reports looked like a loss at first. Every token that a fresh read had missed belonged to a deleted account,
had been deleted itself, or lay in a restored range. One false invalid came from deriving an expiry from the commit time of a slow issuance; the HTTP recorder now reads it
from the token ID. The first test of last uses mixed the bug with the 10 s margin, and so still failed after the fix. I expected a node with
stopped clocks to accept an expired token, but the replies of the barrier carry the stores' time.

## Not checked

- The required scale: 30 million tokens, 180,000 checks/s, a 40 GB restore, 14 days of history, and a vault that is 10 minutes behind. These runs had
  a few thousand requests a second at most, and lasted minutes.
- A device that reorders or tears writes, or any file system but ext4. The emulated power loss keeps whatever had reached the device.
- A real hypervisor. The kernel's timers and TCP kept running during a pause, and no pause lasted a minute. Stopped clocks were not combined with leases.
- S3 buckets, retention, legal holds, upgrades, permissions and grants, quotas, the console, and a seed name with several addresses.
- Writes during the HTTP recorder's recoveries, and partitions of the self-joining gateway or of the copy with `seeds`, whose links bypassed the proxy.
- `--issued-by` with a federation rule or a certificate as its principal, and `--diff-file`.
