# The sweep must outrun issuance

## Problem

A leader took one sweep step of 256 records on each 40 ms tick, so a shard removed at most 6,400 tokens per second. An earlier model-run
experiment on e4225d2 issued 15,000 per second to one account, and memory grew by 8,600 per second with half a core in use. It also measured 107,000 batched
issuances per second on one shard. I did not repeat either figure.

Reading the code showed a second limit. The sweep stopped while 16 MiB of entries were unapplied, and writes only at 32 MiB. Writers that saturate a shard
would therefore stop the sweep entirely, however often it was scheduled.

## Options

| Option | Verdict |
|---|---|
| Larger or more frequent steps | Only moves the limit, and larger steps delay every revocation, also at low rates. Not built. |
| The next step as soon as the last has committed | About 256 records per round trip, so the limit depends on the network. It bursts every 5 s, when the watermark moves. Not built. |
| Steps that become more frequent while a backlog lasts | Kept, from 40 ms down to 5 ms after 7 s. It drains a burst, or a deleted account, after the writes have stopped. Without a cap it would take a whole core after an outage, and with one it is a limit again. |
| Writes owe sweeping | Kept. During a backlog each added marker, revocation or deleted account owes one and a half records. The debt is paid in the next step, before further writes, and has a limit of unapplied bytes above theirs. |

The debt is the guarantee: it holds at any rate and on any machine, because it slows the writers if it must. One step pays it, of up to 4,096 records, so a step is large only
right after a write that was as large. I first planned a loop of small steps with revocations between them, but the leader's queue cannot take revocations alone, and a
steady stream of them would have let the writes behind them pass the debt.

## Result

One account, 12,000 five-second tokens per second for 60 s, with the sweep 5 s behind the expiry and before gateways evicted by themselves: 186,000 tokens remained,
which is 15.5 s of issuance. `TestSweepOutrunsAnyIssuanceRate` is a model of the leader's loop under saturating writers.

On a quiet 32-core machine, three alternating runs of `tessaly bench churn --accounts 1 --rate 20000 --ttl 2s --sweep-delay 8s --duration 42s --sample-interval 7s --no-vault`. The ranges cover the
samples from 21 s on, when the sweep ran. Each has only about 700 checks and 350 revocations. The second column includes every other change since a3fccfdb.

| | a3fccfdb | Now |
|---|---|---|
| Tokens in a gateway | 393,000, growing to 679,000 | 285,000 to 333,000, level |
| A store's state, MiB | 29 to 55 | 25 to 54 |
| Check p99, ms | 4.1 to 4.8 | 4.3 to 5.4 |
| Revocation p99, ms | 9.3 to 10.7 | 9.2 to 11.3 |

So three times the sweeping costs up to about half a millisecond at p99. With six nodes on three busy cores, the start of the sweep doubled or tripled both.
