# The command line accepted a lifetime below the minimum

**Found by** an independent model-run test, as a lead.

**Symptom.** `token issue --ttl 1ms` gave a token that expired within a second. The documented minimum is 1 s.

**Cause.** The command generates the token itself, so the gateway's check of `ttl` never sees the value.

**Fix.** `token issue` and `token rotate` refuse it. The Go client is unchanged, because its released documentation says that it rounds a `TTL` up.

**Test.** A row in the usage errors of `internal/cli/registry_test.go`, which failed before the fix.

**Cost.** None.
