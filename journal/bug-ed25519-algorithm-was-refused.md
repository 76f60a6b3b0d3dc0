# A JWT with the algorithm `Ed25519` was refused

**Found by** a model-run test of the clients.

**Symptom.** The token endpoint answered that the JWT was malformed. A key with that `alg` verified no JWT either.

**Cause.** RFC 9864 gives that name to EdDSA with this curve, and go-jose 4.1.9 knows only `EdDSA`.

**Fix.** The gateway accepts the name, and verifies it with `crypto/ed25519` through the library's interface for other verifiers. A key's `alg` may be either name, because no other curve is accepted.

**Test.** `TestEd25519SignatureIsAcceptedUnderEitherName` fails without the fix.

**Cost.** None for other algorithms. A gateway of an earlier release still refuses such a JWT.
