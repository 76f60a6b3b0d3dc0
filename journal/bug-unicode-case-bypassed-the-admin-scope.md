# Unicode letter case bypassed the admin scope

**Found by** an independent model-run test of the clients and connectors. Through nginx and Traefik, a token without `application:admin` reached `/admin` as `/adm%C4%B1n` and `/adm%C4%B0n`, in an application that routes with Python's `re.IGNORECASE`.

**Cause.** The application reads U+0130 and U+0131 as `i`, and the proxies do not.

**Fix.** The shipped files answer those spellings with 400. Refusing the two letters everywhere would break Turkish paths. Adding them to the route would lengthen Traefik's rule, and so raise its priority above that of the routes below it.

**Tests.** `requireUnambiguousPaths`, through nginx and Traefik with and without the agent. Envoy was not run: `TestEnvoyConfigurationIsValid` evaluates its matchers for the percent-encoded forms.

**Cost.** nginx and Envoy evaluate one more expression per request. A route that an operator adds needs a rule of its own.
