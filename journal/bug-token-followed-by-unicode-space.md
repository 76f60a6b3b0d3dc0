# `/v1/auth` accepted a token followed by U+00A0

**Found by** an independent model-run test of the clients and protocols.

**Symptom.** `Authorization: Bearer TOKEN` with a no-break space after the token was valid, although every other protocol calls that text malformed.

**Cause.** The header was trimmed of Unicode white space. HTTP allows only spaces and tabs there. An application that keys its own state by the header could see one token under many spellings.

**Fix.** The subrequest and Envoy adapters trim only spaces and tabs.

**Tests.** `TestSubrequestTrimsOnlyTheWhiteSpaceOfHTTP`.

**Cost.** None.
