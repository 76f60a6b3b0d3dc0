# Idle connections made a store exit under a low limit on open files

**Found by** an independent model-run stress test.

**Symptom.** With a limit of 1,024 files, 760 idle connections without a credential made a store fail to open a file and exit.

**Cause.** The node kept a quarter of the limit from its connections, but let Pebble hold 10,000 files. The node port and both ports of a vault node had no limit on connections at all.

**Fix.** One function divides the limit among Pebble, the public connections, the unfinished handshakes on ports that require a certificate, and a reserve. Vault nodes use it too.

**Tests.** `TestIdleConnectionsLeaveHalfOfALowLimitOnOpenFiles`.

**Cost.** With 1,024 files a store takes 448 connections instead of 768, and reopens tables more often. With the shipped units' limit, nothing changes.
