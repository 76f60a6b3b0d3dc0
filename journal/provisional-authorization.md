# Authenticating a write from a recent proof

A revocation took 10.9 ms at p50, and crossed zones up to three times: for its admin token's proof, for the forwarding and for the commit.
An earlier model-run prototype, whose runs were not repeated, used a probe under 50 ms old and went from 10.6 to 7.6 ms at 2,000 writes/s.

The gateway now samples its clocks every 20 ms, and checks the token as if the write had arrived at the previous sample. The deadline and the
test for a new leader are dated there too, so a leader's fence treats the write as one that was delayed.

| Problem, found by reasoning | Rule |
|---|---|
| The current time minus the probe's age is too late after a pause that stops the monotonic clock. | The deadline comes from the sample. |
| Another term's leader may lack the fence. | Every request names its term. This turned out to be [a bug of ordinary writes](bug-revoked-admin-token-commits-later.md#a-leader-that-returns) too. |
| A denial is stored under the request ID, although the scope may just have been granted. | The leader discards every provisional rejection, and the gateway repeats the write with a fresh proof. |
| `UNAVAILABLE` from a fence would give a revoked token an unknown outcome. | That refusal has its own code, and counts as no attempt. |
| A gateway that resumes from such a pause believes that its sample is recent. | The leader refuses the old deadline. The gateway also compares the sample with the attempt time of the Go client. |
| Without checks, nothing renews the proof. | A write requests the round that the next tick will need. |
| Batches, prefix revocations and look-ups act in several steps. | They take a fresh proof first. |
| An older store would record such a denial. | Nothing is provisional until the upgrade has finished. |

The price: between a withdrawal's commit and its acknowledgement, a check can already report the token as revoked while a write that starts up to 50 ms after the commit succeeds.
A rejected write takes one more round trip to its leader than before.

Authenticating in parallel with the forwarding was rejected on paper: the leader would commit before the gateway knows the answer, and a fence does not survive a change of leader.

## Evidence

By itself the change lowered [revocation p50](revocation-latency.md) from 10.75 to 8.10 ms, p99 from 15.2 to 11.5 ms, and CPU per write from 1,019 to 903 µs.

The simulation had no admin tokens. It now issues about three a second, writes with each on every gateway around its revocation, and later reads the last commit time of those writes.
On the code before the fix of the returning leader, 7 of 16 seeds reported that bug. Five mutants remove one rule each, and are found within 16 seeds.

The mutant that records provisional denials first survived. Giving a scope back to an account adds a fence, which sent the write back for a fresh proof anyway.
The workload now repeats the removal, whose fence the later update shares. A deadline that is dated at the arrival has no mutant: the fence's 100 ms for clock skew hide it, so a unit test covers it.
