# The admin route overrides a prefix route below it

**Found by** an independent model-run test of the clients and connectors. An operator's `location /admin/db` or Traefik `PathPrefix`, carried over from the files of 3c33107, no longer applies. A token with only `application:admin` gets 200.

**Cause.** Since 31139cc, `/admin` is a regular expression. nginx prefers that to a prefix, and Traefik prefers the longer rule.

**Open.** The upgrade steps, the docs and the files say how to write such a route. One that is not converted is still overridden.

**Rejected designs, not run.** A prefix location in nginx, and a lower priority in Traefik, would restore the order of 3c33107. But a weaker route that `/admin` overrides in the files of 31139cc, such as a later `location ~ \.php$`, would then
bypass the scope. The prefix route would also still miss `/Admin/db`, so it needs converting either way.

**Tests.** `TestDocumentedSubrouteRequiresItsOwnScope` passes. `TestPrefixSubrouteRequiresItsOwnScope` is expected to fail.
