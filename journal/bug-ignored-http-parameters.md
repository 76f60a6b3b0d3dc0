# Introspection ignored a misspelled requirement, and a search refused its filters

**Found by** a model-run test of the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An introspection with `scopes=` or `aud=` in its form answered `active: true` for a token that lacked the value. | Only the query refused unknown parameters. | The form does too, apart from `token_type_hint` and client authentication. | `TestIntrospectionRefusesAMisspelledRequirement` |
| `GET /v1/tokens:search` refused `expires_within=7200s` and `unused_for=7200s`. | The list of accepted parameters descended into the duration's fields. | A well-known type is one parameter. | `TestSearchTakesDurationsAndRefusesAnEmptyAccount` |
| `account=` searched every account. | The field was not among those whose empty value is refused. | It is now. | The same |

Refusing only near spellings would tolerate more libraries, but any list of them has gaps, and the answer would then be wrong. A revocation still ignores
unknown parameters, because none of them can widen it, and a refusal would leave the token valid.

**Cost.** A library that adds a parameter of its own to an introspection gets 400, as the documents had said.
