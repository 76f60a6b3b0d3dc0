# The release's other final checks

These checks were run by language models, on one 32-core machine. [The check of the promises](final-promise-check.md) has its own entry.

## Simulation

| Commit | New seeds | Failures |
|---|---|---|
| a9729022 and ec4750f4 | 1,300 | Three exceeded the sandbox's allocation limit, which [was raised](simulation.md) |
| cefe1ac8 | 3,000, from 8000001 | 8000620 and 8001524 |
| ffae76fe | 4,500, from 8003001 | 8003930, 8005060, 8005353, 8005450 and 8006787 |

A seed replays only on the Go source of its commit. Each of the seven named failures was replayed, and its log read. None lost a write or accepted a revoked credential. None is fixed.

- **Four are an open bug.** In 8000620, 8003930, 8005060 and 8005353, a store was killed within 100 ms of the start, during the bootstrap. It returned just as another store failed, and a shard waited
  for that store to verify its disk. The fault `missed-bootstrap` requires service then. The likely cause is a replica that was created, but never verified, before the kill.
- **8005450** stopped a store in order 0.8 s after another had restarted, and just as that one was cut off. The shards then waited for verification. That fits the known reboot without a valid seal, which the checker does not excuse here.
- **8006787 is a false alarm** of `admin_revocation`. One clock stayed 3.172 s ahead after its fault, commit times followed it, and the checker allowed for less. With that offset subtracted, one write committed 160 ms before its token's
  revocation was sent, and the other 6 ms before the revocation's reply.
- **8001524** exceeded the allocation limit after 57 s of virtual time, when the cluster had recovered from its last fault.

## `tessaly verify --faults all`

On cefe1ac8, a run of 30 minutes with six voters and the new seed 515066035 passed every checker, with 3.8 million operations, 111 fault episodes and 287 restores.
The only later change to the product is the [refusal of a snapshot from another history](bug-snapshot-replaced-the-intact-replica.md).

Two earlier runs on a9729022 ended early, because the `recovery` checker failed. No safety checker failed.

- The first, with six voters, could not accept a recovery for two minutes. That led to a real bug, which e4225d2 has too: `recovery accept` merges all recent revocations by SHA-256 or prefix in one call, and 100,000 of them
  never fit its 10 s. The call now has five minutes, and reads and sends concurrently. On three saturated cores that concurrency gained nothing: 160 s against 113, in one run each. The same seed then passed for 10 minutes, beyond that episode.
- The second met the documented refusal of chosen request IDs after a rebuild, which `verify` does not model. Resending under a new ID could apply a write twice, so that is a known issue instead.

## Earlier bugs, upgrades and the README

- All 111 scripts that reproduce earlier bugs exited with 0 on a9729022 or a later commit. Eight were adapted to changes in the changelog, and six passed only when repeated on quieter cores.
- On cefe1ac8, a loaded rolling upgrade from e4225d2 passed with the vault first and with the vault last. The stored data of all three releases opened whole, and restores reached every phase. Buckets, daily images and expired history were not covered.
- Of e4225d2's 87 tests at the users' interfaces, 82 pass against the new executable. The other five meet changes that the changelog lists.
- The README's commands pass from a clean clone.

## What an audit of the interface found

The changelog promised `jti` in introspection and `Tessaly-Token-Id` at `/v1/auth`, but neither had been built, and no test asked for them. The Go client and the agent lacked the token ID too. A profile could not turn on discovery,
and a client secret's default lifetime was refused under a lower limit. All are fixed. The lesson is to write a changelog line from a passing test, and not from a plan.
