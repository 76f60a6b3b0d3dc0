// Package workload lets workloads obtain and revoke their own tokens, with a client secret, a token or a JWT.
//
// It reads the gateway's index to refuse requests cheaply, and to select a rule and default scopes. Each token is issued by an ordinary
// write, in which the shard's leader checks the parent again. See journal/token-endpoint.md.
package workload

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/gateway/workload/issuerkeys"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

// refusalDelay is the interval at which refusals are confirmed, so a caller in a loop sends at most ten requests a second.
const refusalDelay = 100 * time.Millisecond

// AllShards stands for a shard number.
const AllShards = -1

// Proof returns nil if the shard's index has been current from the return of State.Synchronize until now. It follows the reads that
// rely on that, because the index can be replaced at any time.
type Proof func(shard int) error

// State is the gateway's index and write path. Reads of the index have no proof of freshness.
type State interface {
	// Lookup returns an empty record while the shard is not loaded.
	Lookup(id token.ID) (record *index.Record, shard int)
	// FindRules returns the federation rules of one identity, and ListRules those of all.
	FindRules(identity index.Identity) []index.Rule
	ListRules() []index.Rule
	// GetIndexTime returns the last commit time that the shard's index has received, or zero while it is not loaded.
	GetIndexTime(shard int) time.Time
	// IsImported reports whether a token has been imported with one of the digests, with a proof of freshness.
	IsImported(ctx context.Context, digests []token.Digest) (bool, error)
	// Synchronize waits until the shard's index has every write that was acknowledged before the call.
	Synchronize(ctx context.Context, shard int) Proof
	// Write fails once the principal's credential may have expired.
	Write(ctx context.Context, principal *nodepb.Principal, operation *tessalyv1.Operation) (*tessalyv1.WriteResult, error)
	// RecordUse notes that a caller has presented a valid credential.
	RecordUse(id token.ID)
	// ReadTime returns the time by which writes judge expiry.
	ReadTime() time.Time
	// HasExpired is true if the token has expired by every clock that may be right.
	HasExpired(id token.ID) bool
}

// Service is safe for concurrent use.
type Service struct {
	state            State
	topology         *topology.Cache
	keys             *issuerkeys.Cache
	limiter          rateLimiter
	synchronizations singleflight.Group
	verifications    verificationQueue
}

// NewService returns a service that fetches issuers' keys only on demand until Run is called. It stores them in keyDirectory.
func NewService(state State, topology *topology.Cache, keyDirectory string, logger *slog.Logger) *Service {
	keys := issuerkeys.NewCache(issuerkeys.Options{Directory: keyDirectory, ReadTime: state.ReadTime, Logger: logger})
	service := &Service{state: state, topology: topology, keys: keys}
	service.verifications.slots = semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 1)))
	return service
}

// confirmRefusal calls decide, and again on a current index if it fails, because the credential may have just been created.
func (s *Service) confirmRefusal(ctx context.Context, shard int, decide func() error) error {
	if decide() == nil {
		return nil
	}
	proof := s.synchronizeAfterDelay(ctx, shard)
	// A rule may be on a shard that is available.
	refusal := decide()
	if refusal == nil {
		return nil
	}
	// The barrier resumes all of a flood's calls at once. Answering them in one burst would delay the checks.
	time.Sleep(rand.N(refusalDelay)) //nolint:gosec // Jitter needs no secrecy.
	return cmp.Or(proof(shard), refusal)
}

// synchronizeAfterDelay gives the calls of one refusalDelay one barrier, which starts after the last of them.
func (s *Service) synchronizeAfterDelay(ctx context.Context, shard int) Proof {
	key := strconv.Itoa(shard)
	shared, _, _ := s.synchronizations.Do(key, func() (any, error) {
		time.Sleep(refusalDelay)
		s.synchronizations.Forget(key)
		return s.state.Synchronize(context.WithoutCancel(ctx), shard), nil
	})
	proof, _ := shared.(Proof)
	return proof
}

// buildPrincipal returns the principal of one operation that this package builds for an account.
func (c credential) buildPrincipal(account string, permission registry.Permission) *nodepb.Principal {
	return &nodepb.Principal{
		Name: c.principalName, Account: account, Scopes: []string{permission.String() + ":" + account},
		CredentialId: c.id.String(), CredentialExpireTime: c.expireTime.UnixNano(), RevocationsPerMinute: 60 * issuancesPerSecond,
	}
}
