# `vault init` replaced the CA certificate

**Found by** an independent model-run test of the operator's tools. With the CA key offline, as the guide advises, a second `vault init` replaced the CA certificate and the operator's key without asking.

**Cause and fix.** Only the key's file showed that the directory was in use. The certificate now does too, as in `cluster init`.

**Test.** `TestInitializeKeepsACAWhoseKeyIsOffline`.

**Cost.** None.
