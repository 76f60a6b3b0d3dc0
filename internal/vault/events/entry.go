package events

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
)

// record has the mutations of one operation that concern one account, token or prefix.
type record struct {
	// name is an account name or a prefix. tokenID is zero unless the record is a token.
	name    string
	tokenID token.ID
	// row is the put or deletion of the account or token, or nil.
	row *logentry.Mutation
	// document is the put or deletion of its document, or nil.
	document      *logentry.Mutation
	hasRevocation bool
}

// groupRecords returns an operation's records in the order of their first mutations. An operation without any has one with its name.
func groupRecords(operation *logentry.OperationRecord, mutations []*logentry.Mutation) (records []*record, err error) {
	type identity struct {
		name    string
		tokenID token.ID
	}
	known := map[identity]*record{}
	for _, mutation := range mutations {
		kind := logentry.KindOf(mutation.GetKey())
		isRevocation := logentry.KindPrefixRevocation <= kind && kind <= logentry.KindTokenRevocation
		if !kind.IsRestorable() && (!isRevocation || mutation.GetType() != logentry.MutationType_MUTATION_TYPE_PUT) {
			continue
		}
		key, err := logentry.ParseKey(mutation.GetKey())
		if err != nil {
			return nil, err
		}
		id := identity{tokenID: key.TokenID}
		if key.TokenID == (token.ID{}) {
			id.name = string(key.Name)
		}
		if known[id] == nil {
			known[id] = &record{name: operation.GetName(), tokenID: key.TokenID}
			records = append(records, known[id])
		}
		known[id].addMutation(key, mutation)
	}
	if len(records) == 0 {
		return []*record{{name: operation.GetName()}}, nil
	}
	return records, nil
}

func (r *record) addMutation(key logentry.Key, mutation *logentry.Mutation) {
	if len(key.Name) > 0 {
		r.name = string(key.Name)
	}
	switch {
	case logentry.IsDocument(key.Kind):
		r.document = mutation
	case key.Kind.IsRestorable():
		r.row = mutation
	default:
		r.hasRevocation = true
	}
}

// entryReader derives the events of one entry.
type entryReader struct {
	shard  *history.Shard
	filter *vaultv1.EventFilter
	entry  *logentry.Entry
	// rows has the values that the entry's earlier operations wrote, and nil for the rows that they deleted.
	rows       map[string][]byte
	eventCount uint32
	// startIndex is that of the first event to derive.
	startIndex uint32
}

// scanEvents yields the entry's events that the filter selects.
func (e *entryReader) scanEvents(ctx context.Context) iter.Seq2[*vaultv1.Event, error] {
	return history.NewScan(func(emit func(*vaultv1.Event) error) error { return e.emitEvents(ctx, emit) })
}

func (e *entryReader) emitEvents(ctx context.Context, emit func(*vaultv1.Event) error) error {
	mutations := e.entry.GetMutations()
	for _, operation := range e.entry.GetOperations() {
		count := min(int(operation.GetMutationCount()), len(mutations))
		own := mutations[:count]
		if mutations = mutations[count:]; operation.GetType() == logentry.OperationType_OPERATION_TYPE_SWEEP {
			continue
		}
		records, err := groupRecords(operation, own)
		if err == nil {
			err = e.emitOperation(ctx, operation.GetType(), records, emit)
		}
		if err != nil {
			return fmt.Errorf("sequence=%d: %w", e.entry.GetSequence(), err)
		}
	}
	return nil
}

func (e *entryReader) emitOperation(ctx context.Context, operation logentry.OperationType, records []*record, emit func(*vaultv1.Event) error) error {
	var replacedID string
	isReplacement := func(r *record) bool { return !r.hasRevocation }
	if index := slices.IndexFunc(records, isReplacement); operation == logentry.OperationType_OPERATION_TYPE_ROTATE_TOKEN && len(records) == 2 && index >= 0 {
		replacedID, records = records[1-index].tokenID.String(), records[index:index+1]
	}
	for _, r := range records {
		event := &vaultv1.Event{
			CommitTime: e.entry.GetCommitTime(), Sequence: e.entry.GetSequence(), Index: e.eventCount, Principal: e.entry.GetPrincipal(),
			RequestId: e.entry.GetRequestId(), Operation: logentry.FormatOperation(operation), Account: r.name, ReplacedTokenId: replacedID,
		}
		if e.eventCount++; r.tokenID != (token.ID{}) {
			event.TokenId = r.tokenID.String()
		} else if operation == logentry.OperationType_OPERATION_TYPE_REVOKE_PREFIX {
			event.Account, event.Prefix = "", r.name
		}
		if event.GetIndex() >= e.startIndex && matchesEvent(e.filter, event) {
			if err := e.describeChange(ctx, event, operation, r); err != nil {
				return err
			} else if err := emit(event); err != nil {
				return err
			}
		}
		if r.row != nil {
			e.rows[string(r.row.GetKey())] = r.row.GetValue()
		}
	}
	return nil
}

func (e *entryReader) describeChange(ctx context.Context, event *vaultv1.Event, operation logentry.OperationType, r *record) error {
	switch {
	case r.hasRevocation:
		event.Change = vaultv1.Change_CHANGE_REVOKED
	case r.row == nil && r.document != nil:
		event.Change, event.ChangedFields = vaultv1.Change_CHANGE_UPDATED, []string{"document"}
	case r.row == nil:
	case r.row.GetType() == logentry.MutationType_MUTATION_TYPE_DELETE:
		event.Change = vaultv1.Change_CHANGE_DELETED
	default:
		event.Change = vaultv1.Change_CHANGE_CREATED
		previous, err := e.readPreviousRow(ctx, operation, r.row.GetKey())
		if event.PreviousUnknown = errors.Is(err, history.ErrNotCovered); err != nil && !event.GetPreviousUnknown() {
			return err
		} else if previous != nil || event.GetPreviousUnknown() {
			event.Change = vaultv1.Change_CHANGE_UPDATED
		}
		return compareRows(event, r, previous)
	}
	return nil
}

// readPreviousRow returns nil if the row was absent before the operation.
func (e *entryReader) readPreviousRow(ctx context.Context, operation logentry.OperationType, key []byte) ([]byte, error) {
	if !slices.Contains(updatingOperations, operation) {
		return nil, nil
	} else if value, found := e.rows[string(key)]; found {
		return value, nil
	}
	version, found, err := e.shard.GetVersion(ctx, key, e.entry.GetSequence()-1)
	if !found {
		return nil, err
	}
	return version.Value, nil
}

// updatingOperations can put a row that exists.
var updatingOperations = []logentry.OperationType{
	logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT, logentry.OperationType_OPERATION_TYPE_UPDATE_TOKEN, logentry.OperationType_OPERATION_TYPE_RESTORE,
}

// compareRows sets the fields of the event that describe r.row, and its difference from the encoded row previous.
func compareRows(event *vaultv1.Event, r *record, previous []byte) error {
	before := new(vaultv1.Event)
	if err := errors.Join(decodeRow(event, r.row.GetKey(), r.row.GetValue()), decodeRow(before, r.row.GetKey(), previous)); err != nil {
		return err
	}
	event.AddedScopes, event.RemovedScopes = subtractScopes(event.GetScopes(), before.GetScopes()), subtractScopes(before.GetScopes(), event.GetScopes())
	for _, field := range []struct {
		name      string
		isChanged bool
	}{
		{"account_uid", previous != nil && before.GetAccountUid() != event.GetAccountUid()},
		{"audiences", !slices.Equal(before.GetAudiences(), event.GetAudiences())},
		{"disabled", before.GetDisabled() != event.GetDisabled()},
		{"document", r.document != nil && (previous != nil || len(r.document.GetValue()) > 0)},
		{"scopes", !slices.Equal(before.GetScopes(), event.GetScopes())},
	} {
		if field.isChanged {
			event.ChangedFields = append(event.ChangedFields, field.name)
		}
	}
	return nil
}

func decodeRow(event *vaultv1.Event, encodedKey, value []byte) error {
	key, err := logentry.ParseKey(encodedKey)
	if key.Kind == logentry.KindAccount {
		var row logentry.AccountRow
		err = row.UnmarshalVT(value)
		event.AccountUid, event.Scopes, event.Disabled = row.GetUid(), row.GetScopes(), row.GetDisabled()
	} else if err == nil {
		var row logentry.TokenRow
		err = row.UnmarshalVT(value)
		event.AccountUid, event.Scopes, event.Audiences, event.ParentTokenId = key.UID, row.GetScopes(), row.GetAudiences(), row.FormatParentID()
	}
	return err
}

func subtractScopes(scopes, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(scopes), func(scope string) bool { return slices.Contains(removed, scope) })
}
