# An opaque request target bypassed Traefik's admin route

**Found by** an independent model-run test of the connectors. With the shipped Traefik files, `GET x:admin/report.txt` and `GET x:http://localhost/admin/report.txt` served the admin page to a token without its scope.

**Cause.** Go parses `scheme:text` as an opaque URL with an empty path. Traefik routes that as `/`, and forwards the text as the target. None of the [path rules](bug-proxy-paths-bypass-the-admin-scope.md) can see it.

**Fix.** ForwardAuth sends the text in `X-Forwarded-Uri`, so `/v1/auth` answers 400 unless that header is absent, a path or `*`. Files that users have already copied are covered too.

**Test.** `requireUnambiguousPaths` has both targets. `TestTraefik` failed on the second before the fix; its application rejects the first itself.

**Cost.** One header lookup per check. A proxy that sends a whole URL in that header must send only the path.
