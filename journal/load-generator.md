# The load generator

The benchmark must send 180,000 checks/s and 6,000 writes/s over 30 million tokens, verify every answer, and stay well
below the 1 ms p99 that it measures. Figures here come from a shared 32-core virtual machine with a load average of
about 7, with a checker that answers in process and writes that are acknowledged after 6 ms.

## Verifying without a history

Recording 10 million checks for an offline linearizability check was not tried; the online check needs only two
counters per key. Each token position and each account has one atomic word with a step that advances when a write is
sent and again when it is acknowledged. The steps read before a check and after its answer bound the states that the
answer may reflect. That costs 8 bytes per token, and the tokens themselves are recomputed from the seed.

- One validity change per key is in flight, so a key's history is a fixed sequence and needs no search.
- A write with an unknown outcome leaves its key at "sent". Both outcomes stay acceptable and the key is never changed
  again, which is sound without any reconciliation.
- Reusing a loaded dataset could have read the state back from the cluster. That would take the cluster's word for what
  it should contain, so a write lost between runs would go unnoticed. The changed steps go into a state file instead.
- What this gives up: two overlapping checks are not compared with each other, so a gateway that reveals an in-flight
  revocation while another still answers "valid" is not detected here.

## Keeping 5% invalid under skewed revocations

The most popular token receives about 5% of the checks, and by the same distribution would be revoked about 95 times
per second. Revoking first and reissuing afterwards would leave it invalid nearly always. So the replacement is issued
first and waits in a queue; a revocation takes a position from that queue, and checks move on at its acknowledgement.
The queue holds one second of revocations. With a short one, a write stall would empty it and remove exactly the slow
revocations from the percentiles. The senders then top the invalid and the recent share up with a credit counter, so
that tokens that happen to be revoked, disabled or recently written count toward the share.

**A wrong guess.** An estimate said that skewed writes alone would put 10% or more of the checks on a token written in the
last 100 ms, against the standard load's 1%. The first version therefore had a minimum interval between two writes to one
key. The measurement showed that it was not needed:

| Interval | Invalid | Recently written |
|---|---|---|
| 10 s | 5.00% | 1.04% |
| 1 s | 5.00% | 1.01% |
| none | 5.00% | 1.03% |

The estimate had ignored the queue: a position is not writable while it waits there. The interval only made the load
easier, by sparing the popular accounts, and was removed.

The hot set moves one rank at a time, each at its own phase, so that no second of a run is special.

## Pacing

Go's timers round a short sleep up to about 1 ms in an idle process, which is the whole latency budget. Each sender
instead owns a thread with a timer slack of 1 ns and calls nanosleep until the next arrival. At 180,000 checks/s over
three senders, the sleeps are about half of the generator's CPU, so a minimum sleep was tried (two runs of 5 s each):

| Minimum sleep | Cores | Lag p50 | Lag p99 | Lag p99.9 |
|---|---|---|---|---|
| none | 2.9 | 24 µs | 81, 185 µs | 0.47, 1.3 ms |
| 50 µs | 2.2, 2.3 | 47, 51 µs | 122, 421 µs | 0.29, 2.5 ms |
| 100 µs | 1.9, 2.0 | 75, 77 µs | 173, 229 µs | 0.30, 1.0 ms |

It saves at most one core, adds to every latency, and hands the client batches that real arrivals would not form. There is
no minimum. The p99.9 varies with the machine's other load, not with the setting, which is why every report carries the lag.
In a closed loop the generator alone produced and verified 3.1 million checks/s on 9.7 cores (one run).

## Documents

A document is a slice of one 8 MB corpus of policy statements, so it costs no CPU. Two random 64-bit identifiers per
statement compressed 4.7:1 with zstd's fastest level, 2.5 gave 4.3:1, and three are within 5% of the standard load's 4:1,
which a test asserts.

## When the generator falls behind

The first run against real servers with 3 million tokens coincided with a load average above 200, and showed a flaw:
the senders were 10 s behind, and the arrivals still unsent at the end of the run were counted nowhere (889,000 failed
checks of about 1,440,000 scheduled, at a reported rate of 0/s). A schedule now always runs to its stop time, an
arrival that is more than 2 s overdue is recorded as failed without being sent, and the command warns when the
scheduling lag is more than half of the check p99.
