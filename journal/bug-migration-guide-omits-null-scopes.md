# The migration guide did not say that it omits tokens with null scopes

**Found by** an independent model-run test of the clients.

**Symptom.** The guide's steps succeeded, and a live token whose scopes were null was not imported.

**Cause.** `cardinality(NULL) > 0` is not true, and the text could be read as omitting only empty lists.

**Fix.** The text names both cases, their effect, and the condition to add. The query is unchanged: an import gives such a token every scope of its account, which would widen its access if null meant none in the old system.
An omitted token can be imported later, but an imported token's scopes never change.

**Test.** None, since only the text changed.

**Cost.** None.
