# Input that was dropped, or that widened a request

**Problem.** `token revoke --account A --account B` exited with 0 and left A's tokens valid. `--expected-revision 0` was unconditional. An earlier review had
fixed empty strings and had left these.

**Flags.** A flag library keeps the last value. Making each such flag a list would fix one command at a time. Wrapping every flag's value changes the types from which
the help is derived. Instead the command line is parsed a second time, without setting anything, and one function sees every occurrence. A repetition with the same text drops nothing
and is allowed. The cost: a wrapper script can no longer supply a `--timeout` that its caller overrides. The demo and four test helpers did that.

`--scope a,b` made one scope. Splitting would grant `a` and `b` to a script that had meant the legal scope `a,b`, so it is an error, with `\,` as the escape.

**Other instances**, each with a test:

| Input | What happened |
|---|---|
| `POST /v1/tokens/X:revoke` with `{"token_id": "Y"}` | Y was not revoked. |
| `?expected_revision=3&expectedRevision=4` | One of them applied. |
| `"expected_revision": 0`, `"scopes": []` in an issue, `"prefix": ""` | Unconditional; every scope of the account; every account |
| A TokenReview with two `token` keys | The last was checked. |
| `"disabled": true, "Disabled": false` in an import; `address` and `Address` in TOML | Both decoders ignore case, and kept the last. |
| A name twice in an import with `--skip-existing` | The second line counted as skipped. |
| `--new-node a=x,a=y`, `--set` of one key twice | The last applied. |

Binary protobuf does not transmit a zero, so gRPC and the Go client cannot tell one from an absent field. That remains.

## The lifetime of a rotated token

A rotation without a TTL gave one hour, also to a token of 90 days. The shard cannot choose the lifetime, because the new ID contains the expiry and exists before the write.

| Option | Verdict |
|---|---|
| Keep the old expiry, which is in the ID | Rotation would never extend access. |
| Let the gateway generate the secret | A lost response then loses the new token after the old one is revoked. |
| Read the token first | Rotation needs no permission to read. |
| Read only its times, with the permissions of a rotation | Chosen, for the gateway and the client. The times are immutable. An old gateway ignores the flag and serves an ordinary read, or denies it; it never yields an hour. |

The lifetime is truncated to a second. Otherwise the rounding of the expiry would add up over rotations until the maximum refused one.

## Tokens in files

`token issue > file` left the mode to the umask, with a warning in the documents. The command now restricts a file that every user can read before it writes. A process that
opened the file between the shell's creation and that moment keeps its access.

## Unset fields in the APIs

gRPC cannot tell an empty string from an absent one, so the command line's rule did not protect programs. All destructive calls were read for a field whose absence widens them.

| Call | Unset field | Now |
|---|---|---|
| `OpenRestore` | The prefix or a bound: every name, or every name on one side | Needs `allow_unbounded_range`. The Go client checks that too, for gateways of the first release. |
| `ForceVerification` | The name: every store | Needs `all_stores`. |
| `ForceVerification` | Only the command line refused to go on without the vault | The server refuses unless `without_vault` is set. |
| `RevokePrefix`, deletes, `AcceptLoss` | | Already refused, or without effect. No call deletes by prefix. |

The flag is in the request and not in the specification, which stores and vaults of the first release keep and compare, and whose stored jobs must stay valid.
