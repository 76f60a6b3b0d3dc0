# An empty list of scopes granted every scope

**Found by** a model's [review of ignored input](ignored-input.md).

**Symptom.** `IssueToken` or `ImportedToken` with an empty, non-nil `Scopes`, such as an empty intersection, gave a token all of its account's scopes. The JSON API refuses that.

**Cause.** Protobuf encodes an empty list like an omitted one.

**Fix.** The Go client refuses it. Nil keeps its meaning.

Some protobuf libraries encode a zero that a program has set. The gRPC server finds such an `expected_revision` in a request's bytes and refuses it, as the JSON API does. It looks only at a
request that is longer than its shortest encoding, so the others cost one computation of their size.

**What cannot be fixed.** Protobuf has no encoding of an empty list, and most generated stubs and the Go client's `uint64` have none of a zero. Those requests have exactly the bytes of ones that omit the field, which must keep working.
An `optional` field would change its type in the Go stubs, so programs that set it would no longer compile. A second field would protect only the programs that are rewritten to use it.
The Go client has the same choice: `UpdateAccount{ExpectedRevision: 0}` is the same value as the documented unconditional `UpdateAccount{}`, and only a pointer would separate them.

**Tests.** `TestEmptyScopeListIsNotSent` and `TestEncodedZeroRevisionIsRefused`. Both failed before their fixes. [Second fields](fields-with-presence.md) were added later.

**Cost.** A program that passed an empty list for all scopes must pass nil.

**The exchange of a JWT** had the same fault, which an independent model-run test found. It turns its request into an OAuth form, where an empty value counts as omitted, so `[]`, `[""]` and `[" "]` gave every scope of the rule.
They are now refused, as is an empty audience (`TestExchangeRefusesAnEmptyScopeOrAudience` and `TestJSONExchangeRefusesAnEmptyScopeList`).
