# A silent nameserver failed a process's first check

**Found by** a model-run review of [dialing](dialing.md). With a first nameserver that drops queries, `token check` always ended with "no answer within timeout=2s".

**Cause.** The resolver asks the second nameserver after 5 s, and a new process has no previous addresses.

| Option | Result |
|---|---|
| Extend the command's timeout by the look-up's | Not built. Every check would take 5 s, and the Go client would still fail. |
| Parse `resolv.conf` and send the queries | Not built. It repeats the resolver's search rules. |
| After 200 ms, one more look-up per nameserver, each of which refuses to dial the others | Chosen. |

Only a success of those look-ups counts, and it is not kept. So a first nameserver that is merely slow still decides for later connections.

**Cost.** Up to three more look-ups per dial, until a host's first look-up has ended. With two mock nameservers on loopback, the command took 2,026 ms
and failed before, and takes 220 to 229 ms now (6 runs, half with `options rotate`).

**Test.** `TestFirstLookupPassesOverSilentNameservers`, with a mock resolver.
