# The agent obtained no token through a load balancer

**Found by** two model-run tests, one of a production deployment and one of public bug reports about similar agents.

**Symptom.** An agent whose profile named a load balancer or a forwarded port answered checks, but never wrote its token file.

**Cause.** A profile has gRPC addresses, and the token endpoint was only on the HTTP port. So the agent listed the gateways, and
posted its JWT to the HTTP addresses that they advertise, with a failover of its own.

**Options.** A setting for an HTTP address would have left the default broken. Guessing the profile's port plus one fails for
forwarded ports. Serving HTTP/1.1 on the gRPC port would have added protocol detection to the check path's listener.

**Fix.** The gRPC method `ExchangeAssertion` runs the token endpoint's code for the JWT bearer grant. The agent calls it through the
Go client, so its own HTTP client, address order and failover are deleted.

**Test.** `TestTokenIsObtainedThroughTheAddressOfTheProfile`, whose gateways advertise closed ports.

**Cost.** An agent with a token file needs upgraded gateways, which the upgrade's order already gave it. A renewal no longer needs a
listing and a TLS handshake.
