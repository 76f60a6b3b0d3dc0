# Other spellings of a path bypassed its scope

**Found by** an independent model-run test of the clients, with real proxies in front of Python's `http.server`, Go's `ServeMux`, Node's `URL` and Express. A token without `application:admin` reached `/admin` as
`/%2Fadmin/x`, `/admin/..#`, `/a\..\admin/x` and `/Admin/x`.

**Cause.** The proxy chose the requirement from its own reading of the path, and the application chose the handler from another.

**Fix.** The route ignores letter case, and the files refuse the forms that parsers disagree on. Besides the four found, those are `..;` and `/;` (servlet containers drop path parameters), a leading `//`
(a URL parser takes it for a host), a leading space, control characters, and double encoding.

Forwarding nginx's normalized path was rejected: it decodes `%2F` for every application, and leaves backslashes and letter case. Traefik's rule is in the dynamic file, so that it does not depend on the
version's entry point options.

**Tests.** `requireUnambiguousPaths` sends raw request lines through nginx and Traefik, with and without the agent. No Envoy binary was available, so `TestEnvoyConfigurationIsValid` only evaluates the routes'
matchers; encoded slashes, backslashes and fragments there rest on Envoy's documented normalization.

**Cost.** Those paths get 400 on every route, and through Traefik every `%2F` in a path does.

An independent model-run test of the fix tried 3,863 spellings, and got one kind through nginx: `%25%36%31`, a double encoding whose digits are encoded too. That is now refused.
