package workload

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/semaphore"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/workload/issuerkeys"
)

// optionalFetchTimeout bounds the wait for one rule's keys once another rule has verified the JWT. It is below the timeout of the
// agent's request.
const optionalFetchTimeout = 2 * time.Second

// ruleCandidate is a rule whose conditions a JWT meets.
type ruleCandidate struct {
	id      token.ID
	account string
	rule    *tessalyv1.FederationRule
	// keys and isVerified are set by verifyWithCachedKeys.
	keys       issuerkeys.Keys
	isVerified bool
}

// verifySignatures fetches a rule's keys again unless the JWT names a known one, because the issuer may have rotated them. It fails
// if a rule lacks keys that might verify the JWT.
func (s *Service) verifySignatures(ctx context.Context, parsed *assertion, candidates []*ruleCandidate) (failure error) {
	var undecided []*ruleCandidate
	hasMatch := false
	for _, candidate := range candidates {
		if !s.verifyWithCachedKeys(ctx, parsed, candidate) {
			undecided = append(undecided, candidate)
		}
		hasMatch = hasMatch || candidate.isVerified
	}
	fetchContext, cancel := ctx, context.CancelFunc(func() {})
	if hasMatch {
		undecidedCount := len(undecided)
		undecided = slices.DeleteFunc(undecided, func(candidate *ruleCandidate) bool { return candidate.keys.IsIssuerFailing })
		if len(undecided) < undecidedCount {
			failure = errKeysUnavailable
		}
		fetchContext, cancel = context.WithTimeout(ctx, optionalFetchTimeout)
	}
	defer cancel()
	fetches := make([]<-chan struct{}, len(undecided))
	for index, candidate := range undecided {
		fetches[index] = s.keys.StartFetch(getKeySource(candidate.rule), candidate.id)
	}
	for index, candidate := range undecided {
		select {
		case <-fetches[index]:
		case <-fetchContext.Done():
		}
		if !s.verifyWithCachedKeys(ctx, parsed, candidate) && (!candidate.keys.IsCurrent || fetchContext.Err() != nil) {
			failure = errKeysUnavailable
		}
	}
	return failure
}

// verifyWithCachedKeys returns false if a fetch could change its result.
func (s *Service) verifyWithCachedKeys(ctx context.Context, parsed *assertion, candidate *ruleCandidate) (isDecided bool) {
	candidate.keys = s.keys.GetKeys(getKeySource(candidate.rule), candidate.id)
	keys, keyID := candidate.keys.Usable, parsed.signed.Signatures[0].Header.KeyID
	candidate.isVerified = s.verifications.verifyWithKeys(ctx, parsed, keys)
	return candidate.isVerified || candidate.rule.GetJwks() != "" ||
		keyID != "" && slices.ContainsFunc(keys, func(key jose.JSONWebKey) bool { return key.KeyID == keyID })
}

// verificationQueue bounds the CPUs that signatures take. The JWTs of one identity wait for a slot one at a time, so a
// flood with one subject delays few others.
type verificationQueue struct {
	slots           *semaphore.Weighted
	identityMutexes [1024]sync.Mutex
}

func (q *verificationQueue) verifyWithKeys(ctx context.Context, parsed *assertion, keys []jose.JSONWebKey) bool {
	mutex := &q.identityMutexes[uint64(parsed.identity)%uint64(len(q.identityMutexes))]
	mutex.Lock()
	defer mutex.Unlock()
	if q.slots.Acquire(ctx, 1) != nil {
		return false
	}
	defer q.slots.Release(1)
	header := parsed.signed.Signatures[0].Header
	return slices.ContainsFunc(keys, func(key jose.JSONWebKey) bool {
		if header.KeyID != "" && key.KeyID != "" && header.KeyID != key.KeyID || key.Algorithm != "" && normalizeAlgorithm(key.Algorithm) != normalizeAlgorithm(header.Algorithm) {
			return false
		}
		verifier := key.Key
		if public, isEd25519 := key.Key.(ed25519.PublicKey); isEd25519 && header.Algorithm == string(algorithmEd25519) {
			verifier = ed25519Verifier(public)
		}
		_, err := parsed.signed.Verify(verifier)
		return err == nil
	})
}

// algorithmEd25519 is the name that RFC 9864 gives to EdDSA with the only curve that is accepted here. Package jose lacks it.
const algorithmEd25519 jose.SignatureAlgorithm = "Ed25519"

func normalizeAlgorithm(name string) string {
	if name == string(algorithmEd25519) {
		return string(jose.EdDSA)
	}
	return name
}

// ed25519Verifier implements jose.OpaqueVerifier.
type ed25519Verifier ed25519.PublicKey

// VerifyPayload accepts only algorithmEd25519.
func (v ed25519Verifier) VerifyPayload(payload, signature []byte, algorithm jose.SignatureAlgorithm) error {
	if algorithm != algorithmEd25519 || len(v) != ed25519.PublicKeySize || !ed25519.Verify(ed25519.PublicKey(v), payload, signature) {
		return jose.ErrCryptoFailure
	}
	return nil
}
