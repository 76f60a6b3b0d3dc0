# The admin route overrode a prefix route below it

**Found by** an independent model-run test of the clients and connectors. An operator's `location /admin/db` or Traefik `PathPrefix` did not apply, and a token with only `application:admin` got 200.

**Cause.** `/admin` had become a regular expression, so that it ignores letter case. nginx prefers that to any prefix, and Traefik prefers the rule with the longer text.

An operator can add three kinds of nginx route: a longer prefix, a longer expression, and a broad expression such as `~ \.php$`. The first two should beat `/admin`, and the third should not.
No form of a shipped location gives that. Only the last option was run; the others follow from nginx's rules.

| Option | Objection |
|---|---|
| `location ~* ^/admin`, as before | It overrides the longer prefix. |
| `location ^~ /admin`, or an expression nested in `location /` | It overrides the longer expression, which the docs recommended. |
| `location /admin` | The broad expression opens `/admin/x.php`. |
| Require both routes' scopes | It admits nobody wrongly, but locks out the holders of the longer route's scope. |
| A route table in the agent | It is a new feature, and does nothing for proxies that call the gateways. |
| **No location for `/admin`: a map from the path to its requirement** | Chosen. `location /` uses it, and so does every route with an empty requirement. |

For Traefik, the first guess was the priority that ``PathPrefix(`/admin`)`` would have, 20. But ``Path(`/admin/x`)`` has 16, so the shipped routers now have 1 and 2.
Envoy takes the first match, so its file marks the line for added routes. HAProxy's file forwards TCP and has no routes.

**Cost.** A broad nginx route with a requirement of its own, and any broad Traefik router, now applies to `/admin` too. In Traefik that already held for every rule of over 25 characters. The files and the docs say how to exclude `/admin`.

**Tests.** Those of [the later fix](bug-broad-route-opened-the-admin-paths.md), which removed most of that cost.
