package store

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
)

// Voters that all start from backups verify each other, and only the vault knows what they lack. So a replica starts in a cold-start wait,
// during which it takes part in Raft but answers no probe, grant request, read or rotation (rule 18). The wait is the state
// of a process, so neither an election nor a restart ends it. See journal/cold-start-hold.md.

const (
	// absentVaultTimeout ends a wait if no vault copy has reported the shard.
	absentVaultTimeout    = 5 * time.Second
	coldStartPollInterval = 20 * time.Millisecond
)

// isInColdStartWait reports whether the store's replica of the shard is in its wait, or absent.
func (s *Store) isInColdStartWait(shard uint32) bool {
	found := s.getReplica(shard)
	return found == nil || found.isInColdStartWait.Load()
}

// checkHistoryComplete returns UNAVAILABLE while the replica may lack revocations that a vault copy or a gateway has.
func (s *Store) checkHistoryComplete(shard uint32) error {
	if s.options.Topology.IsContradicted(shard) {
		return status.Errorf(codes.Unavailable, "shard=%d lacks committed writes; see 'tessaly cluster status'", shard)
	} else if s.isInColdStartWait(shard) {
		return status.Errorf(codes.Unavailable, "shard=%d has no replica on this store that was compared with the vault", shard)
	}
	return nil
}

// startColdStartWait makes a new replica wait, unless the cluster has no vault. The replica must be registered with the store.
func (r *replica) startColdStartWait() {
	if r.store.options.ArchiveCopyCount == 0 {
		return
	}
	r.isInColdStartWait.Store(true)
	go func() {
		// Intervals are counted, because no copy can report while this process is paused.
		for waited := time.Duration(0); r.store.waitForInterval(coldStartPollInterval) && r.isInColdStartWait.Load() && r.store.getReplica(r.shard) == r; {
			if !r.canServe() {
				continue
			}
			if waited += coldStartPollInterval; r.mayEndColdStartWait(waited) {
				r.isInColdStartWait.Store(false)
			}
			r.isColdStartOverdue.Store(waited > absentVaultTimeout)
		}
	}()
}

// mayEndColdStartWait takes the time since the replica was verified.
func (r *replica) mayEndColdStartWait(waited time.Duration) bool {
	if r.store.options.Topology.IsContradicted(r.shard) {
		return false
	}
	isCompared := slices.ContainsFunc(r.raft.Status().Configuration.Voters, r.hasVoterEndedWait) || r.hasVaultCompared(waited)
	// A report that has just arrived may have brought a contradiction too.
	return isCompared && !r.store.options.Topology.IsContradicted(r.shard)
}

// hasVoterEndedWait ignores the report of an earlier incarnation, whose disk may have been replaced with a backup since.
func (r *replica) hasVoterEndedWait(storeID uint64) bool {
	report := r.store.options.GetPeerReport(storeID)
	// The previous release has no cold-start wait, and a rolling upgrade is no cold start.
	if report != nil && report.GetNode().GetFormatLevel() < logentry.FormatLevel {
		return true
	}
	compared := report.GetComparedShards()
	return slices.Contains(compared.GetShards(), r.shard) && compared.GetIncarnation() >= r.store.GetIncarnation(storeID)
}

// hasVaultCompared reports whether the replica has the head of every copy that has reported, and the others had time to report.
func (r *replica) hasVaultCompared(waited time.Duration) bool {
	heads, isEveryCopy := r.store.copyReports.listHeads(r.shard)
	if len(heads) == 0 {
		return waited >= absentVaultTimeout
	}
	return (isEveryCopy || waited >= vaultReportTimeout) && !slices.ContainsFunc(heads, func(head *logentry.Position) bool {
		isIncluded, err := r.includesPosition(head)
		return err != nil || !isIncluded
	})
}

// includesPosition reports whether the committed history has the entry at position, which may be nil. Sequences alone cannot
// tell, because a leader that has started from a backup takes the lost ones again.
func (r *replica) includesPosition(position *logentry.Position) (isIncluded bool, err error) {
	if position.GetSequence() == 0 {
		return true, nil
	}
	if committed := r.committed.Load().GetPosition(); position.GetSequence() >= committed.GetSequence() {
		return bytes.Equal(committed.GetHash(), position.GetHash()), nil
	}
	encoded, err := (&logCursor{replica: r, sequence: position.GetSequence() + 1}).readNext()
	if len(encoded) > 0 {
		next, err := logentry.Decode(encoded[0])
		return bytes.Equal(next.GetPreviousHash(), position.GetHash()), err
	} else if !errors.Is(err, errTruncated) {
		return false, err
	}
	err = r.store.readView(r.shard, func(view *statedb.View) error {
		discontinuities, err := readDiscontinuities(view)
		isIncluded = !discontinuities.Excludes(position)
		return err
	})
	return isIncluded, err
}

// DescribeComparedShards returns what the other voters need to end their own holds.
func (s *Store) DescribeComparedShards() *nodepb.ComparedShards {
	compared := &nodepb.ComparedShards{Incarnation: s.GetIncarnation(s.id)}
	for _, r := range s.listReplicas() {
		if !r.isInColdStartWait.Load() && r.canServe() {
			compared.Shards = append(compared.Shards, r.shard)
		}
	}
	return compared
}

// ListOverdueColdStarts returns the shards whose wait has outlasted every timeout, because the replica lacks a copy's head.
func (s *Store) ListOverdueColdStarts() (shards []uint32) {
	for _, r := range s.listReplicas() {
		if r.isInColdStartWait.Load() && r.isColdStartOverdue.Load() {
			shards = append(shards, r.shard)
		}
	}
	return shards
}
