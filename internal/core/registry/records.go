package registry

import (
	"bytes"

	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

// tokenRecord is a token's row with the parts of its key.
type tokenRecord struct {
	id      token.ID
	account string
	uid     uint64
	row     *logentry.TokenRow
	// unauthorizedRevocationSequence is for the marker of a new token.
	unauthorizedRevocationSequence uint64
}

func (r *tokenRecord) buildKey(kind logentry.Kind) []byte {
	return logentry.TokenKey(kind, r.account, r.uid, r.id)
}

// getAccountRow returns the row of the account that has the name, or nil.
func (t *transaction) getAccountRow(name string) *logentry.AccountRow {
	row := new(logentry.AccountRow)
	if !t.getRow(logentry.NameKey(logentry.KindAccount, name), aliasingAccountRow{row}) {
		return nil
	}
	return row
}

// aliasingAccountRow decodes to scopes that share the memory of the row's value, which never changes.
type aliasingAccountRow struct{ *logentry.AccountRow }

func (r aliasingAccountRow) UnmarshalVT(value []byte) error { return r.UnmarshalVTUnsafe(value) }

// getMarker returns the marker of an ID, or nil if the ID was neither issued nor revoked.
func (t *transaction) getMarker(id token.ID) *logentry.TokenMarkerRow {
	key := logentry.IDKey(logentry.KindTokenMarker, id)
	value, found := t.getValue(key)
	if !found {
		return nil
	}
	marker := new(logentry.TokenMarkerRow)
	t.decodeRow(key, value, marker)
	return marker
}

// getTokenRecord returns nil unless a token has the ID.
func (t *transaction) getTokenRecord(id token.ID) *tokenRecord {
	marker := t.getMarker(id)
	record := &tokenRecord{id: id, account: marker.GetAccount(), uid: marker.GetAccountUid(), row: new(logentry.TokenRow)}
	if record.account == "" || !t.getRow(record.buildKey(logentry.KindToken), record.row) {
		return nil
	}
	return record
}

// scanAccountTokens visits the applied tokens of one UID until visit returns false.
func (t *transaction) scanAccountTokens(name string, uid uint64, visit func(*tokenRecord) bool) {
	start := logentry.OwnerKey(logentry.KindToken, name, uid)
	t.scanRows(start, logentry.PrefixEnd(start), func(key, value []byte) bool {
		record := &tokenRecord{id: t.parseKey(key).TokenID, account: name, uid: uid, row: new(logentry.TokenRow)}
		return t.decodeRow(key, bytes.Clone(value), record.row) && visit(record)
	})
}

// findToken returns the token with an ID, if the permission covers its account.
func (t *transaction) findToken(access *Access, permission Permission, idText string) (*tokenRecord, error) {
	id, err := ParseTokenID("token_id", idText)
	if err != nil {
		return nil, err
	}
	if err := access.RequireAny(permission); err != nil {
		return nil, err
	}
	if marker := t.getMarker(id); marker.GetAccount() != "" {
		if err := access.requireForToken(permission, marker.GetAccount()); err != nil {
			return nil, err
		}
		record := &tokenRecord{id: id, account: marker.GetAccount(), uid: marker.GetAccountUid(), row: new(logentry.TokenRow)}
		if t.getRow(record.buildKey(logentry.KindToken), record.row) {
			return record, nil
		}
	}
	return nil, apierror.New(reasonNotFound, "token_id=%s does not exist", idText)
}

func newAccountNotFoundError(name string) error {
	return apierror.New(reasonNotFound, "account=%q does not exist", name)
}

func (t *transaction) getWatermark() token.Expiry {
	var row logentry.WatermarkRow
	t.getRow(logentry.SingletonKey(logentry.KindWatermark), &row)
	return token.Expiry(row.GetExpiry())
}

// getRevokedThrough returns the sequence of the revocation of a name or prefix, or zero.
func (t *transaction) getRevokedThrough(kind logentry.Kind, name string) uint64 {
	return t.getNameRevocation(kind, name).GetSequence()
}

// getNameRevocation returns the revocation of a name or prefix, or nil.
func (t *transaction) getNameRevocation(kind logentry.Kind, name string) *logentry.RevocationRow {
	key := logentry.NameKey(kind, name)
	value, found := t.getValue(key)
	if !found {
		return nil
	}
	row := new(logentry.RevocationRow)
	t.decodeRow(key, value, row)
	return row
}

func (t *transaction) getPrefixLengths() []uint32 {
	var row logentry.PrefixLengthsRow
	t.getRow(logentry.SingletonKey(logentry.KindPrefixLengths), &row)
	return row.GetLengths()
}

func (t *transaction) isIDRevoked(id token.ID) bool {
	_, found := t.getValue(logentry.IDKey(logentry.KindTokenRevocation, id))
	return found
}

// collectAccountFacts returns the facts of one UID. row is the name's account row, or nil.
func (t *transaction) collectAccountFacts(name string, uid uint64, row *logentry.AccountRow) validity.AccountFacts {
	facts := validity.AccountFacts{RevokedThrough: t.getRevokedThrough(logentry.KindAccountRevocation, name)}
	if row != nil && row.GetUid() == uid {
		facts.Exists, facts.Disabled, facts.CreatedSequence = true, row.GetDisabled(), row.GetCreatedSequence()
	}
	return facts
}

// collectOwnerFacts returns the facts that all tokens of one UID share.
func (t *transaction) collectOwnerFacts(name string, uid uint64, row *logentry.AccountRow) validity.TokenFacts {
	facts := validity.TokenFacts{
		Watermark:          t.getWatermark(),
		QuarantinedThrough: GetQuarantinedThrough(t.getRecovery()),
		Account:            t.collectAccountFacts(name, uid, row),
	}
	facts.SetRevokedThrough(t.getRevokedThrough(logentry.KindAccountTokensRevocation, name), len(name), t.getPrefixLengths(), func(length uint32) uint64 {
		return t.getRevokedThrough(logentry.KindPrefixRevocation, name[:length])
	})
	return facts
}

// collectTokenFacts completes the result of collectOwnerFacts for one existing token.
func (t *transaction) collectTokenFacts(facts validity.TokenFacts, record *tokenRecord) *validity.TokenFacts {
	facts.Expiry, facts.Exists, facts.CreatedSequence = record.id.Expiry(), true, record.row.GetValiditySequence()
	facts.Revoked, facts.Kind = t.isIDRevoked(record.id), GetTokenKind(record.row)
	for _, id := range record.row.ListAncestors() {
		_, exists := t.getValue(logentry.TokenKey(logentry.KindToken, record.account, record.uid, id))
		facts.AddAncestor(exists, t.isIDRevoked(id))
	}
	return &facts
}
