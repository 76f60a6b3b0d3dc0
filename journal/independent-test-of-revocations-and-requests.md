# An independent test of revocations, request IDs, grants and restore plans

A model that wrote none of these changes tried to break them. It used `tessaly dev` clusters on three shared cores, through the
JSON API and the command line. Each scenario ran once unless a count is given. The scripts are not in the repository.

## Found: a plan still said that a thief's withdrawn writes stay

[The first fix](reinstated-writes.md) reported access that a blocked principal wrote last, and that an unblocked one removed. With
`--block JOB --block THIEF`, four other histories printed `EARLIER WRITES THAT STAY`, and the restore then returned the thief's token
or scope. The control, in which an operator had deleted the token, was reported correctly.

| History | Cause |
|---|---|
| The job deleted the thief's token, or removed its scope | The remover was blocked too. |
| An operator deleted the account of the thief's token | The token's own row never changed. |
| An operator wrote the account's document after the thief's scope, and later removed the scope | The thief was not the last writer. |

The vault now counts any remover except the writer itself. An exact answer for the last two needs the history of every account
that regains access, and of all its tokens. That was not built, because of its expected cost in a large restore. Instead the plan
and the confirmation say that a named principal's earlier writes *may* come back whenever an account regains access and another
principal's writes are undone. This can warn needlessly. Writes that only their own principal has removed are still listed as staying.
A test that is now `TestBlockedPrincipalsUndoneWritesReturnOnlyIfAccepted` failed before the change.

## An acceptance while the intact shards are down

Four of eight shards lost an acknowledged prefix revocation, without a vault. The stores of the other four were killed before
`recovery accept`. It succeeded without naming them, and all 19 covered tokens of the recovered shards were valid, in 2 of 2 runs.
They were revoked at the next check, 15 s after those stores had started. With the stores up, none was ever seen valid.
This was first left as part of the accepted loss, but the operator had no way to know that starting a store would have avoided it.
The command now refuses until every other shard has a leader, names the unreachable stores, and takes `--allow-missing-copies`, as for a missing vault copy.
Any reachable replica would have been a weaker condition, because a follower may lack the revocation.

## No violation

| Scenario | Result |
|---|---|
| Prefix revocations with one or three concurrent calls per ID through three gateways, with continuous issuance, under cut links, kills and pauses | 106 revocations, 78 failed calls, 4,326 tokens checked. All replies of an ID agreed. |
| The same with two of three stores at e4225d2 | 56 revocations, 52 failed calls, 1,132 tokens checked |
| A link heals 5 s after an interrupted call, before the repeat (twice) | The repeat revoked all 30 tokens from between the calls. No late part arrived, so its replay was not exercised. |
| Repeats after a recovery, of a lost, a split, an unanswered and a surviving revocation (three runs) | The first three covered every earlier token, and the last spared its 32 replacements. |
| 36 batches that revoke native, imported and unknown secrets, sent twice with half of the shards down and twice afterwards | No committed result changed, and all 36 were revoked. At the default rate limit, the repeats used up the caller's 60 revocations, as documented. |
| A batch of 600 issuances, repeated with a renewed admin token, under three forms of ID | Refused |
| Writes after a forward step of 6 minutes, and after an outage across another | They resumed, and a repeat was replayed. This is now a test. |
| `tessaly:grant`: creation, update, removal and addition in one batch, recreation, issuance, withdrawal, a certificate, the prefix `tess` | No foreign or reserved scope was added. The rule is off until the last node is upgraded, as specified. |
| Zero, null and empty `if_revision` and `scope_subset` in bodies, queries, batches and imports; both fields during an upgrade | Refused. Some errors start with a stray `callback:`. |
| `matched_nothing` for names, prefixes, IDs and digests | Correct. A deleted token matches by its ID, but not by its SHA-256. |
| A restore of tokens that were revoked by digest, with one of three nodes upgraded, and with only the vault left at e4225d2 | None was valid. In the first case some were not recreated, as before the upgrade. |
| Malformed history filters, hosts and endpoints; empty imports; empty and repeated introspection fields | Refused, or answered under every given requirement |

One run of the first scenario used e4225d2 on every node by mistake, because `dev start` takes the executable from the cluster's
manifest. It flagged 5 of 117 revocations. The check is stricter than the specification, since it also flags the replay of a complete
call whose reply was lost, so not all five need be that release's bug.

## Review of the replaced tests

The names of all tests were compared with those of e4225d2. The changed ones for these features were read.

- Two tests of rotations had been lost, because a new test overwrote their file. They are back, and pass.
- The test of an interrupted prefix revocation no longer compared tokens with the reported commit time. It does again.
- The case of a shard that has only the later of two prefix revocations had been dropped. It is back, and now expects a revoked
  token, because each attempt is merged.
- `countApplications` allows nothing after a reply, and no second application of another write. It allows three for any call of
  the Go client, since the history does not show that client's repeats.
- The tests of the median index limit, of cancelled restores and of digests, and the model's `MergeTimes`, are as strict as before
  under the new promises.

`withholdReuseRejections` had no test. A test on processes that cut a link for 1.2 s passed without that function, probably because
the gateway then refuses the write itself. It was dropped for a unit test, which fails without the function.

## Not tried

Leases; a recovery with a vault or during an upgrade; backward clock steps; the expiry of a prefix revocation's request rows;
grants among a restore's kept writes; raw gRPC with the new fields through an old gateway; the proxy files; name resolution,
readiness and the index limit.
