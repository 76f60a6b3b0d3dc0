package multiraft

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
	"github.com/tessaly/registry/internal/transport"
)

// The newest log that a verification finds may end in entries that no other store has. The replica cannot rule out that it
// had acknowledged them, and a required position at their end would let only that store be elected. So a voter copies them
// before it counts as verified. Taking a suffix of a newer log is a delayed append from the leader of that log's last
// term, whose log has every committed entry that the replica had.

const (
	// tailChunkBytes bounds one ReadLog response, unless it has a single entry.
	tailChunkBytes = 4 << 20
	// maxTailCopyBytes exceeds what a leader leaves uncommitted. A replica that is further behind keeps a required position
	// until a leader has brought it up to date; see Status.HasVerifiedLog.
	maxTailCopyBytes = 2 * maxUnappliedProposalBytes
)

// tailCopy is the progress of that copy. The replica's mutex guards it.
type tailCopy struct {
	// cursor is the position of the replica's log after which entries are requested.
	cursor    raftlog.Position
	byteCount int
	isWriting bool
	// isAbandoned means that the replica needs a snapshot or a long catch-up, which only a leader provides.
	isAbandoned bool
	// isReading holds the stores with a call in progress, isUnable those that have lacked the entries, and hasFailed those
	// whose last call has failed.
	isReading, isUnable, hasFailed map[uint64]bool
}

// shouldRestartWithoutSources reports whether every store that may have the tail has failed, and the reports of the others
// would complete a new verification.
func (q *verification) shouldRestartWithoutSources() bool {
	mayServe := func(storeID uint64) bool { return !q.tail.isUnable[storeID] && !q.tail.hasFailed[storeID] }
	hasFailed := func(storeID uint64) bool { return q.tail.hasFailed[storeID] }
	return q.tail != nil && !q.tail.isWriting && !slices.ContainsFunc(q.listLogSources(), mayServe) &&
		slices.ContainsFunc(q.listAwaitedStores(), hasFailed) && q.canVerifyWith(q.tail.isUnable)
}

// continueTailCopy asks the peers for entries, and returns false once the complete verification may conclude. Every peer is
// asked, because another voter may have copied the entries of one that has since failed. It requires the replica's mutex.
func (v *diskVerifier) continueTailCopy(q *verification) bool {
	last, voters := v.replica.log.LastPosition(), q.listVoters()
	if q.tail == nil {
		q.tail = &tailCopy{cursor: last, isReading: map[uint64]bool{}, isUnable: map[uint64]bool{q.storeID: true}, hasFailed: map[uint64]bool{}}
	}
	if q.tail.isWriting {
		return true
	}
	if !last.IsOlderThan(q.newestPosition) || q.tail.isAbandoned || last.Index == 0 || !slices.Contains(voters, q.storeID) ||
		!slices.ContainsFunc(q.listLogSources(), func(storeID uint64) bool { return !q.tail.isUnable[storeID] }) {
		return false
	}
	for _, storeID := range q.listRecipients() {
		if cursor := q.tail.cursor; !q.tail.isReading[storeID] {
			q.tail.isReading[storeID] = true
			v.replica.tasks.Go(func() { v.copyTailChunk(q, storeID, cursor) })
		}
	}
	return true
}

// copyTailChunk makes one attempt; runVerifier repeats it.
func (v *diskVerifier) copyTailChunk(q *verification, storeID uint64, cursor raftlog.Position) {
	r := v.replica
	response, entries, err := v.requestLog(storeID, cursor)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tail := q.tail
	tail.isReading[storeID], tail.hasFailed[storeID] = false, err != nil
	switch {
	case v.verification != q || tail.isWriting || tail.cursor != cursor:
		return
	case err != nil:
		r.logger.Debug("log copy failed", "peer", formatStoreID(storeID), "error", err)
		return
	case raftlog.Position{Index: response.GetLastIndex(), Term: response.GetLastTerm()}.IsOlderThan(q.newestPosition):
		tail.isUnable[storeID] = true
		return
	case response.Truncated:
		tail.isAbandoned = true
	case len(entries) == 0:
		// The logs differ at the cursor. They agree on what is committed.
		commitIndex := max(r.log.HardState().Commit, r.applied.Index)
		term, err := r.log.Term(commitIndex)
		tail.cursor, tail.isAbandoned = raftlog.Position{Index: commitIndex, Term: term}, err != nil || cursor.Index <= commitIndex
	default:
		q.highestTerm = max(q.highestTerm, response.LastTerm)
		v.writeTailChunk(q, entries, response.Commit)
	}
	wakeup.Signal(r.host.verifierSignal)
}

// writeTailChunk stores entries that follow the cursor, and advances it. It requires the replica's mutex.
func (v *diskVerifier) writeTailChunk(q *verification, entries []*raftpb.Entry, sourceCommit uint64) {
	r := v.replica
	tail := q.tail
	tail.cursor = getEntryPosition(entries[len(entries)-1])
	for len(entries) > 0 && r.log.Contains(getEntryPosition(entries[0])) {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return
	}
	for _, entry := range entries {
		tail.byteCount += entryOverhead + len(entry.GetData())
	}
	// Raft relies on a log with a configuration change to have committed the previous one.
	hardState, _ := q.computeStartState(r.log.HardState(), tail.cursor)
	hardState.Commit = max(hardState.Commit, min(sourceCommit, tail.cursor.Index))
	tail.isWriting, tail.isAbandoned = true, tail.byteCount > maxTailCopyBytes
	// A failure of the log stops the host.
	if err := r.log.Enqueue(raftlog.Write{HardState: &hardState, Entries: entries}, func(err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		tail.isWriting = err != nil
		wakeup.Signal(r.host.verifierSignal)
	}); err != nil {
		r.host.fail(err)
	}
}

func getEntryPosition(entry *raftpb.Entry) raftlog.Position {
	return raftlog.Position{Index: entry.GetIndex(), Term: entry.GetTerm()}
}

func (v *diskVerifier) requestLog(storeID uint64, after raftlog.Position) (*nodepb.ReadLogResponse, []*raftpb.Entry, error) {
	r := v.replica
	ctx, cancel := context.WithTimeout(r.ctx, inspectionTimeout)
	defer cancel()
	client, err := r.host.dialPeer(storeID, transport.LaneBulk)
	if err != nil {
		return nil, nil, err
	}
	response, err := client.ReadLog(ctx, &nodepb.ReadLogRequest{Header: r.host.newHeader(storeID), Group: r.group, AfterIndex: after.Index, AfterTerm: after.Term})
	if err != nil {
		return nil, nil, err
	}
	if err := r.host.observeIncarnations(storeID, response.KnownIncarnations); err != nil {
		return nil, nil, err
	}
	var decoded raftpb.Message
	err = decodeEntries(&nodepb.RaftMessage{Group: r.group, Index: after.Index, Entries: response.Entries}, &decoded)
	return response, decoded.Entries, err
}

// readLog returns a part of one version of the log, although a leader may be replacing its end.
func readLog(log *raftlog.Group, after raftlog.Position) (*nodepb.ReadLogResponse, error) {
	last := log.LastPosition()
	response := &nodepb.ReadLogResponse{LastIndex: last.Index, LastTerm: last.Term, Commit: log.HardState().Commit}
	isContinued := after.Index < last.Index && log.Contains(after)
	if response.Truncated = after.Index+1 < log.FirstIndex(); response.Truncated || !isContinued {
		return response, nil
	}
	entries, err := log.ReadEntries(after.Index+1, last.Index+1, tailChunkBytes)
	if err != nil {
		return nil, err
	}
	if !log.Contains(after) || !log.Contains(getEntryPosition(entries[len(entries)-1])) || !log.Contains(last) {
		return nil, errLogChanged
	}
	for _, entry := range entries {
		response.Entries = append(response.Entries, &nodepb.RaftEntry{Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.GetData()})
	}
	return response, nil
}

func (s *service) ReadLog(ctx context.Context, request *nodepb.ReadLogRequest) (*nodepb.ReadLogResponse, error) {
	if err := s.host.checkHeader(ctx, request.GetHeader()); err != nil {
		return nil, err
	}
	log := s.host.log.FindGroup(request.Group)
	if log == nil {
		return new(nodepb.ReadLogResponse), nil
	}
	response, err := readLog(log, raftlog.Position{Index: request.AfterIndex, Term: request.AfterTerm})
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "read log: group=%d after_index=%d: %v", request.Group, request.AfterIndex, err)
	}
	response.KnownIncarnations = s.host.GetKnownIncarnations().ByStoreID
	return response, nil
}
