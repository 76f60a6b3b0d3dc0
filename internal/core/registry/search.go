package registry

import (
	"bytes"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/nodepb"
)

// searchChunkRows is the number of token rows that a search reads before it looks up their accounts.
const searchChunkRows = 256

// tokenSearch is the state of a nodepb.SearchTokensQuery.
type tokenSearch struct {
	*recordReader
	query *nodepb.SearchTokensQuery
	// accountName has the row account, which is nil if the name has none.
	accountName string
	account     *logentry.AccountRow
	// ownerFacts is nil until one of the account's tokens has matched.
	ownerFacts *validity.TokenFacts
}

func (r *recordReader) searchTokens(query *nodepb.SearchTokensQuery) error {
	if err := r.access.RequireAny(PermissionRead); err != nil {
		return err
	}
	if name := query.GetAccount(); name != "" {
		if _, err := r.findAccount(name); err != nil {
			return err
		}
	}
	search := &tokenSearch{recordReader: r, query: query}
	for _, part := range r.access.restrictRange(PermissionRead, NameRange{Start: string(query.GetStart()), End: string(query.GetEnd())}) {
		start, end := part.KeyBounds(logentry.KindToken)
		if bytes.Compare(query.GetAfterKey(), start) >= 0 {
			start = append(bytes.Clone(query.GetAfterKey()), 0)
		}
		for start != nil && bytes.Compare(start, end) < 0 && r.err == nil && len(r.response.GetResumeKey()) == 0 {
			start = search.searchChunk(start, end)
		}
	}
	return nil
}

// searchChunk returns the key at which the search continues, or nil.
func (s *tokenSearch) searchChunk(start, end []byte) []byte {
	var rows []logentry.Row
	s.scanRows(start, end, func(key, value []byte) bool {
		rows = append(rows, logentry.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return len(rows) < searchChunkRows
	})
	for index := range rows {
		s.response.ScannedRowCount++
		hasSpace := !s.appendIfMatching(rows[index].GetKey(), rows[index].GetValue()) || s.hasSpaceAfterRow(rows[index].GetKey(), rows[index].GetValue())
		if !hasSpace || len(s.response.GetTokens()) >= int(min(s.query.GetLimit(), maxQueryLimit)) || s.response.GetScannedRowCount() >= s.query.GetMaxScannedRows() {
			s.response.ResumeKey = rows[index].GetKey()
			return nil
		}
	}
	if len(rows) < searchChunkRows {
		return nil
	}
	return append(rows[len(rows)-1].GetKey(), 0)
}

func (s *tokenSearch) appendIfMatching(encodedKey, value []byte) bool {
	key := s.parseKey(encodedKey)
	expireTime := key.TokenID.Expiry().Time().UnixNano()
	if latest := s.query.GetLatestExpireTime(); latest != 0 && (expireTime > latest || expireTime <= s.request.GetNow()) {
		return false
	}
	row := new(logentry.TokenRow)
	if latest := s.query.GetLatestCreateTime(); !s.decodeRow(encodedKey, value, row) || latest != 0 && row.GetCreateTime() > latest {
		return false
	}
	if s.accountName != string(key.Name) {
		s.accountName = string(key.Name)
		s.account, s.ownerFacts = s.getAccountRow(s.accountName), nil
	}
	effectiveScopes := validity.ComputeEffectiveScopes(s.account.GetScopes(), row.GetScopes())
	if s.account.GetUid() != key.UID || slices.ContainsFunc(s.query.GetScopes(), func(scope string) bool { return !slices.Contains(effectiveScopes, scope) }) {
		return false
	}
	if s.ownerFacts == nil {
		s.ownerFacts = new(s.collectOwnerFacts(s.accountName, key.UID, s.account))
	}
	s.appendToken(*s.ownerFacts, &tokenRecord{id: key.TokenID, account: s.accountName, uid: key.UID, row: row})
	return true
}
