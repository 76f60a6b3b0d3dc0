# Dialing names with stale records or silent nameservers

## Problem

Go's dialer tries a name's addresses in order, and gives each at least 2 s, which was a node's whole connect timeout. With a stale first record
that drops packets, no attempt ever reached the second, and a rolling restart lost the quorum. A silent first nameserver takes 5 s, the
client's whole timeout, and each attempt cancelled its look-up and started another.

## Options

| Option | Result |
|---|---|
| Longer timeouts | Not built. Each reconnection would take 2 s per stale record and 5 s per search domain, and a failover needs one in milliseconds. |
| gRPC's `dns:` resolver, which races addresses | Not built. It does not cover direct streams, check streams or S3, and it resolves again at most every 30 s, which delays a rescheduled node. |
| Connect to all addresses at once | Not built. A name with 30 gateways would cost 30 connections per dial. If the stale address belongs to another server that is nearer, it wins every race and fails every handshake. |
| Random order, 20 ms apart | Chosen. |

`internal/base/dial` also detaches the look-up from the attempt. It runs for up to 40 s, one per name, and a later attempt uses its result. Every dial
still starts a look-up, so a changed record takes effect at once. The previous addresses are used only if it takes over 200 ms or fails temporarily.
That cannot admit a wrong peer, because TLS verifies the identity. The connect timeouts of nodes and clients stayed as they were.
The vault's commands do not retry, so theirs includes the look-up.

On real processes with a nameserver that publishes a dropped address first, a rolling restart now ends healthy. A new process
[asks every nameserver](bug-silent-nameserver-fails-a-first-check.md) once its first look-up is slow.
