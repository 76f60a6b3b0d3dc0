# A follower of the vault's events kept its expired certificate

**Found by** a model-run test.

**How it showed.** The certificate of a running `vault events --follow` was renewed. When the previous one expired, the command printed one gap and no further event, and did not exit.

**Cause.** The command line's vault client read its TLS files once.

**Fix.** It reloads them every second, as the servers and the Go client do. That covers every vault command.

**Test.** `TestEventFollowerPresentsARenewedCertificate` failed before the fix. It runs the command against a mock server, and no real expiry was awaited.

**Cost.** A read of the files each second.
