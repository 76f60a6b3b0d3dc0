# The image and the Helm charts

**Problem.** An earlier model-run review counted about 92 manual steps for nine machines, and 27 for each renewal of the certificates. It emulated Kubernetes'
conditions, and found that a node's name came only from its file, that a disk-backed `emptyDir` let one container kill stop every shard during a zone outage, and that
rescheduling by readiness failed requests for 3 to 4 s. Those experiments were not repeated. [Readiness](readiness.md) has changed since.

## One zone at a time

Kubernetes rolls each StatefulSet by itself, and disruption budgets do not apply to that. Only the first and the last option were built.

| Option | Verdict |
|---|---|
| A StatefulSet per zone, all with `RollingUpdate` | In the test, a check failed during the first upgrade: no gateway answered within 2 s. |
| One StatefulSet for all zones | One command would do, but no ordinal can be pinned to a zone, and a member's zone must not change. |
| A job or controller that evicts pods in order | It needs rights in the Kubernetes API, and a client for it. |
| A `partition` on the other zones | A pod that is added below the partition gets the old template, which lacks its certificate. |
| `OnDelete` for every zone but `rollingZone` | Chosen. No value can roll two zones, and a plain `helm upgrade` restarts no node. An upgrade takes one command per zone. |

Helm does not wait for a StatefulSet with `OnDelete`, so the guide's loop starts with `cluster status --wait` and stops at the first failure.
Each kind of node has one disruption budget for all zones: a budget per zone would allow an eviction in every zone at once.

## Other decisions

| Question | Choice | Rejected |
|---|---|---|
| A pod's identity | `${TESSALY_...}` in any string of the three kinds of file, expanded after parsing. It also selects the pod's certificate. | A variable per key needs code for each key and file. An init container needs a shell. |
| Certificates | One Secret per pod name, all of a StatefulSet in one projected volume. A pod can read the keys of its zone's nodes of the same role. | cert-manager's CSI driver would avoid that, but is a further component that could not be tested. |
| The bootstrap | A command in an idle admin pod, which also serves `add-node`. | A hook would run after `--wait`, which waits for the bootstrap. It would also bootstrap a cluster that is meant to be rebuilt from the vault. |
| The image | go-containerregistry packs two static executables into 21 MB. | A Dockerfile needs a builder. ko downloads a base image by default. |
| The test | Real controllers and a real scheduler, with stand-ins for the kubelet, cert-manager and DNS. No container engine was available. | Restarting rendered pods from the test would check the test's order, not the charts'. |

## Runs

Each row is one run of `TestKubernetesGuide` on three cores, with the stated edit. No request failed. Most runs shared those cores with one or two others, so the times are no benchmark.

| Stores per zone | DNS cache | Stop delay | Checks | Writes | Upgrade of both charts |
|---|---|---|---|---|---|
| 2 | 3 s | 3 s | 13,852 | 3,225 | 56 s, alone |
| 2 | 3 s | 3 s | 2,965 | 1,206 | 310 s |
| 1; later a second one was added and drained | 3 s | 3 s | 13,159 | 3,798 | 104 s |
| 2 | 30 s | 30 s | 37,735 | 10,089 | 398 s |
| 2 | 30 s | 0 | 30,598 | 7,512 | 174 s |

**A wrong guess.** The last row was expected to fail, because a pod could be ready while others still resolve its old address. It passed. The likely reason is that a store
is not ready before others reach it, and that the test's DNS refreshes all names at once, which the replicas of CoreDNS do not. The delay stays for that case and for load balancers, but no run shows that it is needed.
