# Importing existing tokens

## Problem

Only `tsr_` secrets passed a check, so adopting the registry meant reissuing 30 million tokens. A company has only their SHA-256. A native token
carries its expiry and its account's slot, and the whole design rests on that: one shard decides a check, and the sweep may forget a revocation once the
ID's expiry is below the watermark. A foreign secret carries neither.

## Options

| Option | Result |
|---|---|
| Store the token on its digest's shard | Reasoned only. A check needs proofs from two shards, and a rotation or an account's restore is no longer one shard's write. |
| Look the digest up in every shard | Reasoned only. An invalid answer needs a proof from all of them, and no shard can make the digest unique. |
| An alias that is swept with its token | Reasoned only. After the sweep, an import with a later expiry revives a revoked secret. |
| **An immutable alias on the digest's shard** | Chosen. It costs a permanent row, and a check needs a proof from [two shards](#a-recovery-can-lose-an-alias). |

## Decisions

**The tombstone is an ordinary revocation.** A secret's *digest ID* has the highest expiry and the digest's own slot. Its revocation is never swept, counts
against the quota of never-issued IDs, is reapplied from the vault after a recovery, and is understood by a leader of the first release. The only new rule is
that the shard rejects it if the alias exists, after which the gateway revokes the alias's ID, where the permission on the account is checked. Without that
rule, anyone with a revoke scope could derive the digest ID from a public token ID. The request's fingerprint is computed after this resolution, so a repeat
that resolved differently is refused instead of receiving another operation's stored result.

**Three steps, not two.** With the alias first, one misspelled account name binds the secret to a wrong slot for good. So the account's shard first evaluates
the token without writing. That is also the dry run. All steps are idempotent, so they need no request rows, and resuming is repeating. The price is that a
token which a repeated attempt finds is counted as existing.

**Created sequence 1.** With its real sequence, a token imported after its account's tokens were revoked would be valid. Refusing such imports would miss a
revocation that a recovery lost and a restore brings back. With sequence 1, the existing rule covers both.

**`MALFORMED` stays the reason** for text without an alias, which keeps callers working. It now needs a proof: with that removed, an isolated gateway called a
just-imported token invalid, and `TestImportedTokensOnEveryProtocol` failed on both paths.

**Upgrades.** Each node publishes a format level in the topology, and imports wait for all. A cluster of the first release, upgraded node by node, refused them until
its last node. Its vault, left at the first release, then archived the aliases, ran a restore and verified its segments, so the vault has no level.

**The file reader refuses unknown columns.** Ignoring `revoked_at` or `expires_at` would grant access silently. Of 73 generated variants of a CSV and a JSON Lines
file, none was misread, except that an empty file was a success: in the catch-up step, that is a failed export hiding revocations. It is now an error. Lone carriage
returns were rejected, and are now read.

**Listing revocations** scans the vault's existing index, since a new table would need every archive to be indexed again. It costs one pass over the shard's
revocation rows. A record is listed without the principal's own writes of the interval: otherwise a thief who changes an account's scopes and then revokes it
has the operator recreate the changed one. `token reissue` syncs each new secret to its file before it issues it, so a repeat neither loses nor duplicates one.

## A recovery can lose an alias

The simulation reported a revoked token as active in 4 of 10,200 seeds (201887, 201952, 209386 and 209526 at 27c2d81, vendored). Each has a recovery. The digest's shard
loses the alias while the account's shard keeps the token. A revocation of the secret then finds no alias and writes only a tombstone. `GetToken` and `ListTokens` read
only the account's shard, and reported the token as active. They now read the tombstone too, with a proof.

The first design also used a present alias without a proof, because it never changes. A recovery breaks that: a gateway that has not seen the new epoch has the lost alias, and
the account's shard proves the token valid. Gateways that were paused during the recovery answered a check with valid after an acknowledged revocation.
A check now needs both proofs, which it requests concurrently. The check measurements below predate this.
`TestSecretStaysRevokedAfterARecoveryLostItsAlias` builds this state.

## A second ID after a lost alias

A recovery that lost an alias also let the secret be imported with another account or expiry. `TestSecretKeepsItsIDAfterARecoveryLostItsAlias` showed
the consequence: a secret whose first ID was revoked, by a write that had survived, was valid again.

| Option | Verdict |
|---|---|
| A revocation by ID also writes the tombstone | The tombstone is on the alias's shard, and is lost with it. Revocations of names and prefixes have no ID. |
| Search the gateway's index by digest | It lacks deleted and swept tokens. |
| Rebuild the aliases from the other shards at `recovery accept` | The acceptance would wait for every shard and scan 30 million rows, and `trust-disk` may have none. |
| Refuse imports for two minutes after a recovery | Needed by any search, against an import in flight, but it depends on clocks. |
| **A second, permanent row on the token's shard, and a search of all shards** | Chosen. The others were not built. |

The row has the alias's key and value, but no gateway holds it. An import writes it with the token. So does the revocation of a never-issued ID, which may be
that of an import with only an alias. The vault sends it back with the lost revocations, so an import that both shards lost keeps its ID too.

A shard without an epoch cannot have lost an alias, and binds at once. One with an epoch answers that it needs a search, and binds when the gateway returns with that epoch.
The search also leaves the epoch on each shard, which then refuses the token of an import that bound its alias earlier. Otherwise such a token could arrive after the search.

Each import costs one more row. After a recovery a new secret costs one read on every shard, for good: 16 steps instead of 3 with 12 shards. Neither was timed.
A restore across a gap also compares these rows, which are as many as the imported secrets.

**Rotation.** The token's shard does not see a tombstone, so it rotated a token whose secret was revoked. A rejection by the gateway would break the repeat of a rotation that
had committed. Revoking the ID along with every tombstone would make a revocation wait for all shards. So the gateway proves the alias of a token that its index
does not know as native, and with a tombstone first revokes the ID. The shard's usual rule does the rest. While the alias's shard is quarantined, such a rotation is unavailable.

`TestRevocationOfASecretNeedsTheShardOfItsAlias` covers the proof in a revocation by secret, and fails if that reads the index without one.

## Measurements

One 32-core machine with a load average of 150 to 350 from other work; three nodes, three vault copies, 12 shards; 2 million tokens on 130,000 accounts with varied
names, from CSV. The import left 8.8 GB on disk, so 30 million did not fit. One run each.

| Batches | Result |
|---|---|
| 8 of 4,000 in flight, 10 s timeout | **Failed** after 1.08 million in 141 s. 575,000 were sent more than once: batches outlasted the client's first attempt of 2 s, and the repeats added load. 282 µs of live CPU per token. |
| 8 of 125 to 4,000, sized to take 300 to 600 ms | 2 million in 67 s, or 30,000/s; 9,000 repeated. CPU per token: 157 µs on the three live nodes, 45 µs on the vault, 9 µs in the command. |

The target of 30 million in 10 minutes is 50,000/s, which is 11 cores at that cost. [A later run](#30-million) met it. Evaluation is 38% of a node's CPU, mostly point reads, of which
the validating step repeats about half; they will get slower when the rows outgrow the cache. Each shard evaluates serially, so 12 shards allow about 200,000/s.

An alias takes 30.8 bytes of gateway memory (target 40). Parsing and both look-ups took 3.8, 2.9, 3.3 and 3.2 µs for imported secrets against 4.6, 2.5, 2.3 and 2.4 µs for native
ones, alternating, with 2 million of each. At 150,000 checks/s through the Go client, the servers' CPU per check was 9.0, 14.0, 19.3 and 30.6 µs against 10.5, 11.9, 14.1 and 21.9,
and p99 was 23, 26, 12 and 13 ms against 25, 24, 13 and 32. The machine's load fell throughout and each imported run came second, so that neither shows nor refutes the 20% target.

## Imported against native checks

`bench check --imported` imports every checked token. Alternating runs on varied data, native first; p99 in milliseconds, and the servers' CPU per check in µs. No answer was wrong.

| Machine and load | Native p99 | Imported p99 | Native CPU | Imported CPU |
|---|---|---|---|---|
| 32 vCPUs, 200,000 tokens, 180,000/s for 3 s | 1.05; 1.50; 0.88 | 13.3; 0.71; 0.80 | 12.4; 12.6; 11.9 | 15.8; 12.6; 12.9 |
| 8 vCPUs for everything, 1 million of each, 60,000/s for 6 s | 9.0; 7.6; 7.7 | 8.0; 7.6; 7.8 | 44.0; 26.4; 24.6 | 28.2; 26.1; 28.1 |
| The same on the barrier path | 10.9; 11.7; 11.3 | 25.7; 12.2; 13.9 | 41.3; 45.3; 42.3 | 45.7; 44.6; 48.7 |
| The same with 1,000 writes/s, on the lease path | 12.9; 21.4; 15.9 | 17.2; 19.8; 20.2 | 29.2; 38.5; 27.3 | 27.0; 26.8; 28.1 |
| 8 vCPUs, unary gRPC, 20,000/s | 0.80; 0.95; 2.48 | 0.88; 1.78; 1.39 | 75.0; 74.5; 82.4 | 78.9; 81.9; 83.2 |

The medians of CPU are within 10% everywhere. The p99 is within 20% on the lease path without writes. On the barrier path and with writes its median is 23 and 24% higher, and with unary calls
46%, but the runs of one variant differ by more than that, so these are not settled. With writes, each replacement of a token is an import of three steps. In the run with 13.3 ms the host was busy and the generator
lagged by 4.4 ms. A native check takes one branch for imports, the test of its prefix.

## The cost of an import

On 8 vCPUs with the vault, 2 million varied tokens took 171 µs each on the three live nodes, 61 µs on the vault and 10 µs in the command, and 9.5 GB. Point reads were 41% of a node's CPU. The guess that they
would slow down with the size was mostly wrong: without the vault, 7 million went from 37,000/s to about 31,000/s, with a state of 150 bytes per token.

Five of the ten reads were for revocations by name and tombstones, which are rare, and took 15% of a node's CPU. The leader's filter for absent rows now answers them; that gain was not timed by itself.
Validating against the gateway's index would save the first step, and was not built. [Pacing](background-pacing.md#what-delays-a-check-during-bulk-work) has the effect on checks.

## 30 million

```sh
tessaly bench check --config client.toml --vault-config vault-client.toml --tokens 3000 --rate 10 --write-rate 0 --warm-up 1s --duration 1s --import-tokens 30000000
```

One run of `57c508d` on a quiet machine with 32 vCPUs, against `tessaly dev up --set heap_headroom=256MiB`, with uniform data on 2 million accounts. The disk had 79 GB free, so two of the three vault copies were on tmpfs.

| | |
|---|---|
| `tessaly token import` from CSV | **407 s**, or 73,700/s: 99,000/s at first, and about 60,000/s in the last 150 s. A sample of 100,000 secrets was then valid. |
| CPU | 14.8 cores on the live nodes, and 0.6 in the command |
| Gateway index | 80.5 bytes per token with its alias and account, against 47 to 52 in earlier runs with native tokens |
| Disk | 4.1 GB of state per store, and 23 to 25 GB per vault copy |
| Vault lag over all copies | p50 9.2 s, **maximum 37 s** |

The lag is a fault that remains. The import slows down only while *every* copy is 5 s behind, so one can fall further; which one did was not recorded. Each vault node had two processors. Watching the slowest copy
that still acknowledges would bound the lag.

On a machine with a load average of 100, with everything on disk, the same import reached 8.0 million in 223 s, or 36,000/s, and was stopped there. Varied data needs about 120 GB, and was not run at this size.

## As a user

Of 72 variants of a CSV and a JSON Lines file, and 48 of a list of revocations, none was misread. `account import` refused lone carriage returns, and now shares the reader. A killed import had printed no line to resume from, and
an interrupted one blamed a gateway. 100,003 maliciously revoked tokens were listed in 6.6 s. Their reissue was killed after 1 s and repeated in 2.7 s, which left one secret for each.

## Left open

- A gateway's snapshot load grows the alias table step by step, instead of building it once as it does the token table.
