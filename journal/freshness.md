# Freshness: what the gateway keeps, and how a check waits

## Problem

A check must never be stale, and should cost no network round trip. With leases, a write is pending at a gateway between its arrival and
its release, and a check that touches a pending row has to wait.

## Which state the index holds

**Option 1: apply on arrival, and mark keys pending.** The obvious design. A check that meets a pending key waits for its release. It was
rejected on paper, by this estimate. When a lease holder dies, nothing is released for about 1 s. The standard load has 300 account
operations per second with Zipf(0.99) over 2 million accounts, so after 1 s the pending accounts attract about a third of all checks, and those
block. The target for a zone loss allows 0.1% of 10 s of checks to take over 100 ms.

**Option 2: stop streaming during a stall.** That bounds the pending set to the last few milliseconds of writes. The same estimate gives 0.1 to
0.4% of checks blocked, which is still at the limit, and it adds flow control to the leader.

**Option 3, chosen: the index holds released state, and pending changes wait in a queue.** Every check has a floor and waits only for pending
changes at or below it. A check that still waits for a pending key at the next 20 ms tick also requests a grant. During a stall the grant's sequence is below the
pending change, which proves that the old value is still current, and the check is answered after one barrier. The lease path, the barrier
path and record reads became one rule (`Holder.tryRead`). What still blocks is a key in a new leader's inherited log, since the grant must
cover that.

## Lease path against barrier path

Both ran on the same traffic: 180,000 checks/s and 6,000 writes/s over 600,000 tokens, one run each, in milliseconds. The fault runs cover the
surviving gateways, where no request failed, and had a noisy host.

| Condition | Lease: check p50 / p99 / p99.9 | Barrier | Lease: longest write | Barrier |
|---|---|---|---|---|
| Healthy | 0.52 / 2.7 / 5.7 | 5.9 / 14.3 / 22.4 | p99 of revocations 14.9 | 20.7 |
| A gateway is killed | p99 21 / p99.9 31 | 37 / 49 | 1,008 | 88 |
| A zone is killed | p99 23 / p99.9 32 | 46 / 291 | 1,360 | 381 |

Leases make a check eleven times as fast, use a third of the CPU per check, and carry checks through an election. They cost writes a second
whenever a holder dies, and an assumption about clocks. Checks outnumber writes thirty to one, so leases are the default. Revocations are slower on
the barrier path only because their admin token needs a barrier too.

With a zone isolated instead of killed, p99.9 on the lease path was 942 ms. The cause was not isolated. The likely one is a popular account in a
new leader's inherited log, which option 3 above still blocks on.

## Rejections and record reads

A rejection needs a quorum round after its arrival and the release of what it read. Proposing an entry, if need be an empty one, and answering
on its release does both with the code that successful writes already use. The cost is a log entry per rejected request.

## Time for expiry

The first plan took the time from the leader's grant whenever the gateway disagreed with it. A leader whose clock steps forward would then expire
tokens on every gateway until it stepped down. The gateway now takes the median over the zones of all stores' clocks. Each store's sample is a
maximum over a window counted in ticks: a window in seconds would, after a pause, contain only the old messages that were buffered.

## Switches

- `disable_leases` on a gateway, or a lease duration of zero on the stores: the barrier path only.
- `trust_own_clock`: the lease path without a caller's send time. The simulation's mutant "caller's send time ignored" is this switch, and it gives
  a stale answer within the first seeds.
- `trust_same_host_callers`: the same risk for callers on the gateway's host. The local cluster sets it.

## Simulation

The order of writes is known, so linearizability is decided exactly and in linear time by giving each reply the lowest sequence that it can describe.
A search with Porcupine was not needed.

The first run failed in the recovery phase, on seed 11: a leader with a lower holder limit kept renewing all the members that it had inherited. Members
beyond the limit now get no renewal. No run of the unmodified code gave a stale answer.

Of the first 24 mutants, 21 were detected within 36 seeds at once. The others showed weaknesses of the simulation:

| Mutant | Why it survived | Change |
|---|---|---|
| Lease without the roster | The recovery check failed first, which proves nothing about safety | Safety and recovery are separate tests |
| Lease after a proposed removal | 3,000 seeds never ended a term while a roster change was in flight | A fault that stalls replication at a roster proposal and then cuts the zone |
| Lease longer than the bound | Even then, the proposal was almost never lost, because a random prefix of many proposals survived | The surviving prefix is often empty or complete |

All are now detected, the last within 156 seeds.
