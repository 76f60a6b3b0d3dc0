# A model-run review of the manual's caveats

A model read every warning in `docs/`, and listed those that describe a wrong result under default settings but are neither a known issue nor an assumption of the guarantees.
Nothing was run. The worst come first. Since then, the OAuth row and most of "Add a route" have been fixed. The rows on an unknown token, the issuer's keys and a revocation that only a gateway knows
have become known issues with tests. The others are unchanged.

A credential or a request passes:

| Page | Caveat |
|---|---|
| integrations.md, OAuth | `POST /oauth2/revoke` with other text around an imported secret gives 200, and the secret stays valid. |
| semantics.md, Revoking an unknown token | An acknowledged revocation of a never-issued ID does not apply if that ID is later imported outside the prefixes of all its revokers. |
| runbook.md, Contradicted history | A recovery takes no revocation that only a gateway knows. "An accepted loss" voids only those that "no reachable machine has", and that gateway is reachable. |
| workloads.md, The issuer's keys | A key that the issuer has withdrawn obtains tokens for 80 s, or for an hour while the issuer does not answer. |
| deployment.md, Reject a stolen certificate | An entry that only some stores list ends a minute after the last of them stops. The status warns. |
| deployment.md, Remove a node | `add-node` readmits the name's earlier certificates, and after a recovery a removed node may offer its data. |
| integrations.md, Add a route | A broad nginx route with its own requirement, or any broad Traefik router, replaces the requirement of `/admin`. An added route is also bypassed by letter case or U+0130, U+0131, U+017F and U+212A, if the application folds them. |
| integrations.md, The revocation promise ends | No proxy ends a request or WebSocket that it has admitted. "Callers" assumes only that nothing is cached. |
| api.md, Requests and responses; client.md, Writes | A generated stub drops empty `scopes`, so the token gets all of its account's. A zero `expected_revision` or `ExpectedRevision` makes the write unconditional. |
| migration.md | An imported record with null or absent scopes gets all of its account's. A row that the old system deletes stays valid. |
| limits.md, Revocations | During a partition two stores each admit a burst of revocations, and a restart of all stores resets the rate and byte limits. |

Another answer is wrong or incomplete:

| Page | Caveat |
|---|---|
| integrations.md, Kubernetes | kube-apiserver answers 401 for a valid token after 30 s without the registry. `false_invalid` has no such exception. |
| client.md, After an unknown outcome; cli.md | With a request ID that the caller chose, a refused repeat from another process is `OutcomeRejected`, although the first call may have committed. |
| disaster-recovery.md, Lost revocations | A lost rotation revokes the old token without issuing the new one, and a returned revocation can cover more than it did. "An accepted loss" names neither. |
| runbook.md, Contradicted history | A shard with a `fork` alarm can acknowledge writes that the recovery then discards. This needs a rollback beyond "Disks", but that assumption says that the shard refuses to serve. |
| semantics.md, Restored records; Writes during a restore | A restore recreates no token whose issuance the live cluster has no record of, keeps writes after the fence, and can leave a conflicting account with some tokens removed. `restore_result` has no such exception. |
| runbook.md, Skipped lines | `vault revocations` may omit a record that was already deleted at the last daily image before `--from`. |
| vault.md, Limits | One to three days after a node stops, its objects older than the retention plus three days are unlocked, even an image that is still needed. "Vault storage" says that a bucket needs no assumption. |
| vault.md, Retention | A copy that returns from a backup brings released holds back. A hold or extension that `--copy` gave to one copy is lost with that copy. |
| vault.md, Verification and repair | `vault verify` passes if a copy's newest objects and its checkpoint are both gone. "Vault storage" covers an edit by root, but not a lost volume. |
