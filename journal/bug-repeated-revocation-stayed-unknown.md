# The repeat of a revocation stayed unknown after it had revoked the token

**Found by** an independent model-run test of the clients and connectors. A revoker with a prefix passed an imported secret with quotes or `Bearer ` to `token revoke -`. Every repeat with the printed `--request-id` exited with 3, although the token was revoked.

**Cause.** The command revokes the text both as given and unwrapped, and ignores the denial of the one that no token has. In a repeat, the client reports a denial as an unknown outcome.

**Fix.** That error wraps the denial, and the command ignores it if the other text revoked a token. If neither did, the outcome stays unknown.

**Test.** The repeat in `TestTokenCommandsWithInputAsPeopleHaveIt`.

**Cost.** None.
