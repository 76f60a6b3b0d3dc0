package revocations

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
)

// versionOrigin says what produced a version of an account or token row.
type versionOrigin int

const (
	// originTrusted is a write of another principal, or from outside the interval.
	originTrusted versionOrigin = iota
	// originSuspect is a write of the principal in the interval.
	originSuspect
	// originRollback is no write: a recovery has returned the row to an earlier archived version.
	originRollback
	// originUnknown may include writes in the interval that the history lacks.
	originUnknown
)

// originClassifier is revocationLister.classifyVersion with its context.
type originClassifier func(*history.Version) (versionOrigin, error)

func (l *revocationLister) newOriginClassifier(ctx context.Context) originClassifier {
	return func(version *history.Version) (versionOrigin, error) { return l.classifyVersion(ctx, version) }
}

func (l *revocationLister) classifyVersion(ctx context.Context, version *history.Version) (versionOrigin, error) {
	switch {
	case l.isSuspect(version):
		return originSuspect, nil
	case l.precedesInterval(version.CommitTime):
		return originTrusted, nil
	case version.FromImage:
		return l.classifyImageVersion(ctx, version)
	// Without the previous state, an entry's own changes cannot be told from those that its row repeats.
	case !l.shard.IsRestorable(version.Sequence - 1):
		return originUnknown, nil
	default:
		return originTrusted, nil
	}
}

// classifyImageVersion ignores the end of the interval, because a later image can repeat the suspect's changes.
func (l *revocationLister) classifyImageVersion(ctx context.Context, version *history.Version) (versionOrigin, error) {
	for earlier, err := range l.shard.ScanKeyHistoryForward(ctx, version.Key) {
		if err != nil {
			return originUnknown, err
		} else if earlier.Sequence >= version.Sequence {
			break
		}
		// The value includes the revision, which also identifies the document.
		if bytes.Equal(earlier.Value, version.Value) {
			return originRollback, nil
		}
	}
	writeTime, err := computeMaxWriteTime(version)
	if err != nil {
		return originUnknown, fmt.Errorf("decode record: key=%x: %w", version.Key, err)
	} else if l.precedesInterval(writeTime) {
		return originTrusted, nil
	}
	return originUnknown, nil
}

func (l *revocationLister) precedesInterval(commitTime int64) bool {
	return time.Unix(0, commitTime).Before(l.request.GetStartTime().AsTime())
}

// computeMaxWriteTime returns an upper bound of the commit time of the revision in an image's account or token row.
func computeMaxWriteTime(version *history.Version) (int64, error) {
	if logentry.KindOf(version.Key) == logentry.KindAccount {
		var row logentry.AccountRow
		err := row.UnmarshalVT(version.Value)
		return row.GetUpdateTime(), err
	}
	var row logentry.TokenRow
	if err := row.UnmarshalVT(version.Value); err != nil || row.GetRevision() != row.GetCreatedSequence() {
		return version.CommitTime, err
	}
	return row.GetCreateTime(), nil
}
