# A reissue undid later disables and deletes

**Found by** an independent model-run test of the operator's tools. After a malicious revocation, an operator disabled one account, narrowed one, deleted one and deleted a token. All four came back with full access.

**Cause.** The list ignored every version after the revocation, and the command did not compare the list with the live record.

**Fix.** The list replays all archived versions. That leaves the writes between the list and the reissue, where the runbook has the operator read it. So each line has the record's `revision`. The command
fails the lines of a record that was deleted since, or of an account that now differs. It needs the new `disabled` field of an account, because `state` hides that flag once the account is revoked.

Refusing on any other revision was rejected, since a restore between the two steps changes revisions and was allowed. A deleted account fails instead of being skipped, because a reissue whose creation was refused leaves the same state.

An independent model-run test of that fix found that a second revocation after the list was still undone, because it changes no row of the record. Reads now return `revocation_sequence`, and
each line has the sequence that the vault had archived.

**Test.** `TestReissueKeepsLaterWithdrawalsOfAccess`, with the writes before and after the list.

**Cost.** One read per token. A record that the restore removed is now listed as `deleted`.

**A regression** of the first fix, from the same test: after a partial run, the reissue took its own deletion of the old account, or the sweep of its tokens, for an operator's, and skipped the rest with
exit code 0. A revoked account that one write replaces now follows its successor, and a withdrawn token fails its line instead of being skipped (`TestPartialReissueContinues`).
