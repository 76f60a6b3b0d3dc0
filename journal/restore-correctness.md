# Wrong restores in the first release

## Problem

Used as an operator would use it, 67ce6ce could not restore an ordinary JSON document, revived revoked tokens after a forced
recovery, and let writes during a job grant access. Each case was reproduced by a test before its fix. The model tests had passed
because their inputs lacked the case: documents were under 64 bytes or random, every writer was an operator, and no history had
both a recovery and a restore of what it lost.

## Document formats

The step validator had its own list of formats, which missed DEFLATE when that was added for speed. One table of decoders now serves
validation and decoding. No other reader interprets a stored form: the vault, rebuilds and plans copy or hash the bytes, and exports
read through the gateway's decoder.

## Which errors fail a job

| Option | Outcome |
|---|---|
| A store's `INVALID_ARGUMENT` fails the job | Rejected. An upgraded vault would cancel the very jobs that an old leader refuses, before that leader's upgrade could finish them. |
| Any copy's lasting error fails the job after a timeout | Rejected. A cursor also stands still while a healthy copy scans, so one damaged copy could cancel a good job. |
| Skip the record and continue | Rejected. The job would end with a state that no time had, and a failure is easy to overlook in a long report. |
| The vault runs the store's validation itself | Chosen. Every copy has the same rows, so its failure is permanent, and a store that disagrees is of another release. |

A failed job is a cancelled one with a reason, because nodes of the first release know no further state. An error of one copy's history
is only reported; the command stops waiting when every copy reports the same shard.

A recovery in the middle of a job moves the cursor back. A sender retries a batch for 30 s, so it could continue in the new epoch and
move the cursor past the lost steps. This was found by reading. A store now refuses a job whose fence precedes its recovery.

## Revocations that only the vault has

The first design assumed that the cluster always knows more revocations than the vault. `recovery force --without-vault` and
`trust-disk` break that.

- **Compare with the live rows, not with an archived state.** The vault may not have reached the new epoch, and that epoch can hold an
  older revocation of the same name. So the vault takes each row's highest sequence over all its versions.
- **Keep the original sequence.** A new one would also revoke the tokens that were issued after the recovery.
- **A call of its own.** An old store would ignore a new field of a batch, and recreate the account anyway.
- **All names, not the job's range.** A token's revocation names no account, and a prefix can exceed the range. The cost is that a vault
  node's key can revoke anything while a job is open.
- **Only after a gap, or while the vault lags.** Otherwise one hash chain proves that nothing is missing. The scan starts at the
  watermark. Its duration on 30 million tokens was not measured.
- **Ask every copy.** The first version let the applying copy send its own revocations, on the guess that copies converge before an epoch
  opens. A test in which only a stopped copy had them revived the token, since an epoch boundary is never backfilled. The command now has
  every reachable copy send its revocations before any approves.

A cluster that contradicts the archive was compared row by row. It is now refused, because a revocation covers records by sequence, and
the sequences of two histories are unrelated.

## Writes after the fence

Each field kept its last write, which was authorized against the damaged state. A writer could clear an admin account's scopes, enable
it, and have the restore return the scopes. Three more instances followed from the same cause: a repeated enable or scope list pinned a
stolen operator's change, added scopes were combined with a restored enable, and a document write kept a token that the restore then
made valid.

| Option | Outcome |
|---|---|
| Keep scopes and the disabled flag together | Rejected. Enabling an account would keep a thief's scopes. |
| Authorize the write again on the target state | Not enough alone: an operator's enable still combines with restored scopes into access that neither state has. |
| Both: drop what the writer could not have written, then narrow what exceeds both states | Chosen. |

The narrowing also serves blocked tokens, whose account may not exceed its live access. That covers a disable, a deletion and a removal
of scopes alike. A token that is issued during the job, or recreated by it, gets its account's resulting scopes as any token does:
narrowing for those would stop the restore of every account with traffic.

An issuance made a name a conflict, so ordinary traffic kept recreated accounts from ever being restored. It is now recorded only for the
report, under a key of its own. A flag in the existing row would survive an old leader's later deletion and creation of the name.

## Earlier writes

The timeline finds bursts, and missed a principal's slow writes before one. Moving the suggestion to that principal's first write would
undo a legitimate import, so both times are shown. The activity index is ordered by time alone, so the search goes backward in windows for
at most 3 s per shard, and says where it stopped. An index by principal would remove the limit, but needs a rebuild of every index.
