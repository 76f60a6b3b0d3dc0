# A withdrawn signing key obtained tokens

**Found by** a model-run test of the clients, and model-run reviews of the documents and of RFC 7517.

**Symptoms.**

- An operator revoked a rule, replaced the stolen key at the issuer, and created the rule again. For up to 10 s every gateway accepted the old key.
- While fetches failed, keys were accepted without any limit on their age. Yet a restart lost them all.
- A gateway whose clocks had stopped could issue a token for a JWT that had expired meanwhile.
- Keys with `use: x509-svid` or `key_ops: ["encrypt"]` verified JWTs.

**Cause.** The cache knew keys, but not when or for which rule it had fetched them. A source without a rule was kept for an hour and not refreshed.
The leader did refuse the paused gateway's write by its age, but the gateway's second authentication of a workload always succeeded.

**Fix.** A rule uses a key set only if three conditions hold: the fetch started after the gateway knew the rule, this process tried the issuer at most
80 s ago, and the fetch is under an hour old. Otherwise the request waits for a fetch. The earliest of those limits and `exp` goes to the leader
as the principal's expiry. Each successful fetch is written to `issuer-keys/`.

| Option | Verdict |
|---|---|
| Fetch first if the keys are over 70 s old | Not enough. A rule that is created again within a minute would still accept the key. |
| Drop the keys when their last rule is revoked | Not enough. Another rule of the issuer keeps them. |
| Compare the fetch's time with the rule's creation time | Not built. It needs a margin for skew, and is wrong after a step of the clocks. |
| **Record the rules that existed at the fetch's start** | Chosen. It reads no clock. |
| Send `exp` as the write's authorization deadline | Not built. The leader compares that with the earliest possible time, and a token's expiry with the latest. |

An hour is the default lifetime of a token here and of a projected Kubernetes token, so a longer outage of the issuer usually stops its JWTs too.
The earlier objection to a file, that a restarted gateway would accept a key of any age, no longer holds. It also tries the issuer before it uses the file.

**Tests.** `TestRecreatedRuleAcceptsNoWithdrawnKey` and `TestIssuerKeysOutlastAGatewayRestart`, on processes, failed before the fix. The unit tests are
`TestLeaderRefusesAnExpiredJWT` and those of package `issuerkeys`. No test stops a real gateway's clocks.

**Cost.** JWTs get 503 from the second hour of an issuer's outage on, and a rule that is created during an outage gets 503 at once. The first request
of a new rule, or after a restart, can wait for a fetch: up to 1 s plus the fetch, which times out after 5 s. A leader of 61c3ceb4 ignores the expiry,
so during an upgrade only the gateway's second authentication enforces it.

## The hour that remains

A key that the issuer withdraws just before or during its outage obtains tokens for the rest of that hour. A gateway sees the same failed fetches with and without a withdrawal, so no rule can refuse the key in one case and accept it in the other.

| Option | Why it was not built |
|---|---|
| Refuse every JWT after 80 s | Each outage of an issuer would stop its workloads, which the earlier releases promised to keep serving. |
| Accept only JWTs with an `iat` before the outage | The holder of the key chooses `iat`. |
| Ask the other gateways for newer keys | It helps only if one of them reaches the issuer, and lets one gateway plant keys on all. |

An operator who knows of the withdrawal can end it at once: revoking the rule revokes its tokens, and its successor accepts no earlier fetch. `TestWithdrawnKeyIsRefusedWhileItsIssuerDoesNotAnswer` is expected to fail.

## Two smaller faults in the same code

**A silent issuer blocked a rule with fixed keys**, because a request waited for the fetch of every matching rule. Now all rules are tried with the
keys in memory first. Once one has verified the JWT, the request waits for no issuer whose last fetch failed, and for the others at most 2 s.
`TestFailingIssuerDelaysNoRuleWithFixedKeys` shows it.

**Keys were dropped without a word** for a malformed `x5c` or thumbprint, for Base64 padding, or for a symmetric key beside them. The gateway now reads
only the members that verify a signature, tolerates padding and short coordinates, and logs what it skips whenever the set changes. See
`TestOnlyPublicSignatureKeysAreUsableAndOthersAreReported`.
