# A replaced machine evicted its replacement

**Found by** two independent model-run tests, of the core and of the operator's tools, on real processes.

**How it showed.** A machine that had been replaced under its name booted again. It and its replacement registered their store IDs in turn, several times a second. With two such machines, every group lost its quorum.

**Cause.** The metadata group accepted any store ID from a node with the name's certificate.

**Fix.** The topology lists replaced IDs, and refuses them. A directory that has had a replica, and finds another ID under its name, does not register either, which covers replacements before the list existed. The metadata leader also refuses an update while another process answers at the member's address, which covers an old machine with an empty disk or an old binary.

**Other options.** Refusing a former ID without exception could lose data: if two stores start once without their volumes mounted, their real disks have the newest log. So the node keeps running, and a forced recovery admits a former store that answers at the address. That is also the way out for a cluster that had already lost its quorum this way.

**Tests.** `TestReplacedMachineDoesNotEvictItsReplacement` on processes, with the old disk and an empty one, and `TestFormerStoreIsAdmittedOnlyByARecovery`. Without the fix, the simulation's fault `replaced-machine` failed 19 of 20 seeds. A cluster that release 3c33107 had left without a quorum served again after the upgrade and a forced recovery.

**Cost.** A store that has once joined with an empty directory cannot go back to its earlier one. A registration waits up to 1 s for the probe.

## An empty disk while the replacement is down

No process answered at the member's address, so the old machine took the name, although nobody could reach it, and the intact replacement was refused from then on.
A new data directory must now itself answer at the address that the metadata leader will dial. Without an entry in `[peers]` that is the one that it advertises, so the topology also lists the addresses of replaced machines, and refuses those.
An empty machine that answers at the member's current address is the documented replacement of a disk, and nothing can tell it from one.

Tests: `TestEmptyReplacedMachineDoesNotEvictAReplacementThatIsDown` and `TestEmptyMachineAtAFormerAddressDoesNotTakeTheName`. Cost: a replacement at another address joins only after the stores' `[peers]` entries for it are corrected.

## `trust-disk` admitted a former directory

An independent model-run test booted c1 from its replaced disk, and trusted the other two. The command admitted every store that answered, which evicted c1's current disk. It now admits a former store only if that has a shard's newest log
or is needed as the second voter. Test: `TestTrustedDisksAdmitAFormerStoreOnlyIfItIsNeeded`.
