# A short test suite, and concurrent steps in CI

## Problem

CI took 26 minutes on 32 cores, with every step in sequence. A model-run review estimated `make test` at 50 to 70 minutes on two cores.

## Measurements

Each figure is one run on pinned cores of a 32-core machine that other work kept busy.

| Run | Result |
|---|---|
| 375 tests of `tests`, without the seeded, planted-bug and life-cycle ones; three clusters on three cores | 3,402 s of cluster time and 2,812 s of CPU. 372 passed, and three reached the measurement's limit of 60 s. |
| 16 of those that take under 14 s | 87 s and 67 s of CPU. With the race detector and four cores for one cluster: 80 s and 184 s of CPU. |
| The forced recovery of `TestSeededFaultsThatLoseWrites`, alone on two cores | 57 s and 103 s of CPU. The fault was reported 32 s into a run with `--duration 3s`. |
| `internal/node` on two cores | 124 s and 47 s of CPU. Its 18 cluster tests run in sequence. |
| `internal/store` on two cores | 97 s and 18 s of CPU. No test takes over 8 s, and at most four clusters run at once on any machine. |
| Four simulation mutants on two cores | 16, 24, 34 and 175 s each, with their builds |
| All packages but `tests`, without mutants, on two cores and an empty build cache | About 11 minutes until `internal/vault` started, where failing tests spoiled the rest. The simulation took 315 s beside the others. |
| The short suite of `tests` on two cores | 173 s with its build. It had a failure. |

The review had measured 1,007 s for the four runs of `TestSeededFaultsThatLoseWrites`. That was not repeated. One run saturates two cores, and the review ran two clusters
on them, so starvation is the likely cause. Where the 32 s go is not known.

## Changes

| Change | Its own gain |
|---|---|
| With `-short`, only the tests in a list start a cluster. | From over 28 minutes on two cores, extrapolated from the first row, to 3 measured |
| `-short` skips the mutants. | Not measured as a whole. The four above took 248 s together, and there are over 70. |
| `-short` skips the simulation, which compiles every package a second time. With it, the parts added up to nearly 15 minutes. | About 3 minutes on two cores, estimated |
| `go test` does not repeat the vet of `make lint`. | Not measured |
| Without the race detector a cluster gets 1.5 cores instead of 4. | 12 clusters on 18 cores instead of 8 on 32: a third less time, estimated |
| The other 14 cores run the short suite, the mutants and the packages' race tests, on two CPU sets. | The duration of the packages' race tests, estimated |

Disjoint CPU sets prevent the starvation that [had kept the steps in sequence](test-suite-cost.md#why-nothing-runs-side-by-side).
The list names the short tests, because a list of long ones would let every new test lengthen `make test`. `make test-long` runs in full each package that calls
`testing.Short`, so it repeats the short tests of those packages and omits none.

## Not done

- The race run of `tests` keeps four cores for each cluster, and should now be the longest step. Even the light tests above used 2.3 cores on average, so more clusters would saturate the CPUs.
- Weighted slots, a longest-first order, parallel tests in `internal/node` and one build for all mutants were not tried.

## The first run on 32 cores

Other work kept the load average between 90 and 220, and four tests failed, so the run ended before the last two steps. Installing, compiling and linting took 83 s.
The three concurrent sequences took 652 s (`test` and `test-race-packages`), 404 s (`test-long-packages`) and 485 s (`test-long-processes`). A separate race run of `tests`,
also beside other work, took over 17 minutes. So the target of 15 minutes for the whole is missed, and that run is the step to shorten.

With the machine otherwise idle, those three sequences took 412, 260 and 436 s, after 65 s of preparation.
A whole passing run took 1,493 s, of which the integration tests took 207 and the race run of `tests` 813.
