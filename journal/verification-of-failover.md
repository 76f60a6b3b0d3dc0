# Verifying the agent and the Go client's failover

**Problem.** Every recorded request went to one gateway, because `minority_refusal` must know which gateway answered. So the code that
most callers run, the client's hedging and resending and the agent in front of it, met faults only in tests that count failures. A hedge that
paired an answer with the wrong check, or a write that was resent under a new request ID, would have passed `verify`.

**Decision.** Two further callers run for the whole recording, under the names `failover_client` and `agent`, and the existing checkers judge them.

| Caller | Requests | Prefers |
|---|---|---|
| A Go client with every gateway | Checks on both paths, with requirements; writes to the hot accounts | The first gateway's zone |
| A `tessaly agent` process, on Unix sockets | Unary gRPC, Envoy's service and the four HTTP protocols, with requirements | The last gateway's zone |

Both check every token at the end, and both must answer in each wait for availability, so a client that never leaves a failed gateway fails the run.
A proxy that tells only the agent that revoked tokens are valid shows that its answers are judged.

**Not chosen.**

- The agent as a library in the recorder, as `bench` has it. That omits its flags, its start-up check and its exit.
- A client certificate for the agent. Issuing one needs the CA's key, which a recorder on another machine lacks. An admin token with `tessaly:check` needs only the operator's profile.
- A violation for each check that fails during a fault of one zone. Its 2 s timeout would then measure the machine. The report counts such checks, and only an upgrade requires none.

**A false violation that this would have caused.** The rule for upgrades applied to every history without another recorded fault. With faults
from outside and no fault file, each failed check of these callers would have broken it. It now needs a recorded upgrade.

**An upgrade with faults stalled, 1 run in 7.** The report named the Go client, but no gateway served. A store of 67ce6ce had restarted, and another zone was cut off 0.1 s later.
The local cluster moves a runtime directory to tmpfs at its first restart, so that store behaved as after a reboot and waited for the absent voter, as documented.
During an upgrade, each episode now waits for recovery before the next.
