# kube-apiserver altered a required scope

**Found by** an independent model-run test of the clients and protocols.

**Symptom.** With `scope=api%3A%2F%2Fx` in the webhook's path, a token with `api://x` was rejected, and one with only `api:/x` was accepted.

**Cause.** kube-apiserver decodes the path of its webhook and cleans it before it sends it, so percent-encoding protects nothing. The gateway receives `api:/x` for both spellings, and cannot recover the original.

**Fix.** `scope_hex` and `audience_hex` carry any value through that cleaning. A path with `:/` is refused, and the error names them.

Rejected: reading `:/` as `://`, which is a guess about who gets access; and decoding twice, which changes the meaning of `%` for direct callers. Refusing every slash would be exact for more values, but would stop the
authentication of every cluster that requires a scope such as `kubernetes/login`, which works. So a plain `a//b`, `a/./b` or `a/` still arrives as `a/b` or `a`, without a trace. The guide says to write those in hexadecimal.

**Tests.** `TestTokenReviewRequiresNoScopeThatKubernetesHasAltered`.

**Cost.** A webhook path with `:/` must be rewritten.

An independent model-run test of the fix noted that this also refuses a scope such as `storage.read:/data`, which had worked, and that no spelling of it works throughout a rolling upgrade. It also found
that an introspection's form ignored `scope_hex`; forms and queries now share one rule (`TestIntrospectionFormRequiresAHexadecimalScope`).

## URI scopes work as written

The claim above that percent-encoding protects nothing was wrong. A run with a real kube-apiserver showed that `api%3A%2Fx` is compared exactly: Go keeps a URL's encoding while it still decodes to the cleaned path.
So a single slash has a spelling, `%2F`, that every release reads exactly, and an unencoded `api:/x` does not come from a percent-encoded `api:/x`.

The gateway therefore restores `//` after the schemes `api`, `http`, `https` and `spiffe`, whose URIs always have it. Doing that for every scheme would silently change an unencoded `storage.read:/data`, so that is still refused.
The cost is that an unencoded `api:/x` now means `api://x`, and that `https://x/` is no longer refused but loses its last slash like any other value.

## What cannot be fixed

`scope=a%2F` and `scope=a` reach the gateway as the same bytes, on connections with the same certificate. So do `scope=a%2F%2Fb` and an unencoded `scope=a/b`. Refusing the first of each pair refuses the second, which works
in both releases. `TestTokenReviewDetectsEveryScopeThatKubernetesHasAltered` stays marked as expected to fail.
