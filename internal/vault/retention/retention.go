// Package retention decides, by the vault's own clock, how long objects are locked and when history may
// expire. It performs no I/O.
package retention

import (
	"time"

	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	day = 24 * time.Hour
	// Minimum is the shortest retention, and the default.
	Minimum = 14 * day
	// Maximum bounds the damage of a mistyped extension, which cannot be undone.
	Maximum = 3650 * day
	// LockCheckInterval is how often locks must be reviewed. It is well below lockRenewalWindow.
	LockCheckInterval = 6 * time.Hour

	// lockMargin covers the objects between the oldest needed image and the oldest restorable second, so
	// that with daily images few locks need an extension.
	lockMargin        = 3 * day
	lockRenewalWindow = day
)

// ComputeLockTime returns the time until which a needed object that was created at createTime must be locked.
func ComputeLockTime(createTime, now time.Time, retention time.Duration) time.Time {
	if lockTime := createTime.Add(retention + lockMargin); lockTime.After(now.Add(lockRenewalWindow)) {
		return lockTime
	}
	return now.Add(lockMargin)
}

// IsExpirySuspended reports whether a legal hold or an unconfirmed clock forbids expiry.
func IsExpirySuspended(state *vaultpb.ShardState) bool {
	return len(state.GetLegalHolds()) > 0 || state.GetClockUnconfirmed()
}

// NeedsCheck reports whether the image may derive from one that an earlier release built from the index of another chain.
// The history before such an image is what proves it right, and must not expire.
func NeedsCheck(image *vaultpb.Image) bool {
	return !image.GetChecked() && image.GetPosition().GetSequence() > 0
}

// FindOldestNeededImage returns the image that the oldest restorable second needs; everything before it may
// expire. It returns nil if nothing may. The image must be old enough by the vault's clock and by its commit
// time, so a cluster that forges commit times can only lengthen retention.
func FindOldestNeededImage(state *vaultpb.ShardState, now time.Time) *vaultpb.Image {
	if IsExpirySuspended(state) {
		return nil
	}
	var needed *vaultpb.Image
	windowStart := now.UnixNano() - state.GetRetention()
	for _, image := range state.GetImages() {
		if !NeedsCheck(image) && max(image.GetCreateTime(), image.GetPosition().GetCommitTime()) <= windowStart {
			needed = image
		}
	}
	return needed
}
