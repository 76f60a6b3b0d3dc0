# The cost of the test suite, and tests that depended on time

All figures are from a 32-core machine that other work kept at a load average of 70 to 330. Elapsed times are therefore upper bounds.

## Where the time went

`make test` took 11 minutes and 107 CPU-minutes. The tests on real processes were the critical path: they mostly wait, and only four clusters ran at once.

| Cause | How it showed | Change |
|---|---|---|
| Four cluster slots on any machine | `tests` ended three minutes after every other package | Up to eight, still one per four cores. Each test logs `slot_duration`, since `go test` counts the wait for the slot. |
| Two package variables of `tests` built the document generator's corpus | `GODEBUG=inittrace=1`: 29 MB and most of the start-up time. The test binary is every node and every command, and some waits poll through commands. | The documents are built on use. |
| The race step repeated the freshness mutants | They run in child processes without the detector | The race step skips them. |
| Each simulation mutant started one seed per core | Most were detected by over 20 of the 32 | The mutants run side by side and divide the cores. |

Afterwards `tests` took 342 s instead of about 650 s, and `internal/devtools/simulation` 127 s instead of 404 s, in one run each and at different loads.

The first version of the last change was much worse on an empty build cache: ten builds each compiled the patched runtime and every package. One build now goes first.

## Why nothing runs side by side

With eight clusters under the race detector, in-process tests took up to 100 s that otherwise take seconds, and eight of them failed. The load average seemed to explain it, but the
nodes of the same run were far less affected. Linux's autogroups divide saturated CPUs equally among sessions. Each node is a session, so over 50 of them competed with the
one session that holds `go test`, the compiler and every in-process test. The race step now runs `tests` after the other packages, and the steps of CI stay sequential.

Three tests on real processes reached their 3-minute timeout in that run while they were still progressing. Alone, with the race detector, the demo takes 5.3 CPU-minutes and the retention test 6.8, more
than two cores supply in that time, so they now have the timeout of the model tests. The damage test takes 2.0 and keeps its timeout. `TestReleasedDataOpensWhole` is no cheaper: in a sample of 53 s its
test process used 3 s of CPU, the link proxy 14 s and the nodes 72 s.

## Tests that passed without testing

| Test | Weakness | Now | Planted bug that it detects |
|---|---|---|---|
| Clock step | Its caller's send time lay outside the lease, which alone forced the barrier path. It passed with a lease that only the wall clock ends. | The caller's clock is stepped too, after an answer from a lease | That one |
| Paused gateway and leader | Slept 100 ms for the checks to reach the socket; never showed that the gateway had a lease | Counts the checks in the written plaintext; waits for an answer from a lease | A lease without an end; a proof from before the arrival |
| Delayed heartbeat responses | The sleep took half the election timeout, so the leader could have stepped down before the pause | A 2 s election timeout. The set-up repeats until the leader was paused while it led and held waiting checks. | A proof from before the arrival, on the barrier path only |
| Zone cut with lagging followers | Dropped its precondition on a slow machine | The followers apply nothing until the new leader has been asked | None was planted |
| Balancer and a slow store | Two sleeps of 3 s | Waits for `tessaly_store_leader_targets`, then lets the balancer pass the store over in repeated rounds | A balancer that ignores the store's reports |

The test of a paused leader that stays connected passes with a lease without an end, because the revocation is in its socket. It covers that race only.

No seed of 1,000 detected the freshness mutant that accepts a grant of an earlier subscription. One seed in eight now delays some grants until just after
an election, and seed 24 detects it. Two other mutants of rule 12 need about 300 and 400 seeds, so they are the next to go undetected.
