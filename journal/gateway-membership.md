# Gateways that join and leave by themselves

**Problem.** A new gateway stayed unready until an operator ran `add-node`, with a certificate that can also revoke every token. A stopped one kept the cluster
unhealthy until `remove-node`. An earlier model-run review under emulated Kubernetes conditions found both, and counted 11 manual steps for one node. No autoscaler
could be used, and every gateway held a node certificate, which Raft, recoveries and restores trust.

| Option | Verdict |
|---|---|
| Any node certificate may add itself as a gateway | Not built. Every autoscaled machine would hold a key that can disrupt Raft. |
| Gateways are no members at all | Not built. The status, client discovery and a recovery's search for witnesses all list the members. |
| One certificate for a pool of gateways | Not built. Connections know a peer only by its certificate, so one gateway could remove another. |
| **A certificate role `gateway`, whose holder changes only its own membership** | Chosen |

**What the role must not reach.** Refusing its calls was the easy half. Reading the code showed three ways in which an answer of a gateway was trusted:
a probe's topology was adopted by the metadata leader, a configured peer's clock had a vote, and a recovery took each member's description of its replicas. The
topology therefore marks such a member as `restricted`. Nodes accept its certificate only when they dial a name with that mark, never probe it for a topology or the
time, and keep only its witnessed positions in a recovery. A gateway certificate with the name of another member is refused.

**Leaving.** Membership decides no check. A leader waits for a lease's end whether or not its holder is a member, so a removal needs no rule about leases. A gateway that was
only cut off adds itself again, which makes a wrong removal cheap, and lets the timeout be 20 s.

**Costs.**

- A restricted gateway has no shared links, because those need the store to dial back and to trust the peer's name. Its streams use their own connections. This was not measured.
- A cluster still needs a gateway with a node certificate, for restores. The layout check requires one.
- Each join and leave is one topology version, which every node writes to its disk.

**Tests.** `TestGatewayJoinsAndLeavesByItself` covers a start, a replacement, a pause and a stop. `TestGatewayCertificateAdministersNothing` covers the refused calls.
