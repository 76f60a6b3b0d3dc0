# A prepared node widened its listeners

**Found by** a model's review of the code. An operator who had moved `listen.http_address` to loopback or an internal interface got a new node that served it on the host's address.

**Cause.** The listeners followed from `host` alone.

**Fix.** A loopback host is inherited. Another interface has no known equivalent on the new machine, so `prepare-node` fails until the description has `listen=`.

**Test.** `TestPreparedNodeWidensNoListener`.

**Cost.** Clusters with such files need the new key.
