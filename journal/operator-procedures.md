# Operator procedures

Are the deployment guide and the runbook enough for someone who has only them and the binary? A model followed both by their
text, without `tessaly dev`: nine nodes and three vault nodes on one machine's loopback interface, with 3,000 accounts.

## What was run

| Procedure | How | Result |
|---|---|---|
| Bad automation, stolen admin token | An admin token deleted 61 accounts and issued a token. | The timeline named the principal and the time. The restore recreated 61 accounts and removed the token; an earlier revocation stayed. |
| Lost zone | SIGKILL of three nodes and a vault node; then a restart of `b1` without its runtime directory. | Checks and writes continued. `trust-disk` ended the wait. Two nodes of a new zone replaced the three, and the empty vault node pulled the history. |
| Lost disk | Random bytes in Pebble's manifest. | The documented message; the empty node rejoined. |
| Full disk | Two stores of the same shards on 1.5 GiB tmpfs mounts, filled to below `store.minimum_free_space`, then one to zero. | Their shards refused creations and took revocations. The full node exited with `add disk space`. After the mounts grew, writes resumed. |
| Two disks lost | Both mounts removed; `recovery force`. | Four shards were quarantined; after `accept`, valid and revoked tokens had their earlier answers. |
| Lost cluster | Every live data directory and the CA removed; `recovery rebuild` under a new CA. | All 3,032 accounts were back, and the revoked token stayed revoked. |
| systemd units | systemd 252 as PID 1 of a Debian 12 guest under QEMU without KVM: the shipped units for one node and one vault node, and two copies of the node's unit with another configuration path. | Bootstrap, restart, SIGKILL, certificate renewal, an emptied data directory and a reboot worked. Neither user could read the other's key. |

The emulated guest could not hold a leader with the default election timeout of 200 ms, so it used 4 s. The runbook's slow
disk, wrong clock, partial partition and overload need no command; `tests/` covers their symptoms.

## Obstacles

| Found | Change |
|---|---|
| `prepare-node` gave a new node an empty deny list, so it accepted every certificate that had been denied. | `DIR/deny-list.txt` is the list with which new nodes start. |
| A write that a full disk refused was reported as `connection refused`, because the last attempt went to a removed gateway that was still in the profile. | The client keeps the error of an attempt that reached a gateway. |
| Problems named Raft groups (`groups [0 1 7]`), and the table above them shards (`metadata`, `0`, `6`). | Problems name shards. |
| The guide said to wait for `healthy`, and no command did. | `cluster status --wait`. |
| A first bootstrap that took over 2 s printed `was already bootstrapped`, from its own retry. | The command compares with the status before it. |
| The rebuild needs the shard count, which `vault status` showed only in JSON, among 39 rows of the same alarm. | It prints the count, and one row for an alarm's shards. |
| For a rebuild, `cluster init` advised a bootstrap, which makes the rebuild impossible. | With `--cluster-id` it names both commands. |
| The set-up alternated between two pages, the units were on a third, and no page showed how to get an admin token. A token that names no scope has no reserved scope, so the first attempt was refused. | One guide, whose commands `TestDeploymentGuide` runs. |
| The units killed a node after 30 s, the same time after which it gives up by itself. | 40 s. |

## Reloading a client's credential

The Go client read its profile's files once. Reloading them for new handshakes is not enough: an open connection keeps
its certificate, and its requests fail as unauthenticated from the moment that it expires until the gateway closes the
connection. So the client replaces its connections after a change, and its usual retries move what was outstanding.

The first version failed its test for admin tokens with `token_id=... was already issued`. A shard remembers a request ID
per principal, and a new token is a new principal, so a write that was retried across the change ran twice. A request now
keeps the token that it began with. A write stream has one token, so such a retry uses a unary call.

## Ports in tests

`TestNginx` failed once with `Address already in use`: the test had closed a listener on port 0 and given the port to
nginx, and the kernel assigned it to another listener in between. Six test functions did something like that. All now use the local
cluster's reservation (package `loopback`): a socket that stays bound, below the ephemeral range.
