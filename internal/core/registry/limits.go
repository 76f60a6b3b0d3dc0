package registry

import (
	"cmp"
	"time"
)

// The fixed limits of a request. docs/limits.md lists them.
const (
	MaxNameLength      = 255
	MaxScopeLength     = 255
	MaxScopeCount      = 64
	MaxAudienceLength  = 255
	MaxAudienceCount   = 16
	MaxRequestIDLength = 128
	MaxDocumentSize    = 1 << 20
	MaxRequestSize     = 2 << 20
	MaxBatchOperations = 10_000
	MaxBatchSize       = 8 << 20
	DefaultPageSize    = 100
	MaxPageSize        = 1000
	MaxPageBytes       = 1 << 20
)

const (
	// DefaultTokenLifetime applies to a token issued with neither a ttl nor an ID.
	DefaultTokenLifetime = time.Hour

	// DefaultWriteBytesPerMinute applies to an admin token issued without a byte limit.
	DefaultWriteBytesPerMinute = 4 << 30

	// lifetimeTolerance admits a token of the maximum lifetime whose expiry was rounded up, or was
	// computed from a client's clock.
	lifetimeTolerance = time.Minute
	// maxMutationBytes ends an entry, which exceeds its request if the operations copy stored rows. It leaves
	// room in a Raft proposal for one more operation and the request row.
	maxMutationBytes = 14 << 20
)

// RateLimits are the limits of an admin token.
type RateLimits struct {
	RevocationsPerMinute uint32
	// WriteBytesPerMinute bounds the bytes that its writes add to the history. Zero is unlimited.
	WriteBytesPerMinute uint64
}

// Limits holds the configurable limits. A zero field selects its value in DefaultLimits.
type Limits struct {
	// MaxTokenLifetime bounds the time from a token's issuance to its expiry.
	MaxTokenLifetime time.Duration
	// DefaultRevocationsPerMinute is the rate limit of an admin token issued without one.
	DefaultRevocationsPerMinute uint32
	// UnissuedRevocationsPerDay is how many never-issued IDs a principal other than an operator may
	// revoke on one shard in one UTC day.
	UnissuedRevocationsPerDay uint32
	// WatermarkLag is the least distance of the expiry watermark behind the commit time.
	WatermarkLag time.Duration
	// DeletedAccountRetention is how long a deleted account's tokens and documents stay in the shard.
	DeletedAccountRetention time.Duration
}

// DefaultLimits returns the default of each limit.
func DefaultLimits() Limits { return Limits{}.withDefaults() }

func (l Limits) withDefaults() Limits {
	return Limits{
		MaxTokenLifetime:            cmp.Or(l.MaxTokenLifetime, 90*24*time.Hour),
		DefaultRevocationsPerMinute: cmp.Or(l.DefaultRevocationsPerMinute, 60),
		UnissuedRevocationsPerDay:   cmp.Or(l.UnissuedRevocationsPerDay, 1000),
		WatermarkLag:                cmp.Or(l.WatermarkLag, time.Hour),
		DeletedAccountRetention:     cmp.Or(l.DeletedAccountRetention, 24*time.Hour),
	}
}
