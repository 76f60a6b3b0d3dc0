package registry

import (
	"bytes"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/nodepb"
)

// searchChunkRows is the number of token rows that a search collects before it looks up their accounts, and the reverse.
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
	// scannedRow is the buffer of mayMatch. Its strings alias a value that the scan has left.
	scannedRow logentry.TokenRow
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
		if len(query.GetScopes()) == 0 {
			search.searchNames(part)
		} else {
			search.searchAccountsWithScopes(part)
		}
	}
	return nil
}

func (s *tokenSearch) isStopped() bool { return s.err != nil || len(s.response.GetResumeKey()) > 0 }

// countRow reports whether the query allows another row.
func (s *tokenSearch) countRow() bool {
	s.response.ScannedRowCount++
	return s.response.GetScannedRowCount() < s.query.GetMaxScannedRows()
}

// searchAccountsWithScopes reads the tokens of only those accounts that have the query's scopes, because no token grants more.
func (s *tokenSearch) searchAccountsWithScopes(names NameRange) {
	if after, err := logentry.ParseKey(s.query.GetAfterKey()); err == nil {
		names.Start = max(names.Start, string(after.Name))
	}
	for hasMore := true; hasMore && !names.IsEmpty() && !s.isStopped(); {
		var runs []NameRange
		runs, names.Start, hasMore = s.scanAccountChunk(names)
		for _, run := range runs {
			s.searchNames(run)
		}
		if hasMore && !s.isStopped() && s.response.GetScannedRowCount() >= s.query.GetMaxScannedRows() {
			// This key precedes the name's tokens, none of which has the UID zero.
			s.response.ResumeKey = logentry.TokenKey(logentry.KindToken, names.Start, 0, token.ID{})
		}
	}
}

// scanAccountChunk returns the runs of consecutive accounts with the query's scopes, and the account that follows the chunk, if any.
func (s *tokenSearch) scanAccountChunk(names NameRange) (runs []NameRange, nextName string, hasMore bool) {
	rowCount, isInRun := 0, false
	var row logentry.AccountRow
	start, end := names.KeyBounds(logentry.KindAccount)
	s.scanRows(start, end, func(key, value []byte) bool {
		if hasMore = rowCount == searchChunkRows; hasMore {
			nextName = string(s.parseKey(key).Name)
			return false
		}
		rowCount, row.Scopes = rowCount+1, row.GetScopes()[:0]
		// appendIfMatching reports a malformed row.
		isMatch := row.UnmarshalVTUnsafe(value) != nil || s.hasScopes(row.GetScopes())
		if isMatch {
			name := string(s.parseKey(key).Name)
			if !isInRun {
				runs = append(runs, NameRange{Start: name})
			}
			// No name contains a byte below 2.
			runs[len(runs)-1].End = name + "\x01"
		}
		isInRun = isMatch
		return true
	})
	s.response.ScannedRowCount += uint32(rowCount)
	return runs, nextName, hasMore
}

func (s *tokenSearch) hasScopes(scopes []string) bool {
	return !slices.ContainsFunc(s.query.GetScopes(), func(scope string) bool { return !slices.Contains(scopes, scope) })
}

// searchNames reads the tokens of a range that follow the query's key.
func (s *tokenSearch) searchNames(names NameRange) {
	start, end := names.KeyBounds(logentry.KindToken)
	if bytes.Compare(s.query.GetAfterKey(), start) >= 0 {
		start = append(bytes.Clone(s.query.GetAfterKey()), 0)
	}
	for start != nil && bytes.Compare(start, end) < 0 && !s.isStopped() {
		start = s.searchChunk(start, end)
	}
}

// searchChunk returns the key at which the search continues, or nil.
func (s *tokenSearch) searchChunk(start, end []byte) []byte {
	var rows []logentry.Row
	var lastKey []byte
	mayContinue := true
	s.scanRows(start, end, func(key, value []byte) bool {
		if s.mayMatch(key, value) {
			rows = append(rows, logentry.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		}
		if mayContinue = s.countRow(); !mayContinue || len(rows) == searchChunkRows {
			lastKey = bytes.Clone(key)
		}
		return lastKey == nil
	})
	for index := range rows {
		hasSpace := !s.appendIfMatching(rows[index].GetKey(), rows[index].GetValue()) || s.hasSpaceAfterRow(rows[index].GetKey(), rows[index].GetValue())
		if !hasSpace || len(s.response.GetTokens()) >= int(min(s.query.GetLimit(), maxQueryLimit)) {
			s.response.ResumeKey = rows[index].GetKey()
			return nil
		}
	}
	if !mayContinue {
		s.response.ResumeKey = lastKey
	}
	if !mayContinue || lastKey == nil {
		return nil
	}
	return append(lastKey, 0)
}

// mayMatch applies the conditions that need no other row, and allocates nothing for most rows. It passes a malformed row.
func (s *tokenSearch) mayMatch(key, value []byte) bool {
	if latest := s.query.GetLatestExpireTime(); latest != 0 {
		if expireTime := s.parseKey(key).TokenID.Expiry().Time().UnixNano(); expireTime > latest || expireTime <= s.request.GetNow() {
			return false
		}
	}
	row := &s.scannedRow
	*row = logentry.TokenRow{Scopes: row.GetScopes()[:0], Audiences: row.GetAudiences()[:0], AncestorIds: row.GetAncestorIds()[:0]}
	if row.UnmarshalVTUnsafe(value) != nil {
		return true
	}
	latest := s.query.GetLatestCreateTime()
	return (latest == 0 || row.GetCreateTime() <= latest) && (len(row.GetScopes()) == 0 || s.hasScopes(row.GetScopes()))
}

// appendIfMatching takes a row for which mayMatch holds.
func (s *tokenSearch) appendIfMatching(encodedKey, value []byte) bool {
	key, row := s.parseKey(encodedKey), new(logentry.TokenRow)
	if !s.decodeRow(encodedKey, value, row) {
		return false
	}
	if s.accountName != string(key.Name) {
		s.accountName = string(key.Name)
		s.account, s.ownerFacts = s.getAccountRow(s.accountName), nil
	}
	effectiveScopes := validity.ComputeEffectiveScopes(s.account.GetScopes(), row.GetScopes())
	if s.account.GetUid() != key.UID || !s.hasScopes(effectiveScopes) {
		return false
	}
	if s.ownerFacts == nil {
		s.ownerFacts = new(s.collectOwnerFacts(s.accountName, key.UID, s.account))
	}
	s.appendToken(*s.ownerFacts, &tokenRecord{id: key.TokenID, account: s.accountName, uid: key.UID, row: row})
	return true
}
