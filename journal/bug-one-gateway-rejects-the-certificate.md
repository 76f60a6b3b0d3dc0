# One gateway's rejection of a certificate stopped its zone

**Found by** an independent model-run test of the clients. A node was down while the CA was replaced, and started with its old files. Its zone's agent answered 403 to 52 to 98% of the checks, and exited with 4 after a restart.

**Cause.** A TLS alert was final, and a probe counted it as a prompt answer, so traffic returned to that gateway.

**Fix.** Such a gateway counts as disconnected, and a call fails as unauthenticated only once most gateways have rejected it. Waiting for all of them would report a denied certificate as unavailable whenever one gateway is down.

**Test.** `TestCertificateIsRejectedOnlyByMostGateways`.

**Cost.** A denied caller makes a handshake with most gateways per call, and probes each up to four times a second.

**Open connections.** A model's review found that a gateway also rejects a certificate in a reply, for up to a second until it closes the connection, and that this was still final. It now counts like the alert.
`TestRejectionOfACertificateOnAnOpenConnectionIsNotFinal` failed before, against mock gateways. An invalid admin token stays final, because a lagging gateway answers `UNAVAILABLE` for it.
