package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// The limits of one nodepb.ApplyRestoreStepsRequest. The size is the sum of the steps' encoded sizes.
const (
	MaxRestoreBatchSteps = 1000
	MaxRestoreBatchSize  = 4 << 20
)

// The stages of one account's steps. In this order no intermediate state grants access that neither the
// state before nor the state at the target time grants: the account row changes only when the remaining
// tokens are those that both states have.
const (
	stageRemoveTokens = iota + 1
	stageRestoreAccount
	stageRestoreTokens
)

// CompareRestoreSteps returns the order in which the steps of a job must be sent.
func CompareRestoreSteps(a, b *nodepb.RestoreStep) int {
	if order := cmp.Compare(a.GetAccount(), b.GetAccount()); order != 0 {
		return order
	}
	return bytes.Compare(encodeStepPosition(a), encodeStepPosition(b))
}

// encodeStepPosition returns bytes that order the steps of one account.
func encodeStepPosition(step *nodepb.RestoreStep) []byte {
	position := make([]byte, 0, 9+token.IDSize)
	switch {
	case step.GetRemoveToken() != nil:
		position = binary.BigEndian.AppendUint64(append(position, stageRemoveTokens), step.GetRemoveToken().GetAccountUid())
		return append(position, step.GetRemoveToken().GetTokenId()...)
	case step.GetRestoreAccount() != nil:
		return append(position, stageRestoreAccount)
	default:
		position = binary.BigEndian.AppendUint64(append(position, stageRestoreTokens), step.GetRestoreToken().GetAccountUid())
		return append(position, step.GetRestoreToken().GetTokenId()...)
	}
}

// ValidateRestoreSteps checks everything about a batch that does not depend on the shard's rows, so a
// store calls it outside its write path.
func ValidateRestoreSteps(request *nodepb.ApplyRestoreStepsRequest, shardCount uint32) error {
	if err := cmp.Or(ValidateJobID(request.GetJobId()), validateEarlyPass(request.GetEarlyPass())); err != nil {
		return err
	}
	steps, size := request.GetSteps(), 0
	if len(steps) > MaxRestoreBatchSteps {
		return newArgumentError("restore steps: count=%d, expected at most %d", len(steps), MaxRestoreBatchSteps)
	}
	for index, step := range steps {
		if size += step.SizeVT(); size > MaxRestoreBatchSize {
			return newArgumentError("restore steps: size=%d bytes at steps[%d], expected at most %d", size, index, MaxRestoreBatchSize)
		}
		if err := validateStep(step); err != nil {
			return fmt.Errorf("steps[%d]: %s: %w", index, describeStepRecord(step), err)
		}
		if shard := token.SlotOf(step.GetAccount()).Shard(shardCount); shard != request.GetShard() {
			return newArgumentError("steps[%d]: account=%q belongs to shard=%d, expected %d", index, step.GetAccount(), shard, request.GetShard())
		}
		if index == 0 {
			continue
		}
		if previous := steps[index-1]; CompareRestoreSteps(previous, step) >= 0 {
			return newArgumentError("steps[%d]: account=%q does not follow the previous step, of account=%q", index, step.GetAccount(), previous.GetAccount())
		} else if previous.GetAccount() == step.GetAccount() && previous.GetTargetUid() != step.GetTargetUid() {
			return newArgumentError("steps[%d]: target_uid=%#x, expected %#x as in the account's previous step", index, step.GetTargetUid(), previous.GetTargetUid())
		}
	}
	return nil
}

func describeStepRecord(step *nodepb.RestoreStep) string {
	if id := step.GetRestoreToken().GetTokenId(); len(id) == token.IDSize {
		return fmt.Sprintf("account=%q token_id=%s", step.GetAccount(), token.ID(id))
	}
	return fmt.Sprintf("account=%q", step.GetAccount())
}

func validateStep(step *nodepb.RestoreStep) error {
	if err := ValidateName(step.GetAccount()); err != nil {
		return err
	}
	slot, uid := token.SlotOf(step.GetAccount()), step.GetTargetUid()
	if uid != 0 && token.BuildUID(slot, uid) != uid {
		return newArgumentError("target_uid=%#x is not a UID of account=%q", uid, step.GetAccount())
	}
	switch {
	case step.GetRemoveToken() != nil:
		return validateStepTokenID(step.GetRemoveToken().GetTokenId(), slot)
	case step.GetRestoreAccount() != nil:
		action := step.GetRestoreAccount()
		if action.GetRow().GetUid() != uid || (uid == 0 && (action.GetRow() != nil || len(action.GetDocument()) > 0)) {
			return newArgumentError("restore_account: row has uid=%#x, expected target_uid=%#x, and no row or document if that is zero", action.GetRow().GetUid(), uid)
		}
		return validateStoredDocument(action.GetDocument())
	case step.GetRestoreToken() != nil:
		action := step.GetRestoreToken()
		if err := ValidateAncestors(action.GetRow()); err != nil {
			return err
		}
		if action.GetAccountUid() == 0 || action.GetRow() == nil {
			return newArgumentError("restore_token: account_uid and row are required")
		}
		return cmp.Or(validateStepTokenID(action.GetTokenId(), slot), validateStoredDocument(action.GetDocument()))
	default:
		return newArgumentError("no action is set")
	}
}

func validateStepTokenID(id []byte, slot token.Slot) error {
	if len(id) != token.IDSize || token.ID(id).Slot() != slot {
		return newArgumentError("token_id=%x, expected %d bytes with slot %d", id, token.IDSize, slot)
	}
	return nil
}

// CheckStepsAgainstFence checks that each step is inside the job's range, and that its row was created
// before the fence. A later creation sequence would escape the revocations committed until then.
func CheckStepsAgainstFence(steps []*nodepb.RestoreStep, names NameRange, fenceSequence uint64) error {
	for _, step := range steps {
		if !names.Contains(step.GetAccount()) {
			return newArgumentError("account=%q is outside the job's range %s", step.GetAccount(), names)
		}
		created := max(step.GetRestoreAccount().GetRow().GetCreatedSequence(), step.GetRestoreToken().GetRow().GetCreatedSequence())
		if created >= fenceSequence {
			return newArgumentError("%s: created_sequence=%d, expected less than the fence's %d", describeStepRecord(step), created, fenceSequence)
		}
	}
	return nil
}
