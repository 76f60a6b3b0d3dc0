package registry

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

const (
	// MaxSweepRecords bounds the records that each of a sweep step's scans removes, unless Sweeper.OwedRecordCount is higher.
	MaxSweepRecords = 256
	// watermarkInterval is the least time between two advances of the watermark.
	watermarkInterval = 5 * time.Second
	// A watermark below minWatermarkTime, which is in 1978, is not a time but a new shard's count of seconds.
	minWatermarkTime = 1 << 28
	// originSize is the size of the KindOrigin row.
	originSize = 8
)

// Sweeper advances a shard's expiry watermark and removes the rows that no longer decide anything. A
// leader uses one zero Sweeper for each shard and term. Its cursors are rows, so a step whose entry is
// never committed is simply repeated. It is not safe for concurrent use.
type Sweeper struct {
	// IsShortOfCapacity removes the tokens and documents of deleted accounts at once, except those that an open restore may
	// need. A later restore takes them from the vault.
	IsShortOfCapacity bool
	// OwedRecordCount raises the next step's limit of tokens, revocations and deleted accounts.
	OwedRecordCount int

	isStarted bool
	// accountedThrough is the monotonic time up to which elapsed time has advanced the watermark.
	accountedThrough time.Duration
	jobScan          jobScan
	fencedScan       fencedScan
}

// sweepStep holds the state of one step.
type sweepStep struct {
	transaction
	Environment
	cursor      *logentry.SweepCursorRow
	recordLimit int
	// hasMore is true if a scan stopped at its limit.
	hasMore bool
}

// Step returns the next bounded entry of the sweep, which has no mutations if nothing is due.
// monotonicTime is a reading of the leader's monotonic clock. The caller calls it about once a second,
// and sooner while hasMore is true; earlier steps need not be applied yet.
func (s *Sweeper) Step(reader Reader, environment Environment, monotonicTime time.Duration) (outcome Outcome, hasMore bool, err error) {
	environment.Limits = environment.Limits.withDefaults()
	step := &sweepStep{transaction: transaction{reader: reader}, Environment: environment, cursor: new(logentry.SweepCursorRow)}
	step.recordLimit = max(s.OwedRecordCount, MaxSweepRecords)
	cursorKey := logentry.SingletonKey(logentry.KindSweepCursor)
	step.getRow(cursorKey, step.cursor)

	if s.IsShortOfCapacity && len(step.getFences()) == 0 {
		step.Limits.DeletedAccountRetention = 0
	}
	step.removeExpiredTokens()
	step.removeDeletedAccounts()
	if s.IsShortOfCapacity && len(step.getFences()) > 0 {
		step.removeUnneededAccounts(&s.fencedScan)
	}
	if count := len(step.mutations); count > 0 {
		outcome.Operations = []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_SWEEP, MutationCount: uint32(count)}}
	}
	step.removeClosedJobs(&s.jobScan)
	step.removeBuckets(logentry.KindQuota, &step.cursor.QuotaBucket, computeBucket(step.CommitTime, quotaBucketWidth))
	hasCursorMoved := len(step.mutations) > 0
	s.advanceWatermark(step, monotonicTime)
	step.removeLostRequestsRows()
	step.putUpgradeMarker()
	if step.removeBuckets(logentry.KindRequest, &step.cursor.RequestBucket, step.expireRequestBuckets()) || hasCursorMoved {
		step.putRow(cursorKey, step.cursor)
	}
	if step.err != nil {
		return Outcome{}, false, fmt.Errorf("sweep: sequence=%d: %w", environment.Sequence, step.err)
	}
	outcome.Mutations = step.mutations
	return outcome, step.hasMore, nil
}

// advanceWatermark moves the watermark toward its target by no more than the monotonic time that has
// passed, so a wall clock that jumps ahead cannot expire tokens for good.
//
// A new shard has no earlier watermark to bound the first. So it counts the seconds for which it has had a leader, until the first token
// can be WatermarkLag past its expiry. It then takes the earlier of what the clocks say now and what they said at its first entry.
func (s *Sweeper) advanceWatermark(step *sweepStep, monotonicTime time.Duration) {
	if !s.isStarted {
		s.isStarted, s.accountedThrough = true, monotonicTime
	}
	elapsed := (monotonicTime - s.accountedThrough).Truncate(time.Second)
	if elapsed < watermarkInterval {
		return
	}
	// Time that the target leaves unused is dropped, not saved for a later jump.
	s.accountedThrough += elapsed
	current := int64(step.getWatermark())
	target := min(step.getEarliestTime().Add(-step.Limits.WatermarkLag).Unix(), math.MaxUint32-1)
	next := min(target, current+int64(elapsed/time.Second))
	if ledTime := time.Duration(next) * time.Second; current < minWatermarkTime && ledTime >= step.Limits.WatermarkLag {
		next = target
		if origin, _ := step.getValue(logentry.SingletonKey(logentry.KindOrigin)); len(origin) == originSize {
			next = min(target, time.Unix(0, int64(binary.BigEndian.Uint64(origin))).Add(ledTime-step.Limits.WatermarkLag).Unix())
		}
	}
	if next > current {
		step.putRow(logentry.SingletonKey(logentry.KindWatermark), &logentry.WatermarkRow{Expiry: uint32(next)})
	}
}

// scanAppliedWatermark returns the watermark as Scan sees it. Every ID at or below it was written by an
// earlier entry, so later scans see them all. Under a watermark that is only proposed, a cursor could
// pass an ID whose entry is not applied yet.
func (s *sweepStep) scanAppliedWatermark() token.Expiry {
	var row logentry.WatermarkRow
	s.scanRows(logentry.SingletonKey(logentry.KindWatermark), logentry.SingletonKey(logentry.KindWatermark+1), func(key, value []byte) bool {
		s.decodeRow(key, value, &row)
		return false
	})
	return token.Expiry(row.GetExpiry())
}

// collectRows returns copies of the first limit rows from max(start, cursor) to end.
func (s *sweepStep) collectRows(start, cursor, end []byte, limit int) []*logentry.Row {
	if bytes.Compare(cursor, start) > 0 {
		start = cursor
	}
	var rows []*logentry.Row
	if bytes.Compare(start, end) < 0 {
		s.scanRows(start, end, func(key, value []byte) bool {
			rows = append(rows, &logentry.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			return len(rows) < limit
		})
	}
	return rows
}

// computeSuccessor returns the smallest key above key.
func computeSuccessor(key []byte) []byte { return append(bytes.Clone(key), 0) }

func (s *sweepStep) removeExpiredTokens() {
	watermark := s.scanAppliedWatermark()
	if watermark == 0 {
		return
	}
	// An ID starts with its expiry.
	collectExpired := func(kind logentry.Kind, cursor []byte) []*logentry.Row {
		start := logentry.SingletonKey(kind)
		rows := s.collectRows(start, cursor, binary.BigEndian.AppendUint32(bytes.Clone(start), uint32(watermark)+1), s.recordLimit)
		s.hasMore = s.hasMore || len(rows) == s.recordLimit
		return rows
	}
	for _, row := range collectExpired(logentry.KindTokenMarker, s.cursor.GetMarkerKey()) {
		var marker logentry.TokenMarkerRow
		if s.decodeRow(row.GetKey(), row.GetValue(), &marker) && marker.GetAccount() != "" {
			s.deleteTokenRows(marker.GetAccount(), marker.GetAccountUid(), s.parseKey(row.GetKey()).TokenID)
		}
		s.deleteRow(row.GetKey())
		s.cursor.MarkerKey = computeSuccessor(row.GetKey())
	}
	for _, row := range collectExpired(logentry.KindTokenRevocation, s.cursor.GetRevocationKey()) {
		s.deleteRow(row.GetKey())
		s.cursor.RevocationKey = computeSuccessor(row.GetKey())
	}
}

// scheduleSweep records that a UID lost its account row at deleteTime.
func (t *transaction) scheduleSweep(deleteTime int64, name string, uid uint64) {
	t.putValue(logentry.DeletedAccountKey(deleteTime, name, uid), nil)
}

// recordRecreation makes the sweeps of a UID that were scheduled before commitTime obsolete. Their keys are unknown without a scan.
func (t *transaction) recordRecreation(commitTime int64, name string, uid uint64) {
	t.putValue(logentry.OwnerKey(logentry.KindRecreatedAccount, name, uid), binary.BigEndian.AppendUint64(nil, uint64(commitTime)))
}

// isSweepObsolete reports whether a restore has brought a UID back since a deletion. Earlier releases recorded no recreation.
func (s *sweepStep) isSweepObsolete(deletion logentry.Key) bool {
	name := string(deletion.Name)
	recreateTime, _ := s.getValue(logentry.OwnerKey(logentry.KindRecreatedAccount, name, deletion.UID))
	return bytes.Compare(recreateTime, binary.BigEndian.AppendUint64(nil, uint64(deletion.DeleteTime))) > 0 || s.getAccountRow(name).GetUid() == deletion.UID
}

// removeAccountRows removes what remains of a deleted UID after its tokens.
func (s *sweepStep) removeAccountRows(name string, uid uint64) {
	s.deleteRow(logentry.OwnerKey(logentry.KindAccountDocument, name, uid))
	recreationKey := logentry.OwnerKey(logentry.KindRecreatedAccount, name, uid)
	if _, found := s.getValue(recreationKey); found {
		s.deleteRow(recreationKey)
	}
}

// removeDeletedAccounts works through the deletions that are due, oldest first. Entries are applied in
// order, so a deletion that Scan sees comes with all earlier ones and with all tokens issued before it.
func (s *sweepStep) removeDeletedAccounts() {
	start := logentry.SingletonKey(logentry.KindDeletedAccount)
	end := logentry.DeletedAccountKey(max(s.CommitTime-int64(s.Limits.DeletedAccountRetention), 0), "", 0)
	budget := s.recordLimit
	rows := s.collectRows(start, s.cursor.GetDeletedAccountKey(), end, s.recordLimit)
	for _, row := range rows {
		key := s.parseKey(row.GetKey())
		name := string(key.Name)
		switch {
		case s.isSweepObsolete(key):
			// The UID's next deletion schedules another sweep.
		case s.findFence(name) != nil:
			// The vault computed its differences on the assumption that these rows stay. Postponing them, instead
			// of waiting, lets the cursor reach the deletions outside the job's range.
			s.scheduleSweep(s.CommitTime, name, key.UID)
		default:
			if budget -= s.removeAccountTokens(name, key.UID, &s.cursor.TokenKey, budget); budget == 0 {
				s.cursor.DeletedAccountKey, s.hasMore = row.GetKey(), true
				return
			}
			s.removeAccountRows(name, key.UID)
		}
		s.deleteRow(row.GetKey())
		s.cursor.DeletedAccountKey, s.cursor.TokenKey = computeSuccessor(row.GetKey()), nil
	}
	s.hasMore = s.hasMore || len(rows) == s.recordLimit
}

// removeAccountTokens removes at most limit tokens of a UID from cursor on, advances that, and returns their number.
func (s *sweepStep) removeAccountTokens(name string, uid uint64, cursor *[]byte, limit int) int {
	start := logentry.OwnerKey(logentry.KindToken, name, uid)
	rows := s.collectRows(start, *cursor, logentry.PrefixEnd(start), limit)
	for _, row := range rows {
		id := s.parseKey(row.GetKey()).TokenID
		if rule := new(logentry.TokenRow); IsFederationRuleRow(id, row.GetValue()) && s.decodeRow(row.GetKey(), row.GetValue(), rule) {
			s.listRemovedRule(s.CommitTime, id, rule)
		}
		s.deleteTokenRows(name, uid, id)
		*cursor = computeSuccessor(row.GetKey())
	}
	return len(rows)
}

// removeBuckets deletes the time buckets from cursor up to the oldest one that is still read, and reports whether there were any.
func (s *sweepStep) removeBuckets(kind logentry.Kind, cursor *uint32, oldestBucket uint32) bool {
	if *cursor >= oldestBucket {
		return false
	}
	s.deleteRange(logentry.BucketKey(kind, *cursor, nil), logentry.BucketKey(kind, oldestBucket, nil))
	*cursor = oldestBucket
	return true
}
