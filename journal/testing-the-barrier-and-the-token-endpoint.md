# A model-run test of the single barrier, commit offers, index files and the token endpoint

Two language models that had written none of this code ran it as separate processes, through its users' interfaces. They found no lost write, and no revoked token that was reported valid.

## Finds

| Find | Cause | Outcome |
|---|---|---|
| A JWT of a withdrawn key was accepted for as long as it was tried, 153 s. | The issuer published a key set without a usable key. The parser, shared with the validation of `--jwks-file`, called that an error, and the cache keeps its keys after an error. | Fixed: any well-formed set replaces the keys. |
| `token list --unused-for` listed a client secret in use. | A use was recorded when a token was issued under a parent. A secret that only authenticates an exchange is no parent. | Fixed: the look-up that finds a credential valid records it. |
| After a gap, `vault events` lists every scope of an updated account as added. | The earlier row is unknown. | Kept and documented, because the alternative hides a real grant. |
| The checker of admin revocations had become weaker. | It skipped every account that may have lost writes, also where the vault had the revocation. | Restored. |

## What passed

| Test | Size |
|---|---|
| `tessaly verify`, with four upgrades from e4225d2, drains, six voters and lossy recoveries | 9 runs, 1.69 million operations |
| A separate client under faults, with leases, mixed versions and HTTP pipelining | 571 faults, 2.09 million checks, and 8,150 admin writes after a withdrawal, of which none succeeded. It found a planted bug in commit offers within 10 s. |
| Different callers on shared connections | 9.8 million answers |
| Eviction, old and truncated checkpoints, and restores | 199,815 comparisons |
| Index files that were removed, damaged or swapped, and kills during their migration | 67 faults. After the removal of segments, 31 answers differed for a time; the 17 that were inspected named a gap. A [repetition](unexplained-results.md#answers-after-a-lost-segment) classified all of its own. |

An older recorder reported that a prefix revocation was applied more than once. That is the [intended repeat](prefix-revocation-attempts.md) of an incomplete one: in the 16 cases that were inspected, no application followed the reported commit time.

## What remains weaker or untested

The simulation excuses one reboot without a seal, so it misses a witness limit that is withdrawn up to 3 s late. The test of briefly refused probes no longer bounds their delay.
The models did not try power loss, stopped clocks, full disks, or recoveries together with index files.
