# A broad route opened the admin paths

**Found by** a model-run review of the documented caveats. With an added nginx `location ~ \.sql$` that had a requirement of its own, or a Traefik
``Host(...)`` router, a token without `application:admin` got 200 for `/admin`.

**Cause.** Every added route [took precedence](bug-admin-route-overrides-prefix-routes.md) and replaced the requirement. Neither proxy tells a
route below `/admin` from a broad one: nginx does not expose the matched location, and Traefik ranks rules by their length. So the default must be safe for both.

| Option | Result |
|---|---|
| nginx: require the path's scopes and the route's | Chosen. It removes a map. A line in `$tessaly_by_path` still replaces the requirement. |
| Traefik: give `administration` the highest priority | Not built. A router for `/admin/db` would be ignored again, and admit `application:admin`. |
| Traefik: check `/admin`, then route it again through a second entry point | Not built. `ClientIP` rules and allow lists would see the loopback address, and TLS routers would not match. |
| The gateway selects a requirement by `X-Forwarded-Uri` | Not built. It is a new feature on the check path. |
| Traefik: the shipped middlewares `tessaly` and `remove-token` refuse `/admin` | Chosen. `redirectRegex` is the only middleware that can end a request depending on its path. |

Envoy's file now marks two lines for added routes. No Envoy binary was run.

**Cost.** Both changes only refuse more. With the new files, an nginx location below `/admin` needs both scopes until it has a line in the map, and a
Traefik router there needs `remove-admin-token`. Traefik evaluates two more regular expressions per request, which was not timed.

**Still open.** A broad Traefik router that has none of the shipped middlewares replaces the requirement. No part of the shipped file runs for it.

**Tests.** `TestNginxRouteAddsToTheRequirementOfThePath`, `TestTraefikRouterBelowAdminRequiresItsOwnScope` and
`TestBroadTraefikRouterDoesNotOpenTheAdminPaths`, each on both shipped files. The last has the open case as an expected failure.

**A regression of the fix.** A model-run test added a catch-all to nginx's map. The check's subrequest matched it too, and overwrote the requirement of `/admin`. A second map now
exempts the subrequest's paths. `TestCatchAllInTheNginxMapDoesNotOpenTheAdminPaths` fails without it.

**Rewrites are still open.** The same test reached `/admin` through a route that rewrites another path, as it could before the fix. A user's own location runs no shipped line after its rewrite, and the check's
subrequest cannot read its parent's `$uri`. No fix was tried. `TestRewriteToAnAdminPathRequiresItsScope` is expected to fail.
