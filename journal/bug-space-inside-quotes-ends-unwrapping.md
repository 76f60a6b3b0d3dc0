# A space inside quotes left an imported secret valid

**Found by** an independent model-run test of the clients.

**Symptom.** `/oauth2/revoke` answered 200 for `" Bearer SECRET"` and `" 'SECRET' "`, and the secret stayed valid. `token revoke -` exited with 1.

**Cause.** After a pair of quotes, `UnwrapSecret` stopped at white space.

**Fix.** It looks for the next quotes or scheme past white space. It does not trim inside the innermost quotes, because an imported secret may begin or end with a space.

**Not covered.** Other text, as in `Authorization: Bearer SECRET`, cannot be told from another secret, for which RFC 7009 requires 200. The documentation says so.

**Test.** `TestWhiteSpaceInsideQuotesDoesNotEndUnwrapping`.

**Cost.** None.
