package registry

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/nodepb"
)

// maxQueryLimit lets a gateway read one record beyond a page, to learn whether another page follows.
const maxQueryLimit = MaxPageSize + 1

var stateByInvalidReason = map[tessalyv1.InvalidReason]tessalyv1.RecordState{
	tessalyv1.InvalidReason_INVALID_REASON_EXPIRED:          tessalyv1.RecordState_RECORD_STATE_EXPIRED,
	tessalyv1.InvalidReason_INVALID_REASON_REVOKED:          tessalyv1.RecordState_RECORD_STATE_REVOKED,
	tessalyv1.InvalidReason_INVALID_REASON_ACCOUNT_DISABLED: tessalyv1.RecordState_RECORD_STATE_DISABLED,
	tessalyv1.InvalidReason_INVALID_REASON_ACCOUNT_DELETED:  tessalyv1.RecordState_RECORD_STATE_ACCOUNT_DELETED,
	tessalyv1.InvalidReason_INVALID_REASON_UNKNOWN:          tessalyv1.RecordState_RECORD_STATE_PARENT_DELETED,
}

type recordReader struct {
	transaction
	access   Access
	request  *nodepb.ReadRequest
	response *nodepb.ReadResponse
	// listedBytes is the size of the rows of a listing.
	listedBytes uint64
}

// Read answers a query from a reader that shows one sequence, which the caller stores in the response.
// A refusal is the response's error; the returned error reports only a failure of reader or a corrupt
// row. Documents stay in their stored form.
func Read(reader Reader, request *nodepb.ReadRequest) (*nodepb.ReadResponse, error) {
	r := &recordReader{transaction: transaction{reader: reader}, access: NewAccess(request.GetPrincipal()), request: request, response: new(nodepb.ReadResponse)}
	var refusal error
	switch query := request.GetQuery().(type) {
	case *nodepb.ReadRequest_GetAccount:
		refusal = r.getAccount(query.GetAccount)
	case *nodepb.ReadRequest_GetToken:
		refusal = r.getToken(query.GetToken)
	case *nodepb.ReadRequest_ListAccounts:
		refusal = r.listAccounts(query.ListAccounts)
	case *nodepb.ReadRequest_ListTokens:
		refusal = r.listTokens(query.ListTokens)
	case *nodepb.ReadRequest_SearchTokens:
		refusal = r.searchTokens(query.SearchTokens)
	default:
		refusal = newArgumentError("read: no query is set")
	}
	if r.err != nil {
		return nil, fmt.Errorf("read records: shard=%d: %w", request.GetShard(), r.err)
	}
	r.response.Error = apierror.ToProto(refusal)
	return r.response, nil
}

func (r *recordReader) findAccount(name string) (*logentry.AccountRow, error) {
	if err := ValidateName(name); err != nil {
		return nil, err
	}
	if err := r.access.Require(PermissionRead, name); err != nil {
		return nil, err
	}
	if row := r.getAccountRow(name); row != nil {
		return row, nil
	}
	return nil, newAccountNotFoundError(name)
}

func (r *recordReader) getAccount(name string) error {
	row, err := r.findAccount(name)
	if err != nil {
		return err
	}
	r.appendAccount(name, row).Document, _ = r.getValue(logentry.OwnerKey(logentry.KindAccountDocument, name, row.GetUid()))
	return nil
}

func (r *recordReader) listAccounts(query *nodepb.ListAccountsQuery) error {
	if err := r.access.RequireAny(PermissionRead); err != nil {
		return err
	}
	limit := int(min(query.GetLimit(), maxQueryLimit))
	var names []string
	var rows []*logentry.AccountRow
	r.response.IncludesDocuments = query.GetIncludeDocuments()
	for _, part := range r.access.restrictRange(PermissionRead, NameRange{Start: string(query.GetStart()), End: string(query.GetEnd())}) {
		if len(rows) == limit || r.response.GetTruncated() {
			break
		}
		start, end := part.KeyBounds(logentry.KindAccount)
		r.scanRows(start, end, func(key, value []byte) bool {
			row := new(logentry.AccountRow)
			names, rows = append(names, string(r.parseKey(key).Name)), append(rows, row)
			return r.decodeRow(key, value, row) && len(rows) < limit && r.hasSpaceAfterRow(key, value)
		})
	}
	var size uint64
	for index, row := range rows {
		account := r.appendAccount(names[index], row)
		if !query.GetIncludeDocuments() {
			continue
		}
		account.Document, _ = r.getValue(logentry.OwnerKey(logentry.KindAccountDocument, names[index], row.GetUid()))
		if size += uint64(account.SizeVT()); r.request.GetMaxListSize() > 0 && size >= r.request.GetMaxListSize() {
			r.response.Truncated = true
			break
		}
	}
	return nil
}

// hasSpaceAfterRow counts a listed row, and marks the response as truncated if no further one fits.
func (r *recordReader) hasSpaceAfterRow(key, value []byte) bool {
	r.listedBytes += uint64(len(key) + len(value))
	r.response.Truncated = r.request.GetMaxListSize() > 0 && r.listedBytes >= r.request.GetMaxListSize()
	return !r.response.GetTruncated()
}

func (r *recordReader) appendAccount(name string, row *logentry.AccountRow) *tessalyv1.Account {
	account := &tessalyv1.Account{
		Name: name, Uid: row.GetUid(), Scopes: row.GetScopes(), Disabled: row.GetDisabled(), Revision: row.GetRevision(),
		CreateTime: convertTime(row.GetCreateTime()), UpdateTime: convertTime(row.GetUpdateTime()),
	}
	r.response.Accounts = append(r.response.Accounts, account)
	if r.request.GetStale() {
		return account
	}
	switch facts := r.collectAccountFacts(name, row.GetUid(), row); {
	case facts.IsRevoked():
		account.State, account.RevocationSequence = tessalyv1.RecordState_RECORD_STATE_REVOKED, facts.RevokedThrough
	case facts.Disabled:
		account.State = tessalyv1.RecordState_RECORD_STATE_DISABLED
	default:
		account.State = tessalyv1.RecordState_RECORD_STATE_ACTIVE
	}
	return account
}

func (r *recordReader) getToken(idText string) error {
	record, err := r.findToken(&r.access, PermissionRead, idText)
	if err != nil {
		return err
	}
	ownerFacts := r.collectOwnerFacts(record.account, record.uid, r.getAccountRow(record.account))
	if message := r.appendToken(ownerFacts, record); !r.request.GetOmitsDocument() {
		message.Document, _ = r.getValue(record.buildKey(logentry.KindTokenDocument))
	} else if seconds := record.row.GetLifetimeSeconds(); seconds != 0 {
		message.RotationTtl = &durationpb.Duration{Seconds: int64(seconds)}
	}
	return nil
}

func (r *recordReader) listTokens(query *nodepb.ListTokensQuery) error {
	name, limit := query.GetAccount(), int(min(query.GetLimit(), maxQueryLimit))
	account, err := r.findAccount(name)
	if err != nil || limit == 0 {
		return err
	}
	start := logentry.OwnerKey(logentry.KindToken, name, account.GetUid())
	end := logentry.PrefixEnd(start)
	if query.GetAfterTokenId() != "" {
		id, err := ParseTokenID("page_token", query.GetAfterTokenId())
		if err != nil {
			return err
		}
		start = append(logentry.TokenKey(logentry.KindToken, name, account.GetUid(), id), 0)
	}
	var records []*tokenRecord
	r.scanRows(start, end, func(key, value []byte) bool {
		record := &tokenRecord{id: r.parseKey(key).TokenID, account: name, uid: account.GetUid(), row: new(logentry.TokenRow)}
		records = append(records, record)
		return r.decodeRow(key, value, record.row) && len(records) < limit && r.hasSpaceAfterRow(key, value)
	})
	ownerFacts := r.collectOwnerFacts(name, account.GetUid(), account)
	for _, record := range records {
		r.appendToken(ownerFacts, record)
	}
	return nil
}

func (r *recordReader) appendToken(ownerFacts validity.TokenFacts, record *tokenRecord) *tessalyv1.Token {
	message := &tessalyv1.Token{
		TokenId: record.id.String(), Account: record.account, AccountUid: record.uid,
		Scopes: record.row.GetScopes(), Audiences: record.row.GetAudiences(), Revision: record.row.GetRevision(),
		CreateTime: convertTime(record.row.GetCreateTime()), ExpireTime: timestamppb.New(record.id.Expiry().Time()),
		RevocationsPerMinute: record.row.GetRevocationsPerMinute(),
		WriteBytesPerMinute:  record.row.GetWriteBytesPerMinute(), Imported: record.row.GetImported(),
		ClientSecret: record.row.GetClientSecret(), ParentTokenId: record.row.FormatParentID(),
	}
	if rule := new(tessalyv1.FederationRule); record.row.IsFederationRule() && r.decodeRow(record.id[:], record.row.GetFederationRule(), rule) {
		message.FederationRuleName = rule.GetName()
	}
	r.response.Tokens = append(r.response.Tokens, message)
	if r.request.GetStale() {
		return message
	}
	facts := r.collectTokenFacts(ownerFacts, record)
	if facts.IsRevoked() {
		message.RevocationSequence = max(facts.RevokedThrough, facts.Account.RevokedThrough)
		for _, id := range append(record.row.ListAncestors(), record.id) {
			var byID logentry.RevocationRow
			r.getRow(logentry.IDKey(logentry.KindTokenRevocation, id), &byID)
			message.RevocationSequence = max(message.GetRevocationSequence(), byID.GetSequence())
		}
	}
	message.State = ComputeRecordState(facts, r.request.GetNow())
	return message
}

// ComputeRecordState returns the state of an existing token or rule at time now, in Unix nanoseconds.
func ComputeRecordState(facts *validity.TokenFacts, now int64) tessalyv1.RecordState {
	if result, _ := validity.DecideRecord(facts, now); result == tessalyv1.CheckResult_CHECK_RESULT_VALID {
		return tessalyv1.RecordState_RECORD_STATE_ACTIVE
	}
	// During a quarantine, the state still shows an operator which revocations have survived.
	return cmp.Or(stateByInvalidReason[validity.FindInvalidReason(facts, now)], tessalyv1.RecordState_RECORD_STATE_QUARANTINED)
}
