# The check of commit `125331c`

This is the last check before the second release, by a model that read the documentation and wrote none of the servers' code. [Guarantees](../docs/guarantees.md) lists each promise
with its checker, and the promises that `verify` does not check. The load has varied data, required scopes, [imported tokens](verification-of-imports.md), and
[the agent and the Go client's failover](verification-of-failover.md). Every seed below was new, and no run was repeated.

## One machine

Virtual machines of 8 vCPU, each with up to two runs at once.

| Seed and options | Duration | Operations | Faults | Restores | Result |
|---|---|---|---|---|---|
| 41001, `--faults all` | 26 of 30 min | 3,898,992 | 167 | 143 | **`recovery` failed**; the other 16 checkers passed |
| 42001, `--faults all --nodes-per-zone 2` | 30 min | 7,243,434 | 291 | 220 | passed |
| 42002, `--faults all --gateways-per-zone 1` | 10 min | 1,895,653 | 71 | 67 | passed |
| 43001, 43002, `--upgrade-from` 67ce6ce | 1 min each | 190,877; 255,729 | 3 zones each | 22; 25 | passed; none of 113,146 checks with failover failed |
| 43003, 43004, the same with 11 kinds of fault | 2 min each | 267,305; 248,284 | 43; 42 | 22; 18 | passed |

In seed 41001 a vault copy was erased after 24 minutes. It refilled without a pause, but needed about 190 s, and a rebuild that began meanwhile waited only 2 minutes for it. The run ended there. The copy reported an open gap throughout,
and every final step passed. Why the refill is that slow, across about 20 epochs, was not isolated. The run was not repeated with a longer `--recovery-timeout`.

The simulation passed seeds 600000 to 609999, in 11 minutes on four such machines.

From an export of that commit, the demo passed. The README's `go test` **failed one test** in 20 minutes, `TestRebuildFromTheVaultAlone`. The balancer moved a leader 78 ms after a restore had opened. The vault's
comparison of revocations did not wait for a leader, so `restore run` cancelled its job and asked to be repeated. It now waits; that change came after every run on this page.

## Separate machines

Nine machines of 2 vCPU, set up as in the deployment guide but without systemd, ran two clusters: six nodes with the defaults, and three nodes with small log segments and memtables. Each had
three vault nodes. Both recorders ran on a tenth machine. The clocks were set to the recorder's first, because they had drifted by up to 50 ms in 38 minutes.

A power loss kills the processes, drops unsynced writes and clears the runtime directory. A fault began about every 16 s:

| Fault | Count |
|---|---|
| Power loss of a machine, a zone, all nine | 13, 13, 11 |
| A zone's clocks, the vault node's included, step by -8, -0.4, +30 or +600 s | 18 |
| Symmetric, one-way, partial partition | 6, 6, 3 |
| A zone is paused | 5 |

In the second half one zone also had 300 IOPS, and another 20 ms of delay and 2% packet loss.

| Seed, cluster | Duration | Operations | Restores | Checks with failover, of which failed | Result |
|---|---|---|---|---|---|
| 44001, six nodes | 20.5 min | 3,332,787 | 152 | 770,117; 181 | passed |
| 44002, three nodes | 20.5 min | 1,707,321 | 159 | 522,703; 135 | passed |

The failed checks were not attributed to faults; no check can be answered while all machines are down. The fault file had every clock step and the symmetric and one-way partitions, which gave
`minority_refusal` 76,575 observations. `availability` was not exercised, and `node_health` saw only the agent. No server exited by itself, no log had a panic or a token, and `vault verify` found no damage and no gap in the six copies.

## Before that commit

The same loads ran for 100 minutes on the commits that preceded it, mostly on machines with a load average of 50 to 65.

| Runs | Passed | Failed | Cause |
|---|---|---|---|
| Seed 273792565, 5 s | 107 | 1 | [The checker's rule for a quarantine](verification-of-lossy-commands.md#a-false-violation-in-a-quarantine) |
| New seeds, 10 s | 215 | 0 | |
| Only the commands that may lose writes, 20 s | 115 | 0 | |
| Three layouts, 5 to 6 min | 25 | 0 | |
| All faults, 25 and 30 min | 1 | 1 | [The simulated operator's timeout](verification-of-lossy-commands.md#an-operator-who-interrupted-every-approval) |
| Upgrades without faults | 78 | 0 | |
| Upgrades with faults | 39 | 5 | The load [checked secrets before their import](verification-of-imports.md) (3); the local cluster [turned a restart into a reboot](verification-of-failover.md) (2) |
| Separate machines, 4 and 8 min | 4 | 0 | |
| Simulation seeds | 13,499 | 1 | **A lost write**; see below |

Seed 531256 at `c64f96c` lost an acknowledged creation. Absent voters returned during `trust-disk`, and committed it 13 ms after another store had started the epoch. The shard was quarantined,
but continued from the older log. The commit "Move a trusted epoch's seed to a store with a newer log" and its two successors were written for that race. 2,100 seeds with only that fault then passed at `72bd6b0`.

## The guides, followed step by step

On a clean clone of `c233e42`, these worked as written: the demo and the quick start; the deployment guide on loopback addresses, with adding, draining and removing a node, a rolling restart, the deny list and a new CA;
the migration from PostgreSQL; and the runbook for bad automation, a stolen token, malicious revocations, a leaked token, a lost disk, a lost zone, a forced recovery, a rebuild and a low disk. Two sentences were added.
The systemd units, a change of address and the procedure for a divergent replica were not followed.

One oddity was seen. A vault copy that was down while an epoch was opened reports that boundary as `entries_missing` for about 2³² sequences, where the others report `epoch_boundary`. Whether that changes a restore from that copy was not tested.
