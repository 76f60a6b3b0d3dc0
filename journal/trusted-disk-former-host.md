# `trust-disk` asks about a disk's former host

**Problem.** An operator copies a disk to another machine and trusts it. The first machine keeps its high-water mark in memory. If its process starts
again, and reaches only the voter that missed the recovery, the two serve the abandoned history. To them it is an ordinary restart, so no rule on
their side helps. An earlier entry concluded that no refusal helps either. That was too strong: the recovery can know that the disk has moved.

| Evidence of a move | Result |
|---|---|
| Another boot ID | Every reboot has one, and a reboot is the command's usual case. The flag would become a habit. |
| `/etc/machine-id` or the DMI UUID | Containers often lack the first, and only root reads the second. |
| **The host name at the last verification** | Chosen. It also gives the operator the name of the machine to stop. |

A store records its host name once all of its replicas are verified, so restarts on the new machine do not erase the evidence. The server refuses until
the request says that the former hosts are stopped. That is a flag of its own, because `--witness-stopped` asserts only that a process has ended, and
a mark outlives its process.

**What remains.** It trusts the operator, and misses a machine that took over the host name. The confirmation therefore states the rule in every case.
`TestTrustingAMovedDiskNeedsItsFormerHostStopped` replaces a test that was allowed to fail.
