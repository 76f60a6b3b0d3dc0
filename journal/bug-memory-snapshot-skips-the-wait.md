# A snapshot of a machine's memory skipped the cold-start wait

**Found by** a model-run review. No test resumes a real virtual machine.

**How it showed.** By reading: stores that resume from snapshots restart no process, so they answered from their old state until the vault's next poll, or for as long as the vault was down.

**Cause.** Only the opening of a replica started the wait.

**Fix.** A store notes its wall clock ten times a second. If that has advanced by 3 s, every replica waits again. Each answer makes the same comparison, so none slips out before the goroutine runs. After a gap the mark does not count,
and neither do earlier probes. A copy's head counts from its second report on, because the first may have been in a socket's buffer.

| Evidence of a gap | Result |
|---|---|
| The monotonic clock | Not built. A snapshot may restore it. |
| A difference between the wall clock and the monotonic one | Not built. It would spare paused processes, but a hypervisor may advance both, and a paused store may have been left out of a recovery. |
| **The wall clock alone** | Chosen. A pause or a forward step of one store starts a needless wait, which the other voters end with their next probe. |

**Tests.** `TestStoresWaitForTheVaultAfterAGapInTime` pauses every store while the vault is down. `TestColdStartRuleForAGapInTime` steps a clock, and has four mutants. `TestRestartsAndPausesNeedNoVault` pauses one store.

**Cost.** One reading of the clock for each round, each changed shard in it, and each confirmation; I did not measure that. After a pause of all stores, checks resume in 0.5 to 1.1 s instead of at once, and not at all while the vault is down.

**What stays impossible.** Suppose that a majority of the voters resumes with its clocks restored too. Each is then in exactly the state in which it once answered correctly, and gets the same messages from the others. So any rule gives the
same answer as it did then, unless it waits for a message from outside that majority. Asking the vault for every check would make the vault's outage one of the registry. A gap below 3 s is not noticed either.
