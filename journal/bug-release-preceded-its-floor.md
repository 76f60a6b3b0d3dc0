# A probe could report a release before its floor

**Found by** a model-run review, about 40 minutes after [releases were added to the replies](probe-messages.md). No release had the bug.

**Symptom.** One gateway could answer that a token was revoked, and another could then answer that it was valid. That needs the leader's thread to stall between two stores, for as long as the two checks take.
A model-run test held that thread with a debugger, on unchanged binaries, and got the stale answer in 5 of 8 trials.

**Cause.** The publisher stored the released entry, and then its floor and the change count. Probes read all three without its mutex. The first gateway took the release from its reply (rule 22).
The second got the old floor, and lowered its check's floor below the pending revocation (rule 17). Until then only the writer's answer and the stream had revealed a release, and both follow the floor.
The simulations found nothing, because neither switches goroutines between two atomic operations.

**Fix.** The floor is stored and counted first. The release follows, and is counted again.

**Test.** `TestFloorIsCountedBeforeAProbeCanReportItsRelease` reads them concurrently, and failed in 10 of 10 runs without the fix. The debugger's test found no stale answer in 8 trials with it.

**Cost.** One more atomic addition for each release.
