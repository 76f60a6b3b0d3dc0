package registry

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/bufferpool"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

// Prepared tells a gateway how to route a prepared operation.
type Prepared struct {
	// Slot selects the shard, unless AllShards is set.
	Slot      token.Slot
	AllShards bool
	// Secret is the token string, if the server generated it. TokenID is then its ID: a result with
	// another token_id belongs to an earlier attempt, whose secret is lost.
	Secret  string
	TokenID string
}

// ComputeFingerprint returns the hash for nodepb.WriteRequest.fingerprint. It must be called before
// PrepareOperation, which generates different token IDs on each attempt.
func ComputeFingerprint(operations []*tessalyv1.Operation) uint64 {
	digest := xxhash.New()
	for _, operation := range operations {
		size := operation.SizeVT()
		buffer := bufferpool.Get(size)
		if _, err := operation.MarshalToSizedBufferVT(*buffer); err != nil {
			panic(fmt.Sprintf("encode operation: size=%d: %v", size, err))
		}
		_, _ = digest.Write(*buffer) // A hash never returns an error.
		bufferpool.Put(buffer)
	}
	return digest.Sum64()
}

// GetRequestID returns the request_id field of the operation's request.
func GetRequestID(operation *tessalyv1.Operation) string {
	return cmp.Or(
		operation.GetIssueToken().GetRequestId(), operation.GetRotateToken().GetRequestId(),
		operation.GetUpdateToken().GetRequestId(), operation.GetDeleteToken().GetRequestId(),
		operation.GetRevokeToken().GetRequestId(), operation.GetRevokeAccountTokens().GetRequestId(),
		operation.GetCreateAccount().GetRequestId(), operation.GetUpdateAccount().GetRequestId(),
		operation.GetDeleteAccount().GetRequestId(), operation.GetRevokeAccount().GetRequestId(),
		operation.GetRevokePrefix().GetRequestId())
}

// IsRevocation reports whether the operation revokes something, as a rotation does. Such an operation is
// admitted first, and counts against the caller's revocation rate limit.
func IsRevocation(operation *tessalyv1.Operation) bool {
	return operation.GetRevokeToken() != nil || operation.GetRotateToken() != nil || operation.GetRevokeAccount() != nil ||
		operation.GetRevokeAccountTokens() != nil || operation.GetRevokePrefix() != nil
}

// ValidateBatch checks the limits of a batch as a whole. Each operation still needs PrepareOperation.
func ValidateBatch(batch *tessalyv1.BatchWriteRequest) error {
	if count := len(batch.GetOperations()); count == 0 || count > MaxBatchOperations {
		return newArgumentError("operations: count=%d, expected 1 to %d", count, MaxBatchOperations)
	}
	if size := batch.SizeVT(); size > MaxBatchSize {
		return newArgumentError("batch: size=%d bytes, expected at most %d", size, MaxBatchSize)
	}
	for index, operation := range batch.GetOperations() {
		if GetRequestID(operation) != "" {
			return newArgumentError("operations[%d]: request_id is set, expected it on the batch only", index)
		}
		if operation.GetRevokePrefix() != nil {
			return newArgumentError("operations[%d]: revoke_prefix is not allowed in a batch", index)
		}
	}
	return ValidateRequestID(batch.GetRequestId())
}

// PrepareOperation validates an operation and rewrites it in place for Evaluate: it sorts scopes and
// audiences, compresses the document, and generates a token if the caller sent no ID. It must be called
// once for each operation. Every error is INVALID_ARGUMENT.
func PrepareOperation(operation *tessalyv1.Operation, now time.Time) (Prepared, error) {
	if err := cmp.Or(ValidateRequestID(GetRequestID(operation)), prepareRevision(operation)); err != nil {
		return Prepared{}, err
	}
	switch {
	case operation.GetCreateAccount() != nil:
		return prepareCreateAccount(operation.GetCreateAccount())
	case operation.GetUpdateAccount() != nil:
		return prepareUpdateAccount(operation.GetUpdateAccount())
	case operation.GetDeleteAccount() != nil:
		return routeByName(operation.GetDeleteAccount().GetName())
	case operation.GetRevokeAccount() != nil:
		return routeByName(operation.GetRevokeAccount().GetName())
	case operation.GetIssueToken() != nil:
		return prepareIssueToken(operation.GetIssueToken(), now)
	case operation.GetRotateToken() != nil:
		return prepareRotateToken(operation.GetRotateToken(), now)
	case operation.GetUpdateToken() != nil:
		prepared, err := routeByTokenID(operation.GetUpdateToken().GetTokenId())
		return prepared, cmp.Or(err, prepareDocument(&operation.GetUpdateToken().Document))
	case operation.GetDeleteToken() != nil:
		return routeByTokenID(operation.GetDeleteToken().GetTokenId())
	case operation.GetRevokeToken() != nil:
		id, err := SelectTokenID(operation.GetRevokeToken().GetTokenId(), operation.GetRevokeToken().GetImportedSha256())
		if err == nil && id.IsWildcardID() {
			err = newArgumentError("token_id=%s is reserved, expected the ID of a token", id)
		}
		return Prepared{Slot: id.Slot()}, err
	case operation.GetRevokeAccountTokens() != nil:
		return routeByName(operation.GetRevokeAccountTokens().GetAccount())
	case operation.GetRevokePrefix() != nil:
		return Prepared{AllShards: true}, ValidatePrefix(operation.GetRevokePrefix().GetPrefix())
	case operation.GetImportStep() != nil:
		return Prepared{}, newArgumentError("import_step is not allowed from a caller; call ImportTokens")
	default:
		return Prepared{}, errEmptyOperation
	}
}

var errEmptyOperation = newArgumentError("operation: no kind is set")

func routeByName(name string) (Prepared, error) {
	return Prepared{Slot: token.SlotOf(name)}, ValidateName(name)
}

func routeByTokenID(text string) (Prepared, error) {
	id, err := ParseTokenID("token_id", text)
	return Prepared{Slot: id.Slot()}, err
}

func prepareCreateAccount(request *tessalyv1.CreateAccountRequest) (Prepared, error) {
	prepared, err := routeByName(request.GetName())
	return prepared, cmp.Or(err, normalizeScopes(&request.Scopes), prepareDocument(&request.Document))
}

func prepareUpdateAccount(request *tessalyv1.UpdateAccountRequest) (Prepared, error) {
	prepared, err := routeByName(request.GetName())
	if request.Scopes == nil && request.Document == nil && request.Disabled == nil {
		err = cmp.Or(err, newArgumentError("update of account=%q: none of scopes, document and disabled is set", request.GetName()))
	}
	if request.GetScopes() != nil {
		err = cmp.Or(err, normalizeScopes(&request.Scopes.Scopes))
	}
	return prepared, cmp.Or(err, prepareDocument(&request.Document))
}

func prepareIssueToken(request *tessalyv1.IssueTokenRequest, now time.Time) (Prepared, error) {
	prepared, err := routeByName(request.GetAccount())
	err = cmp.Or(err, prepareTokenScopes(request.GetScopeSubset(), &request.Scopes),
		normalizeAudiences(&request.Audiences), prepareDocument(&request.Document))
	if err != nil {
		return Prepared{}, err
	}
	if rate := request.GetRevocationsPerMinute(); rate != 0 && !HasReservedScope(request.GetScopes()) {
		return Prepared{}, newArgumentError("revocations_per_minute=%d is set, but the token names no reserved scope", rate)
	}
	if rate := request.GetWriteBytesPerMinute(); rate != 0 && !HasReservedScope(request.GetScopes()) {
		return Prepared{}, newArgumentError("write_bytes_per_minute=%d is set, but the token names no reserved scope", rate)
	}
	if err := prepareRestrictions(request); err != nil {
		return Prepared{}, err
	}
	if request.GetFederationRule() != nil {
		return prepared, prepareFederationRule(request, prepared.Slot)
	}
	return prepareNewToken(prepared.Slot, "token_id", &request.TokenId, &request.Ttl, now)
}

func prepareRotateToken(request *tessalyv1.RotateTokenRequest, now time.Time) (Prepared, error) {
	prepared, err := routeByTokenID(request.GetTokenId())
	if err != nil {
		return Prepared{}, err
	}
	return prepareNewToken(prepared.Slot, "new_token_id", &request.NewTokenId, &request.Ttl, now)
}

// prepareNewToken validates the caller's ID or generates one. Afterwards ttl is set exactly if the
// server generated the ID.
func prepareNewToken(slot token.Slot, idField string, idText *string, ttl **durationpb.Duration, now time.Time) (Prepared, error) {
	if *idText != "" {
		id, err := ParseTokenID(idField, *idText)
		switch {
		case err != nil:
			return Prepared{}, err
		case *ttl != nil:
			return Prepared{}, newArgumentError("ttl is set together with %s, which already contains the expiry", idField)
		case id.Slot() != slot:
			return Prepared{}, newArgumentError("%s: slot=%d, expected the account's slot %d", idField, id.Slot(), slot)
		}
		return Prepared{Slot: slot}, nil
	}
	if *ttl == nil {
		*ttl = durationpb.New(DefaultTokenLifetime)
	}
	lifetime := (*ttl).AsDuration()
	if !(*ttl).IsValid() || lifetime < time.Second {
		return Prepared{}, newArgumentError("ttl=%v, expected a valid duration of at least 1s", lifetime)
	}
	if now.Add(lifetime).Unix() >= math.MaxUint32 {
		return Prepared{}, newArgumentError("ttl=%v ends after the last representable expiry", lifetime)
	}
	secret, id := token.Generate(slot, token.ExpiryAt(now.Add(lifetime)))
	*idText = id.String()
	return Prepared{Slot: slot, Secret: secret, TokenID: *idText}, nil
}

// HasReservedScope reports whether any of the scopes grants access to the registry itself.
func HasReservedScope(scopes []string) bool {
	return slices.ContainsFunc(scopes, validity.IsReservedScope)
}
