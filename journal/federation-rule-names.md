# Rule names are claimed on every shard

A federation rule is a row on its account's shard, but its name is global, and only the gateways' indexes have all names. So two creations could
take one name, and two attempts of one revocation could [find different rules](bug-delayed-rule-attempts.md). The options were compared by reasoning.
Only the chosen ones were built, and that entry has their times.

## Creation

| Option | Verdict |
|---|---|
| Create, list again, and revoke the own rule if another has the name | A crash in between leaves both, and both may lose. A delayed attempt could revoke an acknowledged rule because it sees a later loser. |
| A row on the name's shard that points to the rule | Revocations by ID, restores, the sweep and recoveries would each have to keep it true across two shards. Existing rules have none. |
| A lock with a timeout on the name's shard | It depends on clocks, and a crash blocks the name. |
| **A claim on every shard, which ends the earlier claim there** | Chosen |

A creation claims the name on its account's shard, then on all others, and then lists the rules on a current index. If none has the name, it sends the
rule with the commit time of its first claim. The leader accepts it only if that claim is still its last.

Suppose that A and B both commit, and neither sees the other's rule. B's claim on A's shard then precedes A's rule. It did not end A's claim, so it precedes
that too. Likewise A's claim on B's shard precedes B's own. Each claims its own shard first, so these orders form a cycle. A first draft sent all claims at once,
and has no such cycle: each could overwrite the other's claim and commit.

Both may lose, and then claim again after a random delay, up to eight times. A claim is a request row, so it needs no new kind of row and expires by itself.
A missing claim refuses the creation. If the list has the name, the gateway sends that finding instead, and the account's shard stores it as the request's result.

## Revocation

| Option | Verdict |
|---|---|
| The client resolves the name, and revokes the ID | It protects only the Go client, and revokes nothing while any shard is down. |
| Record the request on the rule's shard | A delayed attempt can find a replacement on another shard. |
| Record the resolved ID on the name's shard | That shard's outage would prevent every revocation of the name. |
| **Record the request on every shard** | Chosen |

Each shard gets the revocation of its rule, or else of an ID that has expired, under the request's ID and with a fingerprint of the name. A call succeeds only
once all shards have stored a result, so a later attempt changes nothing. A shard whose index is not current gets nothing, because it would store a wrong
result for good. The rule's own shard [comes first](bug-repeated-rule-revocation-took-the-successor.md). Stores of 61c3ceb4 evaluate these operations correctly, so revocations do not wait for the upgrade.
