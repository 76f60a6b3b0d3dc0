# Required scopes

**Problem.** `/v1/auth?scope=nope` answered 200 for a token without that scope, and introspection said `active: true`: the parameter was
ignored. An operator who wrote the obvious configuration had no protection and no error. Against 67ce6ce, `TestEveryAdapterEnforcesRequirements` fails for
each of its nine forms of request.

## Where the rule runs

| Option | Verdict |
|---|---|
| Inside the index lookup, as a further fact of `Decide` | A check that waits outlives its request, so it would have to copy strings that the HTTP adapters keep in pooled buffers. |
| As a function of the finished response (`Requirement.Apply`) | Chosen. A valid response has the effective scopes and the audiences, so the outcome inherits its proof of freshness. The freshness code is unchanged. |

The scopes are one string with spaces, as in OAuth. A repeated field costs a slice per check, and a table of distinct requirements per batch costs three allocations
when a batch has one check, as in a fleet. The decoder now makes one copy of a check message and lets all strings share it, so a scope adds no
allocation. `TestRequirementAllocatesNothing` covers the parsing of a query and the rule. Nothing here was timed.

## A gateway that ignores the requirement

Protobuf ignores unknown fields, so during an upgrade an old gateway calls the token valid.

| Option | Verdict |
|---|---|
| Move the token into a new field | The old gateway says "malformed", which is a wrong answer. |
| A new method | The old gateway fails the check, and an upgrade must fail none. |
| A fourth result, "authorized" | Safe for every client, but permanent complexity for one upgrade. |
| A confirmation in the response, and the same function in the Go client when it is absent | Chosen. The answer is right at either version. It makes `client` import `registry`. |

A proxy cannot apply the rule, so there the order of the upgrade matters, and the changelog says so. JSON was safe already: unknown fields are errors.

## Callers that cannot set a query

kube-apiserver replaces the query of its webhook's URL with its own `timeout`, so TokenReview also reads the rest of its path. The integration test uses that form.
Envoy over HTTP appends the end user's path and query, so it gets two headers. Requirements only accumulate, so an end user who sends them can only be refused.

## Two related holes

- Traefik replaced `Tessaly-Account` but forwarded `Tessaly_Account`. Listing aliases in its file cannot cover every separator, so the gateway now sees all
  headers and refuses any that equals an identity header once separators are folded.
- TokenReview accepted a token without audiences, which any service that had seen it could replay. It now needs a match.
