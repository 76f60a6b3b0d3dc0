# The layout of the code

## Problem

`internal/` had 36 sibling packages at the first release, and more since, so the tree did not show the system. Three types held unrelated state: `history.Shard` (90 methods, four mutexes),
`multiraft.Replica` (82) and `Gateway` (50). Their files had been split, but any method could reach any field.

## Packages

They are grouped as [the architecture](../docs/architecture.md#packages) lists. Two proposals were not taken:

- Renaming `multiraft` and `raftlog` to `raft/host` and `raft/log`. Both names are variables in most files that import them.
- Dividing `transport` into `node`, `public` and `direct`. Its root has the connections between nodes, and the public side was in subpackages already.

The limits on load were spread over three parents. They are now under `admission`, but still separate: each has its own signal, such as bytes, queue delay or scheduler latency.

## The three types

| Type | Components | What they share |
|---|---|---|
| `history.Shard` | Reader, head writer, expirer, verifier, hold applier, foreign object scanner | The manifest chain and the segment store, each with its own locks |
| `Gateway` | Router, write clock, admission, revocation limiter, prober, snapshot loader | The router |
| `multiraft.Replica` | Disk verifier, elector, log writer, applier, snapshot sender and receiver, confirmation clock | The Raft node and one mutex |

The replica's division is the weakest. Its components own their fields, but keep a pointer to the replica, because each steps or reads the Raft node. A lock per component was not tried:
an election, a snapshot and a log write must be ordered against the same `Ready`.

## Written once

Non-blocking signals and interruptible sleeps had five copies each, and directory syncs five. The match of revoked prefixes was in both the index and the stores' evaluation. The other validity facts
are still gathered twice, because one side reads rows and the other a packed index; one function decides on them.
