# The revocation of a leaked secret left it valid

**Found by** independent model-run tests of the operator's tools and of the clients.

**Symptom.** `token revoke -` with an imported secret or a token ID in quotes exited with 0, and the same input then checked as revoked. The token stayed valid. A secret with a space was refused.
`token rotate -` with an imported secret also needed `tessaly:read`.

**Cause.** Any text can be an imported secret, so the command wrote a tombstone for the quoted text. It refused spaces in order to catch `Bearer `. It found an imported token's ID with an ordinary read.

**Fix.** The command revokes the text both as it is and without quotes or `Bearer `, in one batch, since a secret may itself have those. It exits with 1 unless a token had one of them. The tombstone stays, because the secret may be one that is yet to be imported.
The other token commands try both texts too, and use the read of a rotation if they may not read.

An independent model-run test later showed the same at `/oauth2/revoke`, with a space before the secret. That now revokes the bare text too if no token has the exact one, and refuses a token ID
(`TestOAuthRevokesAnImportedSecretWithTextAroundIt`). The SHA-256 of a native token has [its own entry](bug-native-token-revoked-by-digest.md).

**Test.** `TestTokenCommandsWithInputAsPeopleHaveIt`, on processes. These cases failed before the fix.

**Cost.** Input with quotes counts as two revocations. A script that revokes secrets before their import gets exit code 1.
