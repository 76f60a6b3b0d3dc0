# An operator that the stores denied could open and cancel restores

**Found by** an independent model-run test of the clients.

**Symptom.** An `OpenRestore` in progress fenced further shards after every node had denied its certificate. A gateway without the list still opened and cancelled jobs for it.

**Cause.** A leader consulted its [deny list](bug-revoked-admin-token-commits-later.md) only for ordinary writes, and a cancellation named no principal.

**Fix.** It does so for both calls, and the cancellation names its operator. Earlier releases omit or ignore that field.

**Test.** `TestOperatorThatTheStoresDenyCannotOpenOrCancelARestore`, on processes, failed before the fix.
Gateways have since [taken over the stores' deny lists](bug-denied-certificate-kept-its-access.md), so the test now calls the store directly.

**Cost.** The caller gets `UNAVAILABLE`, and the job may be open on some shards until another operator cancels it. Membership and recovery calls were not examined.
