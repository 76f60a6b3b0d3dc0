// Package workload lets workloads obtain and revoke their own tokens, with a client secret, a token or a JWT.
//
// It reads the gateway's index only to refuse requests cheaply. Each token is issued by an ordinary write, in which the shard's
// leader checks the parent again. See journal/token-endpoint.md.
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

// AllShards is an argument of State.Synchronize.
const AllShards = -1

// State is the gateway's index and write path. Reads of the index have no proof of freshness.
type State interface {
	// Lookup returns an empty record while the shard is not loaded.
	Lookup(id token.ID) (record *index.Record, shard int)
	// FindRules returns the federation rules of one identity, and ListRules those of all.
	FindRules(identity index.Identity) []index.Rule
	ListRules() []index.Rule
	// Synchronize returns once the shard's index has every write that was acknowledged before the call.
	Synchronize(ctx context.Context, shard int) error
	Write(ctx context.Context, principal *nodepb.Principal, operation *tessalyv1.Operation) (*tessalyv1.WriteResult, error)
	// RecordUse notes that a caller has presented a valid credential.
	RecordUse(id token.ID)
	// ReadTime returns the time by which writes judge expiry.
	ReadTime() time.Time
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

// NewService returns a service that fetches issuers' keys only on demand until Run is called.
func NewService(state State, topology *topology.Cache, logger *slog.Logger) *Service {
	service := &Service{state: state, topology: topology, keys: issuerkeys.NewCache(logger)}
	service.verifications.slots = semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 1)))
	return service
}

// confirmRefusal calls decide, and again on a current index if it fails, because the credential may have just been created.
func (s *Service) confirmRefusal(ctx context.Context, shard int, decide func() error) error {
	if decide() == nil {
		return nil
	}
	err := s.synchronizeAfterDelay(ctx, shard)
	// A rule may be on a shard that is available.
	refusal := decide()
	if refusal == nil {
		return nil
	}
	// The barrier resumes all of a flood's calls at once. Answering them in one burst would delay the checks.
	time.Sleep(rand.N(refusalDelay)) //nolint:gosec // Jitter needs no secrecy.
	return cmp.Or(err, refusal)
}

// synchronizeAfterDelay gives the calls of one refusalDelay one barrier, which starts after the last of them.
func (s *Service) synchronizeAfterDelay(ctx context.Context, shard int) error {
	key := strconv.Itoa(shard)
	_, err, _ := s.synchronizations.Do(key, func() (any, error) {
		time.Sleep(refusalDelay)
		s.synchronizations.Forget(key)
		return nil, s.state.Synchronize(context.WithoutCancel(ctx), shard)
	})
	return err
}

// buildPrincipal returns the principal of one operation that this package builds for an account.
func buildPrincipal(name, account string, permission registry.Permission, credentialID token.ID) *nodepb.Principal {
	return &nodepb.Principal{
		Name: name, Account: account, Scopes: []string{permission.String() + ":" + account}, CredentialId: credentialID.String(),
		RevocationsPerMinute: 60 * issuancesPerSecond,
	}
}
