# JSON bodies without a credential stopped the cluster

**Found by** an independent model-run test of the clients and protocols.

**Symptom.** Four connections per gateway sent 63 KB bodies with 21,000 empty operations to `/v1/batch`, without a credential. Most checks of other callers failed.

**Cause.** The generated handlers decode a request before its method authenticates it. The adapter authenticated first only above 64 KiB. That bounded memory, but not CPU time: thousands of runnable decoders delayed probes and Raft heartbeats.
The gRPC port already had the right order.

**Fix.** Every JSON route authenticates an unrecognized caller before it reads the query or the body, on nodes without a gateway too. So does TokenReview above 4 KiB.

An OAuth form may hold its own credential, so it must be parsed first. It had a worse case: each `client_secret` copied the list of the earlier ones, 4,000 times for one body. A form, and a check's query, may now have 128 parameters.

**Not bounded.** What a caller without a credential can still cause is in proportion to what it sends: TLS, headers, and one pass over a request of at most 128 KiB. Pacing such connections was rejected on paper. A delayed answer to a misconfigured
Envoy is a failed call, which `failure_mode_allow` turns into access.

**Test.** `TestHTTPCallerIsAuthenticatedBeforeItsRequestIsDecoded`.

**Cost.** One more look-up of the caller per JSON request. A malformed request or unknown path without a credential gets 401 instead of 400 or 404.
