# Verification

## Problem

The servers' own tests share the servers' reading of the promises. `tessaly verify` is a second reading: it was written
from the promises, the user documentation and the public protos, without reading the servers. Where the documentation is
silent, the model allows both outcomes (an update of a revoked account, a revocation of a name that never existed).

## Decisions

**One operation per request ID.** An unknown write stays concurrent with everything after it, and a fault produces
hundreds. Writers therefore repeat the request ID on other gateways until it is decided, and the checker joins the attempts.
One in ten undecided attempts on a hot account is abandoned, so real unknown outcomes still occur. Attempts are recorded
singly, because the minority checker needs to know which gateway answered.

**Sentinels besides hot accounts.** Hot accounts are replaced every 3 s to bound the search. A gateway that was paused
for 4 s knows none of the current ones, so it could only be caught in a false "unknown". Sentinel tokens are older than
the fault and are revoked during it. Readers use a 250 ms timeout, because a reader that waits for a paused gateway holds
only a check from before the revocation.

**The vault's content, not only its status.** The operator API returns no entries. A restore plan over accounts that are
only ever created counts those after a time, so it shows a skipped or reordered entry on each copy separately. The full
content is compared by restores.

**Restored accounts are replayed, not searched.** A restore is not atomic, so one sequential client owns each range. This
gives an exact expected state. The cost: writes that race with the job's batches are tested only for revocations.

**An answer without a reason is its own state.** `/v1/auth`, introspection and TokenReview say only that a token is invalid.
The model accepts that in every state but valid, so these checks join the same search as the others.

**Admin tokens stay out of the model.** Their use reveals neither a reason nor a UID, and each has one writer, so
`admin_revocation` compares each use with the one revocation. The streams are opened before it, because a gateway that
authenticated only when a stream opens would otherwise pass.

**No fault outside the documented assumptions.** An episode changes at most one disk or membership, and starts from a
healthy cluster. Transient faults combine freely, and then only safety is expected.

## The search

The slowest partition of one 70 s run (seed 102) had 22 writes and 183 reads. Five writes were unknown, and about fifteen
operations had waited for the same restart. Times are single runs on a busy machine, and each row includes the previous ones.

| Search | That partition |
|---|---|
| Drop each read whose interval contains an equal read | 38 s |
| Order committed writes by commit time, hash states, leave ineffective unknown writes to the end | 15 s |
| Order an allowed operation that changes nothing at once; the first row's rule removed | under 0.1 s |

The first guess was that duplicate reads caused the cost. That rule removed 14 of the 183. The cost was the subsets of
distinct reads and rejected writes, multiplied by the orders of the unknown writes. A test compares the pruned search with
plain Porcupine on 5,000 random histories. A search that times out is a failure.

## Findings

| Seed | Checker | What the history showed |
|---|---|---|
| 1, without faults; most later seeds | `restore_result` | A restore skipped every token whose account was already deleted at the target time. A token deleted later was not recreated, and a later document stayed. Such tokens are invalid either way, but the result was not the state at T. |
| 101, 104 | `vault_completeness` | A copy that started on an empty disk reported sequence 0 and no gap, although it lacked every acknowledged write. |

Both were fixed in the servers, and the checkers stayed as they were. Seeds 1 and 101 then passed, and so did a new seed with
every fault.

Seed 7003 with two nodes per zone later found [leaders that stayed behind slow links](fault-findings.md#a-leader-behind-slow-links).

## Long runs

Each passed all 15 checkers of its time. Up to five ran at once on one 32-core machine. [Separate machines](separate-machines.md) has the runs with power loss.

| Commit | Seed and options | Duration | Operations | Faults | Restores |
|---|---|---|---|---|---|
| `4f0933a` | 7001 | 10.5 min | 836,283 | 194 | 150 |
| `4f0933a` | 7002, `--faults all` | 10.5 min | 858,555 | 200 | 142 |
| `49ff873` | 7003, `--nodes-per-zone 2` | 10.25 min | 1,766,835 | 207 | 156 |
| `49ff873` | 7004, `--faults all` | 10.25 min | 892,990 | 138 | 122 |
| `49ff873` | 7005 | 10.25 min | 916,297 | 154 | 125 |
| `5d587fc` | 7006, `--faults all` | 6 min | 523,041 | 84 | 77 |
| `d5ae88f` | 8001, `--faults all` | 8 min | 516,835 | 119 | 88 |
| `d5ae88f` | 8002, `--faults all --nodes-per-zone 2` | 8 min | 1,065,266 | 118 | 89 |
| `d5ae88f` | 8003, `--faults all` | 8 min | 535,216 | 120 | 88 |
| `0f1f12d` | 8004, `--faults all` | 8 min | 688,132 | 99 | 88 |
| `0f1f12d` | 8005, `--faults all` | 8 min | 635,288 | 116 | 99 |
| `0f1f12d` | 8006, `--faults all` | 8 min | 649,965 | 120 | 96 |
| `0f1f12d` | 8007, `--faults all --nodes-per-zone 2` | 8 min | 1,363,607 | 122 | 104 |

Seeds 8001 to 8007 shared the machine with the test suites, at a load average of 40 to 180. Seeds 8004 to 8007 repeat the check after the
[last fix](fault-findings.md#a-starved-follower-never-repeated-a-lost-acknowledgement). Every run covers both check paths: readers omit the
send time from 30% of their gRPC and client checks, which selects the barrier path.

## The check of commit `1701334`

This commit has two further checkers, `admin_revocation` and `attempt_expiry`, and the HTTP checks. Every run passed, and none was repeated.

### One machine

Two runs at a time shared the 32-core machine with the test suite, at a load average of up to 92. Each exercised all 17 checkers.

| Seed and options | Duration | Operations | Faults | Restores |
|---|---|---|---|---|
| 13001, `--faults all` | 4 min | 413,122 | 49 | 51 |
| 13002, `--nodes-per-zone 2` | 4 min | 890,675 | 83 | 93 |
| 13003 | 4 min | 363,261 | 79 | 64 |
| 13004, `--faults all --nodes-per-zone 2` | 4 min | 880,050 | 68 | 68 |
| 13005 | 3.5 min | 342,405 | 65 | 61 |
| 13006, `--nodes-per-zone 2` | 3.5 min | 739,239 | 73 | 72 |

Seeds 12001 to 12012 had passed in the half hour before, on commits from `a2ef740` to `1475e57`: nine runs of 3 to 4 minutes with
5.1 million operations and 558 faults, and three rehearsals of under 30 s.

### Separate machines

Two clusters received the same faults, as in the [earlier series](separate-machines.md#randomized-faults). Odd seeds ran on three nodes of both roles with
small log segments and memtables, and even seeds on six stores and three gateways with the defaults. Each had three vault nodes, servers of
1 or 2 vCPU, and a recorder on a machine of its own. The recorder's machine also sent a background load, which had no wrong answer:

```sh
tessaly bench check --config client.toml --state-file dataset.json --rate 10000 --write-rate 300 --document-bytes 1024 --warm-up 1s --duration 300s &
tessaly verify --config client.toml --vault-config vault-client.toml --seed SEED --duration 300s --record-only --history run.jsonl
tessaly verify history run.jsonl faults.jsonl --clock-error 0
```

| Seeds | Duration | Power loss of a machine, a zone, all 18 | Further faults | Operations | Restores |
|---|---|---|---|---|---|
| 14001, 14002 | 5 min | 9, 5, 3 | Drawn at random, one at a time: 9 partitions, 4 pauses, 4 limits of 40 IOPS, 3 clock steps of +4 s | 424,416; 410,065 | 72; 63 |
| 14003, 14004 | 5 min | 2, 5, 4 | Scripted and overlapping, on the previous runs' data: 8 partitions, 3 pauses, limits of 30 and 60 IOPS, a zone with delay and packet loss, clock steps of -6, -5, +0.5 and +30 s | 398,267; 367,814 | 56; 53 |

The counts cover both clusters, so a fault of one machine hit only one of them. Partitions were symmetric, one-way and partial. The fault file
had every clock step, and five partitions of the second pair, which gave `minority_refusal` 38,122 observations. It was not exercised in the first
pair, and `availability` and `node_health` in neither. Afterwards every server ran, no log had a panic or a token, and `vault verify` found
no damage and no gap in any of the six copies.

The background load lost 9 to 17% of its checks to timeouts and refusals. It had no failover, and all zones were down at times, so this
is not a measure of availability.

## Cost

On two cores of a busy machine the short fault suite takes 85 s. With the race detector on those cores, one run alone took
37 s, and 77 s with two nodes per zone. The two together did not finish within 240 s. The cause was not established;
fifteen instrumented servers on two cores is the likely one.

## What each checker examines

| Checker | What it examines |
|---|---|
| `revocation` | Every check and read after each kind of revocation, and after rotations |
| `admin_revocation` | Streams and reads on every gateway around the revocation; in the simulation, also commits |
| `parent_revocation` | Tokens obtained on every gateway around the revocation, a restore and recoveries |
| `false_invalid` | That a token stays valid until a request that could invalidate it is sent |
| `expiry` | Checks across an expiry, with 100 ms of tolerance, also on a node with a wrong clock |
| `durability`, `staleness` | That no read returns a replaced version; every record is read at the end |
| `linearizability` | Each account's history against a model, with Porcupine |
| `idempotence` | That all decided attempts of a write agree |
| `attempt_expiry` | That creations with a 61 s old attempt time are refused and leave no account |
| `minority_refusal` | That a gateway without a majority answers nothing during the fault |
| `availability` | That the other zones' gateways, the agent and the Go client serve before the fault ends |
| `recovery` | That gateways serve, restores finish, gaps close and local voters are verified |
| `vault_completeness` | Each copy's status, and its restore plans for a known sequence of writes |
| `vault_immutability` | That the vault refuses live credentials, copies agree, and nothing archived goes back |
| `restore_result` | Damaged and restored ranges and their neighbors against the model, with concurrent writes |
| `node_health` | The exits and logs of a local cluster and the agent, race reports included |
| `progress` | That the run had enough writes, revocations, answers and restores to prove something |
