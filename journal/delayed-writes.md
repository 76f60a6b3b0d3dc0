# Writes that outlast their request IDs

## Problem

A shard remembered a request ID for 10 minutes, and nothing bounded the age of an attempt. A frozen gateway, proxy or network path could
hold one attempt while another committed, and deliver it after the ID had expired. The write then took effect twice: it could enable an
account that had been disabled since. A review found this; it was only documented as an assumption. A deadline does not help, because it is
relative, and a hypervisor can stop every clock of the gateway.

## Design

An attempt can be held in two intervals, and each now has a check of its own, with a limit of one minute.

| Interval | Evidence | Checked by | Outcome |
|---|---|---|---|
| From the caller until the gateway reads it | The caller's *attempt time*, if it sends one | The gateway, against the arrival time | `ATTEMPT_EXPIRED`: this attempt did nothing |
| From then until its evaluation | The *arrival time*, read once before any wait | The leader, against the commit time | `UNAVAILABLE`: the gateway's own earlier attempt, or another part, may have committed |

Both checks use the same arrival time, so stopped clocks gain nothing: an arrival time that is old enough to admit a late attempt is refused
by the leader. The leader compares with the commit time because that is what expires request IDs.

The arrival time is the later of the majority's wall time and a recent commit time of the write's shard. The retention rose to 12
minutes, since a repetition in the tenth minute can be delayed by two more. The buckets keep their width, so 60% of look-ups read two of them
instead of 50%.

## Options

| Option | Why not |
|---|---|
| Only the newest commit time as the arrival time | A gateway that is loading has none, and after a minute without a leader every write would be refused once. |
| Only the gateway's clock | After the cluster's clocks step forward and back, commit times stay ahead, and every write would be refused until the clocks catch up. |
| The leader compares with its own clock | A leader that was frozen together with the gateway has the same stopped clock. |
| The existing send time instead of a new field | It only selects the lease path. Callers with slow clocks that send it would have lost their writes, and callers that must omit it their protection. |
| One check at the leader, of the earlier of both times | Its refusal has an unknown outcome, so a caller could not tell a slow clock from a failure. |
| Exempting revocations | A repeated prefix revocation also revokes the tokens that were issued since. |
| Closing all connections when a gateway notices a pause | It needs no caller's clock, but covers neither a proxy nor the network, and every clock step would disconnect all callers. |
| A longer retention alone | It moves the limit, and costs disk at the write rate. |

None of these was built.

## Wrong clocks

A caller that still waits for its attempt has almost certainly not been delayed by a minute, so a refusal that arrives points to its clock. The Go
client then logs a warning, repeats the write and omits the attempt time for a minute. A slow clock thus costs one further round trip per minute, and
the protection of the first interval. A fast clock weakens that protection by its error.

A gateway that starts while commit times are over a minute ahead of the clocks has its writes refused until its first update from the write's shard.

## One arrival time per shard

At first a gateway had one arrival time, from the newest commit time of any shard. If only some shards committed during a forward step of the
clocks that was then undone, that time was too far ahead for the others. Their leaders then accepted attempts of any age, and correct
callers were told to omit their attempt times, until the clocks caught up.

A write's shards are known only after it has waited for admission, and a commit time that is read then may follow a pause. So the gateway
keeps an immutable list of all shards' commit times, and a write takes the pointer on arrival. The list is copied when a shard
has advanced by 5 s. Both checks use the same value for a shard, so that error does not add to their sum.

## A frozen gateway's socket

A write without an attempt time could still wait in the socket of a frozen gateway, which stamped it with the time after the freeze. A test enabled a
disabled account that way. The gateway can know this case: its arrival time advances by over a minute within 10 to 20 s of its own ticks. With stopped clocks the
commit times reveal that, also when they are replayed in steps. Each such write makes the test too, since it may be read before the first tick.

A connection that was accepted later cannot hold an old write, because TLS sends no data before its handshake. So only writes without an attempt time on older
connections are refused, and each such connection is closed at its first one. That avoids both costs for which closing all connections was rejected above: checks and
the Go client's writes are unaffected by a clock step. Refusing all such writes for a while after a pause was rejected, because a retransmission can come two minutes later.

The first version of the test used the Go client, which repeated the held call on a new connection and so failed with the fix. That is a caller's repetition after 40 minutes.

## Forward clock steps

Request rows expired by commit time, so a step of 40 minutes expired them all, and a repeat a second later enabled a disabled account again.

| Option | Verdict |
|---|---|
| The leader compares commit times with its monotonic clock | A write can precede the sweep that would notice, and a new leader has no earlier reading. |
| Number the buckets by the watermark | A leader of the first release would not find them, and would sweep them. |
| Read every bucket since the sweep's cursor | A step of a year gives 26,000 reads per write. |
| **A row that lists the buckets in use** | Chosen. |

A bucket leaves the list once the watermark has advanced by the retention since the bucket ended. The watermark is already a replicated clock that no step can advance.
A write reads that row from the leader's cache, and one write per 20 minutes changes it. An outage no longer uses up the retention.

## A rebuild

The vault's index has no request rows, but its entries do. Indexing them would add a record per write for 14 days, for 16 minutes of use. So the vault reads the entries of the last 16 minutes when
it sends a shard, after the documents. A rebuild that takes longer reads none. It reads only the newest extent: an earlier one can end in writes that a recovery lost, and their
rows would report a repeat as committed. The first version failed the rebuild on an unreadable segment; it now logs that and continues.

## A network path or a TCP proxy

This was thought to need an attempt time. But TLS is end to end there, so a held write silences its connection, and the gateway closes a silent one: gRPC after 50 s, HTTP after at most
250 s for an idle period, headers and a body. The retention covered 60 s of that, and now covers 300, which makes it 16 minutes. 80% of look-ups read two buckets instead of 60%.

## What remains

A proxy that terminates TLS can hold a write without an attempt time, and then send it on a new connection. It has the same bytes as a new request, and a request ID need not contain a time. Requiring an attempt time
would refuse every caller that only has a generated stub or curl, and a revocation from a machine with a slow clock. Remembering IDs forever
takes unbounded disk. The same holds for a caller that itself repeats a write after more than 10 minutes, and for a path whose delay grows steadily without a silence.

An attempt can also apply twice if it arrives during a forward step of the cluster's clocks, the step is undone before its shard commits anything, and its gateway then holds it for over 16 minutes.

## Tests

| Test | Fails without |
|---|---|
| `TestAttemptThatOutlastsItsRequestIDHasNoEffect`, on real processes behind a proxy that holds the attempt | The gateway's check: the account is enabled again. |
| `TestWriteThatItsGatewayHeldTooLongHasNoEffect` | The leader's check |
| `TestRepeatedWriteKeepsItsArrivalTime` | The arrival time in the forwarded request |
| `TestArrivalTimeIgnoresTheCommitTimesOfOtherShards` | One arrival time per shard |
| `TestLatestAcceptedAttemptReturnsTheFirstResults` | The longer retention |
| `TestCallersWithWrongClocksCanRevoke` | The commit time in the arrival time |
| `TestRequestIDOutlastsAForwardClockStep`, `TestForwardClockStepsExpireNoRequestID` | The list of buckets |
| `TestRequestIDOutlastsARebuild` | The request rows from the vault |
