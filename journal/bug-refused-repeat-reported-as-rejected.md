# The refused repeat of a committed write was reported as rejected

**Found by** an independent model-run test of the clients.

**Symptom.** A batch of 40 rotations committed, and its reply was lost. Its repeat with `WithRequestID` exceeded the limit on revocations, and had `OutcomeRejected`.

**Cause.** The client remembered attempts without an answer only within one call.

**Fix.** A refusal is an unknown outcome if the call is a known repeat: its request ID is one that a Go client generated for these records, or one whose outcome this client has reported as unknown.
Treating every ID of a caller as a repeat would turn each first refusal into an unknown outcome.

**Not covered.** Another process cannot know that an ID which the caller chose was used before. A repeat is also still charged against the limit on revocations, so this one returns its first results only once that has refilled.

**Test.** `TestRefusedRepeatLeavesTheOutcomeUnknown`. It failed before the fix.

**Cost.** A client keeps up to 131,072 request IDs for 10 to 20 minutes.
