# Opening an epoch stopped the checks of a recovered shard

**Found by** an independent model-run test of the operator's tools. [The second comparison](bug-copy-had-a-revocation-after-its-report.md) had introduced it.

**How it showed.** The survivor was over an hour behind, and a token that was revoked meanwhile had expired. After `vault epoch open`, every check was unavailable with "Contradicted history".

**Cause.** A copy omitted the revocations below the watermark of its own head. That was the abandoned history's at its one report, and the survivor's lower one at the next comparison, which then found a revocation that the shard lacked.

**Fix.** It reads the live shard's watermark.

**Test.** `TestCopyReportsARevocationThatOnlyItsOwnWatermarkHasPassed`.

**Cost.** One read for each comparison. A leader of an earlier release gets the revocations of expired tokens too.
