# The gateway of a machine that is restored with an earlier executable still serves

**Found by** an independent model-run test of the operator's tools. It stayed open in e4225d2, and [one minimum format level](one-minimum-format-level.md) has since fixed it.

**Symptom.** After a complete upgrade, one machine returned with its earlier directory and executable. Its store stayed out of its groups, but its gateway had that release's bugs:

| Release | Ready | Effect |
|---|---|---|
| 3c33107 | Yes | It acknowledged the revocation of a [native token's SHA-256](bug-native-token-revoked-by-digest.md), and the token stayed valid. |
| 67ce6ce | No | It called an imported secret invalid, and acknowledged its OAuth revocation without effect. |

**Cause.** The stores refuse only the [Raft calls](bug-downgraded-store-ignored-revocations.md) of an earlier release, and the [snapshots](bug-first-release-node-after-an-import.md) of the first one.

**Why it stayed open.** No fix is possible for 67ce6ce, which gives those answers without calling a store. The snapshot request of 3c33107 has the same bytes as the current one, and the later fields of a write are optional.
A refusal needs a format level in the gateways' calls. It was not built, so the upgrade steps state the limit.

**Test.** `TestGatewayOfAnyEarlierReleaseGetsNoSnapshotOnceAllAreUpgraded`, which was expected to fail.
