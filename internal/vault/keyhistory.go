package vault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/revocations"
)

// maxKeyEvents bounds the events of one response.
const maxKeyEvents = 10_000

var rowTypes = map[logentry.Kind]vaultv1.RowType{
	logentry.KindAccount:                 vaultv1.RowType_ROW_TYPE_ACCOUNT,
	logentry.KindToken:                   vaultv1.RowType_ROW_TYPE_TOKEN,
	logentry.KindTokenRevocation:         vaultv1.RowType_ROW_TYPE_TOKEN_REVOCATION,
	logentry.KindAccountRevocation:       vaultv1.RowType_ROW_TYPE_ACCOUNT_REVOCATION,
	logentry.KindAccountTokensRevocation: vaultv1.RowType_ROW_TYPE_ACCOUNT_TOKENS_REVOCATION,
	logentry.KindPrefixRevocation:        vaultv1.RowType_ROW_TYPE_PREFIX_REVOCATION,
}

var ancestorRowTypes = map[logentry.Kind]vaultv1.RowType{
	logentry.KindToken:           vaultv1.RowType_ROW_TYPE_ANCESTOR,
	logentry.KindTokenRevocation: vaultv1.RowType_ROW_TYPE_ANCESTOR_REVOCATION,
}

func (a *auditService) GetKeyHistory(ctx context.Context, request *vaultv1.GetKeyHistoryRequest) (*vaultv1.KeyHistory, error) {
	s := a.server
	slot, tokenID, err := parseHistoryKey(request.GetKey())
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if limit := request.GetLimit(); limit == 0 || limit > maxKeyEvents {
		return nil, status.Errorf(codes.InvalidArgument, "limit=%d, expected 1 to %d", limit, maxKeyEvents)
	}
	_, shardCount := s.archive.GetIdentity()
	if shardCount == 0 {
		return nil, status.Error(codes.Unavailable, "the node has archived nothing yet")
	}
	return callShardOwner(ctx, s, slot.Shard(shardCount), func(shard *history.Shard) (*vaultv1.KeyHistory, error) {
		return readKeyHistory(ctx, shard, request, tokenID)
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.KeyHistory, error) {
		return vaultv1.NewAuditServiceClient(connection).GetKeyHistory(ctx, request)
	})
}

// parseHistoryKey returns a nil ID for an account name. It also accepts a token's ID in the form of its principal.
func parseHistoryKey(key string) (token.Slot, *token.ID, error) {
	idText := strings.TrimPrefix(key, registry.TokenPrincipalPrefix)
	if id, err := token.ParseID(idText); err == nil {
		return id.Slot(), &id, nil
	} else if _, secretErr := token.Parse(idText); secretErr == nil || strings.HasPrefix(strings.ToLower(idText), token.IDPrefix) {
		return 0, nil, err
	}
	return token.SlotOf(key), nil, registry.ValidateName(key)
}

// readKeyHistory merges the histories of every row that decides the validity of an account or a token.
func readKeyHistory(ctx context.Context, shard *history.Shard, request *vaultv1.GetKeyHistoryRequest, tokenID *token.ID) (*vaultv1.KeyHistory, error) {
	response := &vaultv1.KeyHistory{Account: request.GetKey(), ArchivedThrough: convertTime(shard.GetHead().GetCommitTime()), HasGap: len(shard.ListGaps()) > 0}
	var keys [][]byte
	if tokenID != nil {
		marker, err := shard.FindMarker(ctx, *tokenID)
		if err != nil {
			return nil, err
		}
		response.Account, keys = marker.GetAccount(), [][]byte{logentry.IDKey(logentry.KindTokenRevocation, *tokenID)}
		if response.GetAccount() != "" {
			rowKeys, err := listTokenAndAncestorKeys(ctx, shard, marker, *tokenID)
			if err != nil {
				return nil, err
			}
			keys = append(keys, rowKeys...)
		}
	}
	versions, err := readNewestVersions(ctx, shard, append(keys, revocations.ListAccountKeys(response.GetAccount())...), request)
	if err != nil {
		return nil, err
	}
	response.Truncated = len(versions) > int(request.GetLimit())
	for _, version := range versions[:min(len(versions), int(request.GetLimit()))] {
		event, err := describeVersion(ctx, shard, version, tokenID)
		if err != nil {
			return nil, fmt.Errorf("describe row: shard=%d sequence=%d: %w", shard.GetNumber(), version.Sequence, err)
		}
		response.Events = append(response.Events, event)
	}
	return response, nil
}

// listTokenAndAncestorKeys returns the key of a token's row, and those of each ancestor's row and revocation.
func listTokenAndAncestorKeys(ctx context.Context, shard *history.Shard, marker *logentry.TokenMarkerRow, id token.ID) ([][]byte, error) {
	keys := [][]byte{logentry.TokenKey(logentry.KindToken, marker.GetAccount(), marker.GetAccountUid(), id)}
	var row logentry.TokenRow
	version, err := shard.FindNewestValue(ctx, keys[0])
	if version != nil {
		err = row.UnmarshalVT(version.Value)
	}
	for _, ancestorID := range row.ListAncestors() {
		keys = append(keys, logentry.IDKey(logentry.KindTokenRevocation, ancestorID),
			logentry.TokenKey(logentry.KindToken, marker.GetAccount(), marker.GetAccountUid(), ancestorID))
	}
	return keys, err
}

// readNewestVersions returns up to one version more than the request's limit, newest first.
func readNewestVersions(ctx context.Context, shard *history.Shard, keys [][]byte, request *vaultv1.GetKeyHistoryRequest) (versions []*history.Version, err error) {
	limit := int(request.GetLimit()) + 1
	for _, key := range keys {
		end := len(versions) + limit
		for version, err := range shard.ScanKeyHistory(ctx, key) {
			if err != nil {
				return nil, err
			}
			if request.GetEndTime() != nil && convertTime(version.CommitTime).AsTime().After(request.GetEndTime().AsTime()) {
				continue
			}
			if versions = append(versions, version); len(versions) == end {
				break
			}
		}
		slices.SortStableFunc(versions, func(left, right *history.Version) int { return cmp.Compare(right.Sequence, left.Sequence) })
		versions = versions[:min(len(versions), limit)]
	}
	return versions, nil
}

func describeVersion(ctx context.Context, shard *history.Shard, version *history.Version, tokenID *token.ID) (*vaultv1.KeyEvent, error) {
	key, err := logentry.ParseKey(version.Key)
	event := &vaultv1.KeyEvent{
		Sequence: version.Sequence, CommitTime: convertTime(version.CommitTime), FromImage: version.FromImage, Principal: version.Principal,
		Operation: logentry.FormatOperation(version.Operation), RowType: rowTypes[key.Kind], Name: string(key.Name), Deleted: version.Deleted,
	}
	if rowType, isTokenKind := ancestorRowTypes[key.Kind]; isTokenKind && key.TokenID != *tokenID {
		event.RowType, event.AncestorTokenId = rowType, key.TokenID.String()
	}
	if err != nil || version.Deleted || !key.Kind.IsRestorable() {
		return event, err
	}
	var documentKey []byte
	if key.Kind == logentry.KindAccount {
		var row logentry.AccountRow
		err = row.UnmarshalVT(version.Value)
		event.AccountUid, event.Scopes, event.Disabled = row.GetUid(), row.GetScopes(), row.GetDisabled()
		documentKey = logentry.OwnerKey(logentry.KindAccountDocument, event.GetName(), row.GetUid())
	} else {
		var row logentry.TokenRow
		err = row.UnmarshalVT(version.Value)
		event.AccountUid, event.Scopes = key.UID, row.GetScopes()
		documentKey = logentry.TokenKey(logentry.KindTokenDocument, event.GetName(), key.UID, key.TokenID)
	}
	document, found, documentErr := shard.GetVersion(ctx, documentKey, version.Sequence)
	if found {
		digest := document.GetDigest()
		event.DocumentDigest = digest[:]
	} else if !errors.Is(documentErr, history.ErrNotCovered) {
		err = errors.Join(err, documentErr)
	}
	return event, err
}
