# When a caller's send time counts

## Problem

The send time is what protects the lease path from a pause that stops all of a gateway's clocks. Four kinds of send time gave no protection and were accepted:
one that was an hour old or in milliseconds (it lies before the end of every lease); one from a container on the gateway's machine; one from an address that
the host gained after the start; and Envoy's, which is the time of the request's first byte, so that an end user backdates it by sending the headers slowly.

## Options for recognizing the same machine

| Option | Result |
|---|---|
| Read the host's addresses again at intervals | Fixes only the address that is added later. |
| Look up the route to the peer, and distrust virtual interfaces | A gateway that is itself in a container sees its neighbors on its ordinary interface. |
| Distrust connections with a very low minimum round trip | Depends on the hardware, and sees only the last hop. Not built. |
| **Chosen:** the caller states its kernel's boot ID | It is exact for containers, and passes through proxies. |

A caller without a boot ID takes the barrier path. Trusting it by its address would have kept the fault for every client but the Go one. Loopback and the
listener's own address stay distrusted whatever the header says, because an older proxy configuration may forward an end user's header.

A sandbox with a kernel of its own on the gateway's machine still has another ID. Its callers must omit the send time.

## Age

A send time counts for 500 ms. The limit only has to exclude wrong units and wrong clocks. A shorter one would move checks that have queued under overload to the more expensive path.

Envoy's time is ignored. Its gRPC request has no other time, so Envoy gets the lease path only through a caller that reads the clock later.
