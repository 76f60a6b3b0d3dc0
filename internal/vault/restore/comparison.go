package restore

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	// archiveTimeout is how long a restore waits for ingest to reach a position. A healthy shard has an entry
	// every second, and the vault archives it within its flush interval.
	archiveTimeout      = 3 * time.Second
	archivePollInterval = 10 * time.Millisecond
)

// rowChange is a restorable row that was written after the target time, or differs from its state then.
type rowChange struct {
	key logentry.Key
	// target is the row at the target time, or nil if it was absent.
	target *history.Version
	isLive bool
	// liveValue is meaningful for accounts and tokens only.
	liveValue []byte
	differs   bool
	// liveOperation and livePrincipal wrote the live row. They are empty if that is unknown.
	liveOperation logentry.OperationType
	livePrincipal string
	// writers is empty if the change was found by reading the live rows.
	writers []history.Writer
}

// changeScanner yields the changes of a range by name, then kind, then key.
type changeScanner func(ctx context.Context, names registry.NameRange) iter.Seq2[*rowChange, error]

// comparison is one shard's range at the target time, against a later state.
type comparison struct {
	shard *history.Shard
	names registry.NameRange
	// principals, unless empty, selects the accounts that one of them, or a token that descends from one, has written.
	principals []string
	// selection traces writers to principals. The caller must set it before it scans accounts, if there are any principals.
	selection *lineage
	// skipsUnknownOrigins lets a plan omit an account if the history cannot tell whether it is selected. A job fails instead.
	skipsUnknownOrigins bool
	targetSequence      uint64
	// blockedUIDs has, by name, the account of each blocked token that the shard has issued.
	blockedUIDs map[string][]uint64
	// liveSequence is the position of the later state: a job's fence, or the present for a plan.
	liveSequence uint64
	// watermark is the newest archived one. The live cluster would skip the tokens that it has passed.
	watermark token.Expiry
	scan      changeScanner
	// usesLiveRows is false if history alone provides the changes.
	usesLiveRows         bool
	allowsUncheckedImage bool
	// maxBufferedRows bounds the rows of one account that are held in memory.
	maxBufferedRows int
	// maxIndexedParents bounds a descendantIndex. It must be positive.
	maxIndexedParents int
}

// newComparison resolves the target time on a shard. The caller must then select the later state. The error
// wraps history.ErrNotCovered if the history does not cover that time.
func newComparison(ctx context.Context, shard *history.Shard, specification *tessalyv1.RestoreSpecification, allowsUncheckedImage bool,
) (*comparison, error) {
	names, err := registry.ValidateRestoreSpecification(specification)
	if err != nil {
		return nil, err
	}
	// A time beyond the range of UnixNano must not wrap around into the history.
	target := specification.GetTargetTime().AsTime()
	if !time.Unix(0, target.UnixNano()).Equal(target) {
		return nil, fmt.Errorf("%w: time=%s", history.ErrNotCovered, target.Format(time.RFC3339))
	}
	waitForHead(ctx, shard, func(head *logentry.Position) bool { return head.GetCommitTime() >= target.UnixNano() })
	c := &comparison{
		shard: shard, names: names, principals: registry.ListChangedByPrincipals(specification),
		allowsUncheckedImage: allowsUncheckedImage, maxBufferedRows: maxBufferedRows, maxIndexedParents: maxIndexedParents,
	}
	if c.targetSequence, err = shard.ResolveTime(ctx, target.UnixNano()); err != nil {
		return nil, err
	}
	if err := c.requireVerified(c.targetSequence); err != nil {
		return nil, err
	}
	var watermark logentry.WatermarkRow
	if err := c.readRow(ctx, logentry.SingletonKey(logentry.KindWatermark), c.getLastSequence(), &watermark); err != nil {
		return nil, err
	}
	c.watermark = token.Expiry(watermark.GetExpiry())
	return c, c.findBlockedAccounts(ctx, specification)
}

func (c *comparison) findBlockedAccounts(ctx context.Context, specification *tessalyv1.RestoreSpecification) error {
	c.blockedUIDs = map[string][]uint64{}
	for _, id := range registry.ListRestrictedTokenIDs(specification.GetBlockedPrincipals(), specification.GetDescendantPrincipals()) {
		marker, err := c.shard.FindMarker(ctx, id)
		if err != nil {
			return fmt.Errorf("find the account of blocked token_id=%s: %w", id, err)
		}
		c.blockedUIDs[marker.GetAccount()] = append(c.blockedUIDs[marker.GetAccount()], marker.GetAccountUid())
	}
	return nil
}

// waitForHead waits, for at most archiveTimeout, until the shard's newest archived position is sufficient.
// Meanwhile ingest does not wait for its flush interval.
func waitForHead(ctx context.Context, shard *history.Shard, isSufficient func(*logentry.Position) bool) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	for !isSufficient(shard.GetHead()) {
		if shard.RequestAppend(); sleep(ctx, archivePollInterval) != nil {
			return
		}
	}
}

// requireVerified refuses a restorable state that rests on an unchecked image, unless the operator has allowed that.
func (c *comparison) requireVerified(sequence uint64) error {
	if c.allowsUncheckedImage || c.shard.IsStateChecked(sequence) {
		return nil
	}
	return newPreconditionError("the state of shard=%d at sequence=%d is unverified: it rests on an unchecked image of an earlier release, "+
		"which is wrong if that release divided and joined this copy, or refilled it from such a copy; "+
		"'tessaly vault status' lists the unverified times, and --allow-unchecked-image accepts them", c.shard.GetNumber(), sequence)
}

// getLastSequence returns the newest sequence at which the state is known.
func (c *comparison) getLastSequence() uint64 {
	last := c.targetSequence
	for _, interval := range c.shard.ListIntervals() {
		last = max(last, interval.LastSequence)
	}
	return last
}

// readRow decodes the archived row at sequence, and leaves row as it is if there is none.
func (c *comparison) readRow(ctx context.Context, key []byte, sequence uint64, row interface{ UnmarshalVT([]byte) error }) error {
	version, found, err := c.shard.GetVersion(ctx, key, sequence)
	if found {
		err = row.UnmarshalVT(version.Value)
	}
	if err != nil {
		return fmt.Errorf("read row: key=%x sequence=%d: %w", key, sequence, err)
	}
	return nil
}

// hasEntriesThrough reports whether the vault has every entry from the target time through sequence.
func (c *comparison) hasEntriesThrough(sequence uint64) bool {
	return slices.ContainsFunc(c.shard.ListIntervals(), func(interval history.Interval) bool {
		return interval.FirstSequence <= c.targetSequence && sequence <= interval.LastSequence
	})
}

// selectState selects the state at a position of the live cluster from history. If the vault does not have it in
// time, it selects the live rows at or after that position, which costs a scan of the whole range on both sides. It
// refuses a cluster whose history does not continue the vault's. The position's hash is not used.
func (c *comparison) selectState(ctx context.Context, find FindLeaderFunc, position *logentry.Position) error {
	sequence := position.GetSequence()
	waitForHead(ctx, c.shard, func(head *logentry.Position) bool {
		return head.GetSequence() >= sequence || c.shard.CheckFork() != nil
	})
	c.liveSequence, c.usesLiveRows = sequence, !c.shard.IsRestorable(sequence)
	if err := c.checkContinuity(position); err != nil {
		return newPreconditionError("the history of shard=%d in the live cluster does not continue the vault's; see 'tessaly vault status': %w", c.shard.GetNumber(), err)
	}
	if len(c.principals) > 0 && (c.usesLiveRows || !c.hasEntriesThrough(sequence)) {
		return newPreconditionError(
			"changed_by_principal=%q requires every entry after the target time, but the vault lacks some of sequences %d to %d on shard=%d; wait for the backfill, or restore without that filter",
			strings.Join(c.principals, ","), c.targetSequence+1, sequence, c.shard.GetNumber())
	}
	if c.usesLiveRows {
		c.scan = (&liveComparer{shard: c.shard, find: find, targetSequence: c.targetSequence, minimumSequence: sequence}).scanChanges
		return nil
	}
	c.scan = newHistoryScanner(c.shard, c.targetSequence, sequence)
	return c.requireVerified(sequence)
}

// checkContinuity returns history.ErrFork if the cluster has lost archived entries without an operator's epoch, or
// is another cluster. Sequences, by which revocations cover records, would mean different things on the two sides.
func (c *comparison) checkContinuity(position *logentry.Position) error {
	if err := cmp.Or(c.shard.CheckFork(), c.shard.CheckReplicaPosition(position)); err != nil || position.GetSequence() >= c.targetSequence {
		return err
	}
	return fmt.Errorf("%w: sequence=%d, expected at least the target time's %d", history.ErrFork, position.GetSequence(), c.targetSequence)
}

// getFencePosition returns the position, without a hash, of the entry that opened job.
func getFencePosition(job *logentry.RestoreJobRow) *logentry.Position {
	return &logentry.Position{Sequence: job.GetFenceSequence(), CommitTime: job.GetFenceTime()}
}

func newHistoryScanner(shard *history.Shard, from, to uint64) changeScanner {
	return func(ctx context.Context, names registry.NameRange) iter.Seq2[*rowChange, error] {
		return func(yield func(*rowChange, error) bool) {
			for change, err := range shard.ScanChanges(ctx, convertNameRange(names), from, to) {
				if err != nil {
					yield(nil, err)
					return
				}
				row := &rowChange{target: change.Before, isLive: change.After != nil, differs: !change.IsIdentical(), writers: change.Writers}
				if row.isLive {
					row.liveValue, row.liveOperation, row.livePrincipal = change.After.Value, change.After.Operation, change.After.Principal
				}
				if row.key, err = logentry.ParseKey(change.Key); !yield(row, err) || err != nil {
					return
				}
			}
		}
	}
}

func convertNameRange(names registry.NameRange) history.NameRange {
	return history.NameRange{Start: []byte(names.Start), End: []byte(names.End)}
}
