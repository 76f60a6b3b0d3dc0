# Events, revocation by issuer, and the console

**Problem.** In an earlier model-run drill with a stolen admin token, nothing raised an alert. Finding the thief's writes took an export and 235 history calls. The rollback removed
614 legitimate tokens that no command could list, and a second restore, for a runaway job, brought back 23 of the thief's tokens. Two tests now repeat that drill at a small size,
one in six commands and one in the console.

## The order and the cursor of events

| Option | Verdict |
|---|---|
| One sequence per shard in each cursor | Not built. With 96 shards, every line would carry about 500 bytes of cursor. |
| A stream that the vault merges | Not built. It would keep state for each consumer, and could not change copies for one shard. |
| **Stateless pages per shard, which the command merges by commit time, shard and index** | Chosen |

A healthy shard has an entry every second, so each page can say through which time it is complete. The cursor is then three numbers, and means the same on every copy. The cost is that
one stalled shard holds back a follower's later events of all shards. The feed says so with a gap line.

A filter first reads the index's activity counts, and skips the seconds without a match. Only updates and restores look up the previous row.

## Revocation by issuer

It is a client of the feed and of ordinary revocations, so no server has a new kind of write. One pass is not enough for two reasons. A token can be rotated until its revocation commits, so
the command searches again from where it stopped. And commit times do not order two shards, so an admin token's use can precede its issuance in the feed; a pass that finds an admin token is repeated.

The design wanted a refusal while any principal can still write. For a certificate that cannot be known, because a deny list has serial numbers and a principal is a name. The operator asserts it with a flag.

## Several principals in one restore

A repeated field would be ignored by a vault of the previous release, which would then restore less than was approved. A comma-separated list in the existing field is refused there instead.

## The console

The plan was to move the restore workflow out of the CLI into a package that both call. Instead, each action of the console runs one command in the same process, from a table of allowed
parameters. That also shares the JSON documents, the error messages and the choice of copy, and it adds no second client of the vault. The cost is new TLS connections for each action.

## The alert

`TessalyUnusualScopeGrants` compares pairs of principal and scope, because in the drill the thief's rate of updates hid in a busy provisioner's. The metrics need no credential, so the label is a hash.

## Timings

One run each through the CLI, on six cores of a busy machine, with a local cluster whose zones are 2 ms apart.

| Command | 100,000 tokens | 1 million |
|---|---|---|
| `vault events`, all lines | 1.0 s | 9.4 s, or 118,000 events/s |
| `vault events` for one principal or prefix | 1.0 s, nearly all of it the wait for the vault | 0.6 to 1.1 s |
| `token revoke --issued-by --dry-run` over the whole history | 1.0 s | 3.3 s |
| `token list --all --limit 1000` | 0.08 s | 0.10 s |
| `token list --all` with a scope that no token has | 0.11 s | 1.8 s |
| `restore plan --all`; with `--diff-file` | 0.25 s; 0.48 s | 1.7 s; 4.1 s |
| `token list --all` | 5.2 s | 62 s |

The last was the worst. Reading an account's revocations once instead of for each token raised it from about 19,000 to 29,000 tokens/s. The rest is round trips, three for each page.
