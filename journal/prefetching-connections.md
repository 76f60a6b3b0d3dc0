# The cost of a connection's turn

## Problem

The [fleet's trace](where-the-time-goes-fleet.md) showed a node that lacks CPU in bursts. Its profile was flat, but not evenly: a dozen trivial functions had 0.4 to 0.8% each, such as `tls.Conn.handshakeContext`, `xorNonceAEAD.Overhead`
and `Ticket.AddInput`. Each makes the first access to an object of the connection. A connection's checks are 55 ms apart, so all its objects have left the caches, and each address is known only once the previous object has arrived.

## Roofline

The two system calls cost 11 µs on the shared Xeon, and cannot be batched across sockets without io_uring. About 90 cache lines in a dozen dependent steps cost several microseconds; overlapped, they cost about one.

## Options

Variants were switched every 200 ms within one run of the fleet load, as in [the runners' entry](runner-scheduling.md). The figures are mean microseconds of the turn that reads a request, plus those of the turn that answers it.

| Variant | Xeon, one run | EPYC, three runs |
|---|---|---|
| Before | 12.4 + 19.7 | 14.4 + 25.1, with `sendto` |
| Prefetch the connection's and TLS's objects when a turn begins | 11.0 + 18.2 | |
| **Also the HPACK table, the ticket and the stream, and use `sendto`** | **10.5 + 17.6** | **12.9 + 24.2** |
| That, against the same queue order with a task queue per runner | 10.6 + 18.1 against 10.5 + 18.1 | 13.8 + 25.3 against 13.8 + 25.5 |

So prefetching gains 3.4 µs on the Xeon and 2.4 on the EPYC. `sendto` changes only the second turn and the further prefetches mostly the first, so each gains about 0.5 µs. `recvfrom` was not measured by itself.

[An earlier working set](fleet-serving.md#step-3-the-cache-misses-of-a-connection) had been [deleted](event-loops.md#measurements) for lack of a gain, in single runs whose noise was 4 µs. This one uses the prefetch instruction instead of loads. It therefore
holds no pointers, needs no exemption from the race detector, and does not wait for the last line. It costs a short loop in assembly, and has no effect on other architectures than amd64. `prefetch.Load` is now 3.4% of a node's samples.

## Allocations

| Change | Gain |
|---|---|
| No closure per posted task or timer setting, and no map for a connection's only call | One to two allocations per check. Its time was not measured by itself. |
| An own parser for inline HTTP requests, which reuses the request, its map and its URL | 1 allocation instead of 10, and 1.3 µs instead of 6.2 to 7.3 in a micro-benchmark on busy cores |
| The output grows within pooled buffers | A model-run profile had 8% of a gateway's peak in `growslice` there. With all changes to the poller, the peak on two cores per node was 1.24 million checks/s against 1.12, in one pair of runs on the Xeon. |

The parser accepts only the strict form of a header, and returns every other input to `net/http`. A property test and a fuzz test require that it yields exactly the request of `http.ReadRequest`.

## Not built

| Option | Reason |
|---|---|
| An own TLS record layer | After prefetching, `crypto/tls` has 4.5% of the samples, of which AES-GCM needs more than 1. About 2 µs do not justify own code for alerts, key updates and sequence numbers. |
| Pooled unary streams | The allocation is 2% of a node's bytes, and an estimated 0.2 µs per check. A handler that kept its context would reach another caller's call. |
| io_uring | It saved 0.6 µs in an earlier prototype, and containers block it by default. |
| Omitting the read that finds nothing | There was none: a short read already ends a turn. |

**Wrong guess:** that a check's second turn misses the cache because it runs on another processor, so that runners should own their connections. Giving each runner the tasks of the requests that it had read changed nothing on either machine.
Idle runners still took the others' tasks, and how often was not counted.
