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
