package logentry

import (
	"crypto/sha256"
	"fmt"
)

// ComputeEpochStart returns the position that the first entry of a recovery's epoch follows.
func ComputeEpochStart(recovery *RecoveryRow) *Position {
	hash := sha256.Sum256(fmt.Appendf(nil, "tessaly epoch %d %x", recovery.GetEpoch(), recovery.GetSourceEnd().GetPosition().GetHash()))
	return &Position{Sequence: recovery.GetStartSequence(), CommitTime: recovery.GetStartTime(), Hash: hash[:]}
}
