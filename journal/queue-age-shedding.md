# Refusing checks by the age of their queue

## Problem

A gateway [paced](overload.md#pacing-checks) an overload of checks, and refused only [a stream's backlog](bug-overloaded-stream-answers-late.md), which it measured with PING frames. Unary checks were answered late,
and so were thousands of streams with large messages. Two marked tests showed both.

## What a refusal costs

A refused request must still be read, decrypted and answered. If that is a fraction *r* of serving it, a load of *k* times the capacity leaves a goodput of (1 − *kr*) / (1 − *r*). So 90% at three times the capacity needs *r* below 5%.
In a batch *r* is about a tenth. For a connection's only check it is about two thirds, and refusing by age alone would leave no goodput at all.

## Design

The [event loop](event-loops.md) knows when each connection became ready. A backlog that outlasts a turn is marked with the socket's unread bytes, which bounds its age to twice the true one.

| Rule | Reason |
|---|---|
| An overload begins after 100 ms of checks that are 250 ms old | A pause, a collection or a closed loop must refuse nothing. |
| During it, checks above 25 ms are refused | The bound is up to twice the true age. |
| Eight checks per turn are always served | See above. A busy connection's checks share their system calls, so the capacity grows with the queue. |
| Each principal keeps half of an equal share | One queue makes everybody's checks late. |
| Five refusals per served check, unless the age is 1 s | The rest waits in flow control, where a Go client refuses it at no cost. |

This replaced the PING marks, the count of lock waiters, the batches' lock, and the pacer's kinds and debts. The pacer remains for the requests that `net/http` serves, and refuses those whose queue is 250 ms old.

Kernel receive timestamps were rejected without building them. They use the wall clock, and TCP gives merged segments the time of the newest.

## Measurements

Single runs on 32 vCPUs, one gateway with its store, and 1,000 writes/s. No answer was wrong. Elections were not counted.

| Load | At its peak | Offered | Answered | Revocation p99 |
|---|---|---|---|---|
| Fleet, 3,333 connections, 2 cores | 35,500/s | 165,000/s | 33,500/s (94%) | 13 ms |
| Go client, 1 core, before the last rule and the second mistake below | 145,000/s | 1,000,000/s | 84,000/s (58%) | 34 ms |

The fleet's connections have one check at a time, so its excess waits in the generator and the gateway refuses nothing. The second row led to the bound on refusals, whose effect was checked only in a unit test.

On four shared cores, 64 raw streams offered three times the peak with one cached token, which makes *r* a quarter. The goodput was 35%, and 56% once refusals were encoded in advance; revocation p99 was 31 ms. The sender was
saturated, so those runs say nothing about the time to a refusal. In a model with *r* = 2%, the goodput exceeds 90% and no check is older than 75 ms after the first second.

## Mistakes

- A request that TLS had read together with the handshake had no arrival time, and seemed as old as the process. New connections could thereby start an overload. Logging the ages in a closed loop showed it.
- The first version also counted the time in a stream's receive buffer. A client that read its answers slowly had checks of 1.7 s on an idle gateway. Only the wait for the server counts now, which also deleted a second set of marks.

## What remains

A flood of writes on one core still moves leaders. In six runs of six that was the [intended handover](bug-one-credential-takes-shared-limits.md#the-election) by a store whose peers find it late, and not a timeout.
