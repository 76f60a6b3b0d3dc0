# A delayed announcement of a stop prevented a seal

**Found by** the simulation, in 1 of 7,500 seeds (8005450 at 61c3ceb4). It had been [taken for the known reboot without a seal](final-checks.md#simulation), and a model-run review proposed to excuse it in the checker. Both were wrong.

**How it showed.** Store a1 was stopped in order behind a partition, and restarted. A second later it was cut off, and b1 rebooted in order. b1 left no seal, and every shard waited for a1.

**Cause.** A replay with prints showed that the partition had held back the last calls of a1's first process. They reached b1 after the calls of the second process. b1 then took a1 for a store that had just stopped in order,
which counts as part of a stop of the whole cluster for 5 minutes, and not as a failure. Only a new call from a1 would have ended that state, and a1's streams were open already.

**Fix.** Each health report from another process than the last caller ends the peer's orderly stop too. The wrong state now lasts for at most one report interval of 40 ms.

**Test.** `TestDelayedStopAnnouncementOfARestartedVoterPreventsNoSeal`, which times out without the fix.

**Cost.** One atomic swap for each health report.
