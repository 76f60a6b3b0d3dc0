# Client secrets and federation rules are token rows

A model-run evaluation found that a person had to paste every secret. Workloads need a credential that obtains tokens, and its
revocation must revoke them all, through failovers, restores and recoveries. The options were compared by reasoning; only the last was built, and nothing was timed.

| Option | Judgment |
|---|---|
| Revoke each child by ID with the parent | The entry is unbounded, and restores and recoveries would each have to repeat the search. |
| New kinds of rows for secrets, rules and their revocations | The validity stream, the sweep, the vault and every merge would need new cases. |
| Token rows with a kind and a list of ancestors | A parent's revocation is that of an ID, which all of those already handle. |

A token is valid only while each ancestor exists and is unrevoked. The index keeps the ancestors in the shared profile, so an entry stays at 32 bytes.
An ordinary token's check reads at most one more varint, and a child's does one more look-up per ancestor. The ancestors' keys are
dependencies of the check, so a pending revocation delays it. That list has a fixed size, which limits a token to two ancestors.

These first ideas were wrong:

- **Testing only the parent's revocation.** A restore removes a thief's secret, but keeps the tokens issued after its fence. So the parent must also exist.
- **Giving an exchanged token only the root as its parent.** A thief could exchange a leaked token and survive its revocation.
- **Comparing revocations of names with the child's own sequence.** One that a recovery lost and merged late would cover the secret but not its newer tokens.
  A child therefore stores its ancestor's sequence.
- **Treating a rule exactly like a secret.** Revoking a prefix's tokens would then lock out its workloads, although a rule has nothing that can leak.

Release e4225d2 ignores `client_secret` and would issue an ordinary token. New nodes refuse it until all are upgraded, and
the Go client withholds the secret unless the result has `restrictions_applied`.
