# SIGTERM cut the requests in progress

**Found by** an independent model-run test of the clients and protocols.

**Symptom.** A stopping gateway failed a gRPC write after 250 ms, and cut an HTTP upload after about 3 s.

**Cause.** Both waits were sized for checks. The gRPC wait could not be longer, because it waited for connections, and streams never end by themselves.

**Fix.** The node waits up to 20 s for HTTP requests, unary calls and write streams. A write stream refuses new writes as unavailable, and ends once its running ones have their replies. Check streams end after that, as before. A stop after a failure does not wait.

**Tests.** `TestStoppingGatewayFinishesAnUpload` and `TestStoppingGatewayFinishesItsGRPCWrites`.

**Cost.** One slow caller can prolong a stop to 20 s. A request that needs longer is still cut, since the node must exit within 30 s.
