# Conditions and scopes with presence

**Problem.** A generated stub [omits a zero `expected_revision` and an empty `scopes`](bug-empty-scope-list-grants-every-scope.md), so an unset variable made a write unconditional, and an empty intersection granted every scope.

| Option | Objection |
|---|---|
| Make `expected_revision` optional | Go programs that set it no longer compile, and a list cannot have presence. |
| Give the new field the old number | A recompiled program's `expected_revision` would move to a number that an old gateway ignores. |
| **Add `if_revision` and `scope_subset`** | Chosen. A program that keeps the old fields keeps their hazard. |

The new fields have a hazard of their own: a gRPC gateway of e4225d2 ignores them, with the same effect as the bug. Three things prevent that.

- The Go client checks `IfRevision` itself, and sends it as `expected_revision`. The request also keeps its fingerprint across an upgrade of the client.
- A new gateway refuses a new field without its old counterpart until every node is upgraded, so no program that needs one works before that.
- An old gateway forwards unknown fields, and a new store rejects one that was not copied.

**What remains.** Nothing can make an old gateway and an old leader together refuse a field that neither knows. A stub that must run against them sets both fields. Their JSON API refuses unknown fields.

**Tests.** `TestZeroValuesFromAGeneratedStubAreRefused` and `TestShardRejectsPresenceFieldsThatItsGatewayIgnored`.
