package events

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// FindIssuance returns what the shard has archived of a token's issuance. The result has no event if the shard lacks the token.
func FindIssuance(ctx context.Context, shard *history.Shard, id token.ID) (*vaultv1.Issuance, error) {
	marker, err := shard.FindMarker(ctx, id)
	if err != nil || marker.GetAccount() == "" {
		return new(vaultv1.Issuance), err
	}
	version, err := selectFirstVersion(shard.ScanKeyHistory(ctx, logentry.TokenKey(logentry.KindToken, marker.GetAccount(), marker.GetAccountUid(), id)))
	if err != nil || version == nil {
		return new(vaultv1.Issuance), err
	}
	return describeIssuance(version)
}

// selectFirstVersion returns the newest issuance among a token's versions, or else the oldest value, or nil.
func selectFirstVersion(versions iter.Seq2[*history.Version, error]) (first *history.Version, err error) {
	for version, err := range versions {
		if err != nil || !version.Deleted && version.Operation.IsIssuance() {
			return version, err
		} else if !version.Deleted {
			first = version
		}
	}
	return first, nil
}

// describeIssuance takes any value of a token. The event has a principal and an operation only if that is the issuance.
func describeIssuance(version *history.Version) (issuance *vaultv1.Issuance, err error) {
	var row logentry.TokenRow
	key, err := logentry.ParseKey(version.Key)
	if err = cmp.Or(err, row.UnmarshalVT(version.Value)); err != nil {
		return nil, fmt.Errorf("decode token: key=%x: %w", version.Key, err)
	}
	event := &vaultv1.Event{
		CommitTime: row.GetCreateTime(), Change: vaultv1.Change_CHANGE_CREATED, Account: string(key.Name), AccountUid: key.UID,
		TokenId: key.TokenID.String(), Scopes: row.GetScopes(), ParentTokenId: row.FormatParentID(),
	}
	if version.Operation.IsIssuance() {
		event.CommitTime, event.Sequence = version.CommitTime, version.Sequence
		event.Principal, event.Operation = version.Principal, logentry.FormatOperation(version.Operation)
	}
	issuance = &vaultv1.Issuance{Event: event}
	for _, id := range row.ListAncestors() {
		issuance.AncestorTokenIds = append(issuance.AncestorTokenIds, id.String())
	}
	return issuance, nil
}

// ListDerivedIssuances answers a valid request from what the shard has archived.
func ListDerivedIssuances(ctx context.Context, shard *history.Shard, request *vaultv1.ListDerivedIssuancesRequest) (*vaultv1.IssuancePage, error) {
	r := &issuanceReader{shard: shard, request: request, page: new(vaultv1.IssuancePage), deadline: time.Now().Add(maxPageDuration)}
	r.page.IsComplete = slices.ContainsFunc(shard.GetState().GetExtents(), func(extent *vaultpb.Extent) bool {
		startsEarlier := extent.GetAfter().GetSequence() == 0 || extent.GetAfter().GetCommitTime() < request.GetStartTime()
		return startsEarlier && extent.GetLast().GetCommitTime() >= request.GetEndTime()
	})
	r.rotations = make(map[string]*vaultv1.Event, len(request.GetReplacedTokenIds()))
	for _, idText := range request.GetReplacedTokenIds() {
		r.rotations[idText] = nil
	}
	for _, idText := range request.GetReplacedTokenIds() {
		if err := r.addRotation(ctx, idText); err != nil {
			return nil, fmt.Errorf("find the rotation of token_id=%s: %w", idText, err)
		} else if r.page.CompletedCount++; r.isFull() {
			return r.page, nil
		}
	}
	writes, err := shard.SelectWrites(ctx, request.GetStartTime(), request.GetEndTime())
	if err != nil {
		return nil, err
	}
	after := request.GetAfterPosition()
	for _, name := range request.GetParentAccounts() {
		if err := r.addChildren(ctx, writes, name, after); err != nil || len(r.page.GetAfterPosition()) > 0 {
			return r.page, err
		}
		if r.page.CompletedCount, after = r.page.GetCompletedCount()+1, nil; r.isFull() {
			break
		}
	}
	return r.page, nil
}

// issuanceReader builds a vaultv1.IssuancePage.
type issuanceReader struct {
	shard     *history.Shard
	request   *vaultv1.ListDerivedIssuancesRequest
	page      *vaultv1.IssuancePage
	deadline  time.Time
	byteCount int
	// rotations has a key for each of the request's tokens, and its rotation once an entry that was read has one. A batch can
	// rotate thousands.
	rotations map[string]*vaultv1.Event
}

func (r *issuanceReader) isFull() bool {
	return r.byteCount >= maxPageBytes || time.Now().After(r.deadline)
}

func (r *issuanceReader) isInInterval(version *history.Version) bool {
	return r.request.GetStartTime() <= version.CommitTime && version.CommitTime <= r.request.GetEndTime()
}

func (r *issuanceReader) addIssuance(issuance *vaultv1.Issuance) {
	r.page.Issuances, r.byteCount = append(r.page.Issuances, issuance), r.byteCount+issuance.SizeVT()
}

// addRotation finds the entry by the revocation that it has written, because no token's row names the one that it replaced.
func (r *issuanceReader) addRotation(ctx context.Context, idText string) error {
	id, err := token.ParseID(idText)
	if err != nil {
		return err
	}
	for version, err := range r.shard.ScanKeyHistory(ctx, logentry.IDKey(logentry.KindTokenRevocation, id)) {
		if err != nil {
			return err
		} else if version.Operation != logentry.OperationType_OPERATION_TYPE_ROTATE_TOKEN || !r.isInInterval(version) {
			continue
		}
		if r.rotations[idText].GetSequence() != version.Sequence {
			if err := r.loadRotations(ctx, version.Sequence); err != nil {
				return err
			}
		}
		if event := r.rotations[idText]; event != nil {
			r.addIssuance(&vaultv1.Issuance{Event: event})
		}
	}
	return nil
}

func (r *issuanceReader) loadRotations(ctx context.Context, sequence uint64) error {
	encoded, err := r.shard.ReadEntries(ctx, sequence)
	if err != nil {
		return err
	}
	entry, err := logentry.Decode(encoded[0])
	if err != nil {
		return err
	}
	reader := entryReader{shard: r.shard, entry: entry, rows: map[string][]byte{}, filter: &vaultv1.EventFilter{
		Operations: []string{logentry.FormatOperation(logentry.OperationType_OPERATION_TYPE_ROTATE_TOKEN)},
	}}
	for event, err := range reader.scanEvents(ctx) {
		if err != nil {
			return err
		} else if _, isRequested := r.rotations[event.GetReplacedTokenId()]; isRequested {
			r.rotations[event.GetReplacedTokenId()] = event
		}
	}
	return nil
}

// addChildren sets the page's AfterPosition if it ends within the account.
func (r *issuanceReader) addChildren(ctx context.Context, writes history.WriteInterval, name string, after []byte) error {
	// No name contains a byte below 2.
	names := history.NameRange{Start: []byte(name), End: []byte(name + "\x01")}
	for row, err := range writes.ScanRecords(ctx, names, after) {
		var version *history.Version
		if err == nil && logentry.KindOf(row.Key) == logentry.KindToken {
			version, err = selectFirstVersion(row.Versions)
		}
		if err != nil {
			return fmt.Errorf("read the tokens of account=%q: %w", name, err)
		}
		if version != nil && version.Operation.IsIssuance() && r.isInInterval(version) {
			issuance, err := describeIssuance(version)
			if err != nil {
				return err
			} else if len(issuance.GetAncestorTokenIds()) > 0 {
				r.addIssuance(issuance)
			}
		}
		if r.isFull() {
			r.page.AfterPosition = row.Position
			break
		}
	}
	return nil
}
