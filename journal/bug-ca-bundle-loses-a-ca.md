# A CA bundle with a byte order mark lost its first CA

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** During a replacement of the CA, the bundle of both CAs was saved with a byte order mark. Every node reloaded it without an error, closed its connections, and checks failed.

**Cause.** `pem.Decode` skips a block that does not start at the beginning of a line, and any malformed block. The parser checked only what followed the last block. A reload verified the node's own certificate only if that file had changed.

**Fix.** All PEM files lose byte order marks, indentation and `#` comments before they are parsed, the CA's own files and the S3 `ca_file` included. A live or vault bundle in which a block is unreadable is an error.
A running server also refuses CAs that would reject its own certificate, as it does at its start. A client may still trust other CAs than its issuer.

`TestCARotation` removed the old CA from a node that still had its old certificate. It now uses an operator's files, with the same assertions.

**Tests.** `TestBundleLoadsEveryCAOrFails` and `TestNodeKeepsTheCAOfItsOwnCertificate`.

**Cost.** A node trusts the old CA until it has its new certificate, which is the documented order. A bundle with a damaged block, which used to load without that CA, prevents a start.
