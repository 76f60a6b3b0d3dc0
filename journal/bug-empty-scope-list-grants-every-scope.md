# An empty list of scopes granted every scope

**Found by** a model's [review of ignored input](ignored-input.md).

**Symptom.** `IssueToken` or `ImportedToken` with an empty, non-nil `Scopes`, such as an empty intersection, gave a token all of its account's scopes. The JSON API refuses that.

**Cause.** Protobuf encodes an empty list like an omitted one.

**Fix.** The Go client refuses it. Nil keeps its meaning.

**Not covered.** An `ExpectedRevision` of 0 stays unconditional, in the Go client and in gRPC, and so does an empty list in gRPC. Neither a `uint64` field nor a generated stub tells those from an omitted value.
An `optional` field would, but it changes the field's type in the Go stubs, so programs that set it would no longer compile. Regenerated stubs in other languages would start to send the 0 that is documented as unconditional.

**Test.** `TestEmptyScopeListIsNotSent`. It failed before the fix.

**Cost.** A program that passed an empty list for all scopes must pass nil.
