# The token endpoint refuses from the index, and the leader decides

The endpoint needs no other credential, so anyone can load it. These choices were made by reasoning, before its throughput and a flood were [measured](../docs/performance.md).

- **No proof of freshness precedes the write.** The leader checks the parent in the issuing entry, so a barrier would only add a round trip.
- **A refusal needs one**, because the credential may be new. The refusals of 100 ms share a barrier, which also slows a caller in a loop.
- **The rate limit is per root credential.** A limit per token would multiply with each exchange, and one per account would let a leaked token starve its workload.
- **Connections stay anonymous.** Recognized ones are never shed, so idle workloads could take those that checks need.
- **Rules are found in every shard's index**, by a hash of issuer and subject, because a JWT names no account. Names therefore cannot be
  atomically unique, and a revocation takes every rule with the name.
- **A signature is verified only for a matching rule**, on at most a quarter of the CPUs, and one at a time per subject.
- **Keys stay in memory**, and are fetched in advance. A gateway that restarts during an issuer's outage has none.

Later fixes changed three of these: [names are unique](federation-rule-names.md), [keys are stored](bug-withdrawn-signing-key.md), and [default scopes need a barrier](bug-token-endpoint-stale-index.md).

Letting any token revoke itself failed an existing test of the released behavior. Only a token with a parent can be revoked by its holder.

## What an independent test found

The design says that the index only refuses, and that the leader decides. That was wrong for one credential: a client secret that is sent beside a subject token
or a JWT is no parent, so no leader saw it. After its revocation had returned, another gateway accepted it in 1 of 4 exchanges without a fault, 4 of 4 with
that zone 300 ms behind, and 11 of 12 after a pause. It gave no further access, because the subject token alone suffices. The gateway now takes a barrier before it accepts
such a secret, and none of 12 was accepted. Sending the secret's ID to the leader would save that round trip, but needs a new field and a fence on a second shard.

An issuer that published `{"keys":null}`, which is Go's encoding of an empty set, kept its withdrawn key accepted. That now counts as an empty set.

Keeping issuers' keys on a gateway's disk would let it restart during an issuer's outage. It was not built: a gateway that was down while a key was withdrawn would
accept that key again, with no bound on its age. A refusal with 503 is the safer failure, and `--jwks-file` avoids it.

A client secret's default of 90 days was refused under a lower `store.max_token_lifetime`. The gateway cannot shorten a secret that the client has generated, because the ID
contains the expiry. So `ListEndpoints` now returns the limit, and the client asks for it before it issues a client secret without a TTL. A second attempt after the
refusal would save that call, but would have to read the limit from an error message, and send other content under the same request ID.

## Renewals under load

One run on real processes, on four shared cores: an agent kept a token file fresh under a rule with a lifetime of 6 s, for 66 s. 32 callers read the file for each request to a service behind the Go middleware,
while four writers committed 24,699 issuances. All 332,359 requests were admitted, with 25 different tokens. The test suite does not assert this, because an election on a busy machine may fail a request.
