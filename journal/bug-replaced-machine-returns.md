# A replaced machine evicted its replacement

**Found by** two independent model-run tests, of the core and of the operator's tools, on real processes.

**How it showed.** A machine that had been replaced under its name booted again. It and its replacement registered their store IDs in turn, several times a second. With two such machines, every group lost its quorum.

**Cause.** The metadata group accepted any store ID from a node with the name's certificate.

**Fix.** The topology lists replaced IDs, and refuses them. A directory that has had a replica, and finds another ID under its name, does not register either, which covers replacements before the list existed. The metadata leader also refuses an update while another process answers at the member's address, which covers an old machine with an empty disk or an old binary.

**Other options.** Refusing a former ID without exception could lose data: if two stores start once without their volumes mounted, their real disks have the newest log. So the node keeps running, and a forced recovery admits a former store that answers at the address. That is also the way out for a cluster that had already lost its quorum this way.

**Tests.** `TestReplacedMachineDoesNotEvictItsReplacement` on processes, with the old disk and an empty one, and `TestFormerStoreIsAdmittedOnlyByARecovery`. Without the fix, the simulation's fault `replaced-machine` failed 19 of 20 seeds. A cluster that release 3c33107 had left without a quorum served again after the upgrade and a forced recovery.

**Cost.** A store that has once joined with an empty directory cannot go back to its earlier one. A registration waits up to 1 s for the probe. An old machine with an empty disk still takes the name if it boots while its replacement is down, because that is what a replacement looks like.
