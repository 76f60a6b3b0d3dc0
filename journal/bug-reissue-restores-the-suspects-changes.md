# A reissue restored the thief's changes

**Found by** an independent model-run test of the operator's tools. A stolen token added the scope `root` to one account and created another. Automation updated both documents, and the thief revoked both accounts.
The runbook's restore removed the damage, and `token reissue` put it back.

**Cause.** The list took the newest row that the thief had not written. A row repeats every field, whichever one its write changed.

**Fix.** `vault/revocations/trustedrecord.go` replays a record's versions, and takes from another principal's write only its difference from the previous row. A record, or a token's account, that the principal
created stays `created_in_interval`. A document counts only if a trusted write stored it.

The history does not say which fields a request named. A write that changes nothing and stores no document must have set the scopes or the flag, so it confirms a disable or a removed scope. One that
repeats the thief's disable together with a new document cannot be told from a document update, and the account is listed as enabled.

**Test.** `TestReissueOmitsTheSuspectsChangesThatOtherWritesRepeat`.

**Cost.** The list reads every version of a listed token's account.
