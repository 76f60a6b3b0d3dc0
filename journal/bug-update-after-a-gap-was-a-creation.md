# An update after a gap counted as a creation

**Found by** a model-run test that compared the vault's answers before and after the removal of a segment.

**How it showed.** An operator had created an account in the lost segment, and a thief then updated and revoked it. `vault revocations` reported `has_gap` and skipped the account, but as `created_in_interval`, which says that the thief created it.
An operator would not have reviewed that line.

**Cause.** A record's first known version counted as its creation.

**Fix.** If that version is the principal's update, the reason is `unknown_writer`.

**Test.** `TestRevocationListTakesNoUpdateAfterAGapForACreation` failed before the fix.

**Cost.** None. Both reasons skip the line.
