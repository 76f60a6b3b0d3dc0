package store

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
	"github.com/tessaly/registry/internal/topology"
)

// DiskUse says how much of the disks' reserve, store.minimum_free_space, a task may use.
type DiskUse int

const (
	// DiskUseWholeReserve is for small writes that are refused only if the Raft logs cannot be written.
	DiskUseWholeReserve DiskUse = iota
	// DiskUseMostOfReserve is for the writes of a restore that are small, or replace larger documents. Only diskCredit limits them.
	DiskUseMostOfReserve
	// DiskUseHalfReserve is for the other writes that free space in the end.
	DiskUseHalfReserve
	// DiskUseNoReserve is for ordinary writes.
	DiskUseNoReserve
)

// IsLowOnSpace reports whether the store's disk is using its reserve. It performs no I/O.
func (s *Store) IsLowOnSpace() bool { return s.GetUnreservedBytes() < s.options.ReserveBytes }

func newSpaceShortageError(shard uint32) error {
	return status.Errorf(codes.ResourceExhausted,
		"shard=%d accepts only revocations, restores and operators' deletes, because its stores are below store.minimum_free_space", shard)
}

// checkDiskSpace judges a submission of byteCount.
func (s *Store) checkDiskSpace(shard uint32, use DiskUse, byteCount int64) error {
	if err := s.checkLogWritable(shard); err != nil || use == DiskUseWholeReserve {
		return err
	}
	isShort, isOut, isUnknown := s.options.GetSpaceShortage(GetGroup(shard))
	if isOut && use != DiskUseMostOfReserve || isShort && use == DiskUseNoReserve {
		return newSpaceShortageError(shard)
	} else if isUnknown && use == DiskUseNoReserve {
		// The gateway repeats the call, and the first probes of a store that has started take under a second.
		return status.Errorf(codes.Unavailable, "shard=%d has no quorum that is known to be above store.minimum_free_space", shard)
	}
	return cmp.Or(s.checkDiskCredit(shard, use, byteCount), s.checkOwnDisk(shard, byteCount))
}

// classifyWriteDiskUse treats a rotation as an ordinary write, because it copies a document. The deletes of other
// principals are ordinary too, because even a rejected one is stored.
func classifyWriteDiskUse(request *nodepb.WriteRequest, priority Priority) DiskUse {
	hasOnly := func(matches func(*tessalyv1.Operation) bool) bool {
		return !slices.ContainsFunc(request.GetOperations(), func(operation *tessalyv1.Operation) bool { return !matches(operation) })
	}
	switch {
	case priority == PriorityRevocation && hasOnly(registry.IsPureRevocation):
		return DiskUseWholeReserve
	case request.GetPrincipal().GetOperator() && hasOnly(isRemoval):
		return DiskUseHalfReserve
	default:
		return DiskUseNoReserve
	}
}

func isRemoval(operation *tessalyv1.Operation) bool {
	return operation.GetDeleteAccount() != nil || operation.GetDeleteToken() != nil || registry.IsPureRevocation(operation)
}

// checkRestoreReserve returns the rejection that ApplyRestoreStepsRequest.stops_at_reserve asks for.
func (s *Store) checkRestoreReserve(request *nodepb.ApplyRestoreStepsRequest) error {
	if isShort, _, _ := s.options.GetSpaceShortage(GetGroup(request.GetShard())); isShort && request.GetStopsAtReserve() && topology.IsUpgraded(s.options.Topology.Get()) {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED, "the stores of shard=%d are below store.minimum_free_space", request.GetShard())
	}
	return nil
}

// classifyRestoreDiskUse never refuses removals, or the small steps of an early pass, which remove or shrink records. Millions of
// other small steps could fill the disk.
func classifyRestoreDiskUse(request *nodepb.ApplyRestoreStepsRequest) DiskUse {
	isEarly := request.GetEarlyPass() != nil
	isSmall := request.SizeVT() <= registry.MaxSmallStepBytes*max(len(request.GetSteps())+len(request.GetEarlyPass().GetObsoleteDocuments()), 1)
	addsRows := slices.ContainsFunc(request.GetSteps(), func(step *nodepb.RestoreStep) bool {
		return step.GetRestoreToken() != nil || step.GetRestoreAccount().GetRow() != nil
	})
	switch {
	case isSmall && (isEarly || !addsRows):
		return DiskUseWholeReserve
	case isEarly || isSmall:
		return DiskUseMostOfReserve
	default:
		return DiskUseHalfReserve
	}
}

// runReclamation frees the space of deleted documents while the disk is low. Pebble would wait for further writes,
// which the shards refuse.
func (s *Store) runReclamation() {
	for s.waitForInterval(maintenanceInterval) {
		err := s.db.ResumeBlobRewrites(s.running)
		if s.IsLowOnSpace() {
			err = errors.Join(err, s.db.ReclaimDocuments(s.running))
		}
		if err != nil && s.running.Err() == nil {
			s.options.Logger.Error("space of deleted documents was not reclaimed", "error", err)
		}
	}
}

// runIdleCompactions has its own goroutine, because one call can take many seconds. A low disk is left to runReclamation.
func (s *Store) runIdleCompactions() {
	for s.waitForInterval(statedb.IdleCheckInterval) {
		if s.IsLowOnSpace() {
			continue
		}
		if err := s.db.CompactIfIdle(s.running); err != nil && s.running.Err() == nil {
			s.options.Logger.Error("idle state database was not compacted", "error", err)
		}
	}
}
