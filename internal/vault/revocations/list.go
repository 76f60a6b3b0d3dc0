// Package revocations lists the accounts and tokens that one principal has revoked in an interval, each as the other
// principals last wrote it. 'tessaly token reissue' reads that list.
package revocations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/workers"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/vault/history"
)

// The values of vaultv1.RevokedRecord.SkipReason.
const (
	skipDeleted           = "deleted"
	skipExpired           = "expired"
	skipFederationRule    = "federation_rule"
	skipNeverIssued       = "never_issued"
	skipCreatedInInterval = "created_in_interval"
	skipRevokedByOthers   = "revoked_by_others"
	skipUnknownWriter     = "unknown_writer"
	skipLostWrite         = "lost_write"
)

// IsRecoverySource reports whether principal is a vault copy or a store, which write the revocations that they send after a recovery.
func IsRecoverySource(principal string) bool {
	kind, name, _ := strings.Cut(principal, ":")
	return (kind == "vault" || kind == "store") && name != ""
}

// mayBeDuplicate reports whether a version of a revocation is from an image, a recovery source or a restore job, which repeat earlier ones.
func mayBeDuplicate(version *history.Version) bool {
	return version.FromImage || IsRecoverySource(version.Principal) || version.Operation == logentry.OperationType_OPERATION_TYPE_RESTORE
}

// revocationLister builds one page. It lists first the records that the principal's revocations of prefixes and names
// cover, then the other tokens that it revoked by ID, and then those that it revoked only by SHA-256.
type revocationLister struct {
	shard *history.Shard
	// rows omits the versions from before the interval that an image summarizes. All of those are trusted.
	rows *history.Reader
	// writes has those of the interval.
	writes  history.WriteInterval
	request *vaultv1.ListRevocationsRequest
	// suspects is the set of the principal and its descendants.
	suspects map[string]bool
	// archivedSequence is the head from before any row was read.
	archivedSequence uint64
	// getPrefixKeyLengths returns the lengths of the keys of the revoked prefixes.
	getPrefixKeyLengths func() ([]int, error)
	// mayHaveWildcards returns the result of hasRevocationByDigest.
	mayHaveWildcards func() (bool, error)
	// names maps an account name to a function that returns its *nameHistory, and prefixes maps a prefix to one that returns
	// the result of readRevocations.
	names, prefixes sync.Map
	pages           *pageBuilder
}

// nameHistory is what the records of one account name share.
type nameHistory struct {
	// These are the results of readRevocations for the account, for all of its tokens, and for the prefixes of its name.
	revocations, tokenRevocations, prefixRevocations []revocationVersion
	accounts                                         []*trustedAccount
}

type revocationVersion struct {
	*history.Version
	// coveredSequence is the highest created sequence that it covers.
	coveredSequence uint64
}

// ListPage returns the page of one shard that follows the request's page_token.
func ListPage(ctx context.Context, shard *history.Shard, request *vaultv1.ListRevocationsRequest) (*vaultv1.RevocationPage, error) {
	l := &revocationLister{shard: shard, request: request, archivedSequence: shard.GetHead().GetSequence()}
	page := &vaultv1.RevocationPage{HasGap: l.hasGap()}
	if commitTime := shard.GetHead().GetCommitTime(); commitTime != 0 {
		page.ArchivedThrough = timestamppb.New(time.Unix(0, commitTime))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l.rows, l.pages = shard.SelectHistorySince(convertTime(request.GetStartTime())), &pageBuilder{page: page, workers: workers.NewPool(ctx.Done())}
	l.getPrefixKeyLengths = sync.OnceValues(func() ([]int, error) { return l.rows.ListKeyLengths(ctx, logentry.KindPrefixRevocation) })
	l.mayHaveWildcards = sync.OnceValues(func() (bool, error) { return l.hasRevocationByDigest(ctx) })
	l.suspects = map[string]bool{request.GetPrincipal(): true}
	for _, principal := range request.GetDescendantPrincipals() {
		l.suspects[principal] = true
	}
	start, err := decodePageToken(request.GetPageToken())
	if err == nil {
		l.writes, err = shard.SelectWrites(ctx, convertTime(request.GetStartTime()), convertTime(request.GetEndTime()))
	}
	if err == nil && start.phase == phaseNames {
		err, start = l.listByName(ctx, start), pagePosition{phase: phaseIDs}
	}
	if err == nil && start.phase != phaseWildcards {
		start.phase, err = l.listByID(ctx, start)
		start.row = nil
	}
	if err == nil && start.phase != phaseIDs {
		err = l.listByWildcard(ctx, start.row)
	}
	if err == nil {
		err = l.pages.readPendingRows(ctx)
	}
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return page, err
}

func (l *revocationLister) hasGap() bool {
	start, end := l.request.GetStartTime().AsTime(), l.request.GetEndTime().AsTime()
	boundary := l.shard.GetState().GetExtents()[0].GetAfter()
	// Entries without a base do not tell a record's creation from its update.
	gaps := l.shard.ListGaps()
	for _, extent := range l.shard.ListUnbasedExtents() {
		gaps = append(gaps, history.Gap{After: extent.GetAfter(), Last: extent.GetLast()})
	}
	return boundary.GetSequence() > 0 && time.Unix(0, boundary.GetCommitTime()).After(start) ||
		slices.ContainsFunc(gaps, func(gap history.Gap) bool {
			return !time.Unix(0, gap.Last.GetCommitTime()).Before(start) && time.Unix(0, gap.After.GetCommitTime()).Before(end)
		})
}

// isSuspect reports whether the principal, or a descendant, wrote the version in the interval.
func (l *revocationLister) isSuspect(version *history.Version) bool {
	commitTime := time.Unix(0, version.CommitTime)
	return l.suspects[version.Principal] &&
		!commitTime.Before(l.request.GetStartTime().AsTime()) && !commitTime.After(l.request.GetEndTime().AsTime())
}

// convertTime returns the nearest possible commit time. Sub saturates, whereas UnixNano overflows.
func convertTime(instant *timestamppb.Timestamp) int64 {
	return max(int64(instant.AsTime().Sub(time.Unix(0, 0))), 0)
}

// findListedVersion returns the newest version for which isSuspect holds, or nil.
func (l *revocationLister) findListedVersion(row history.RowHistory) (listed *history.Version, err error) {
	for version, err := range row.Versions {
		if err != nil || l.isSuspect(version) {
			return version, err
		}
	}
	return listed, nil
}

// getNameHistory reads each name once for a page.
func (l *revocationLister) getNameHistory(ctx context.Context, name string) (*nameHistory, error) {
	read, _ := l.names.LoadOrStore(name, sync.OnceValues(func() (result *nameHistory, err error) {
		result = new(nameHistory)
		result.revocations, err = l.readRevocations(l.rows.ScanKeyHistory(ctx, logentry.NameKey(logentry.KindAccountRevocation, name)))
		if err == nil {
			result.tokenRevocations, err = l.readRevocations(l.rows.ScanKeyHistory(ctx, logentry.NameKey(logentry.KindAccountTokensRevocation, name)))
		}
		if err == nil {
			result.prefixRevocations, err = l.readPrefixRevocations(ctx, name)
		}
		if err == nil {
			result.accounts, err = l.replayAccounts(ctx, name, result.revocations)
		}
		return result, err
	}))
	return read.(func() (*nameHistory, error))()
}

// readRevocations returns the listed versions in their order, and then the one of the others that covers most, and those
// for which mayBeDuplicate holds unless they duplicate a listed one.
func (l *revocationLister) readRevocations(versions iter.Seq2[*history.Version, error]) (revocations []revocationVersion, err error) {
	var other, reapplied []revocationVersion
	for version, err := range versions {
		if err != nil {
			return nil, err
		}
		var value logentry.RevocationRow
		if err := value.UnmarshalVT(version.Value); err != nil {
			return nil, fmt.Errorf("decode revocation: key=%x: %w", version.Key, err)
		}
		if revocation := (revocationVersion{version, value.GetSequence()}); l.isSuspect(version) {
			revocations = append(revocations, revocation)
		} else if mayBeDuplicate(version) {
			reapplied = append(reapplied, revocation)
		} else if len(other) == 0 || revocation.coveredSequence > other[0].coveredSequence {
			other = append(other[:0], revocation)
		}
	}
	reapplied = slices.DeleteFunc(reapplied, func(candidate revocationVersion) bool {
		return slices.ContainsFunc(revocations, func(original revocationVersion) bool { return l.isDuplicate(candidate.Version, original.Version) })
	})
	return slices.Concat(revocations, other, reapplied), nil
}

// isDuplicate reports whether original is listed, and candidate, for which mayBeDuplicate holds, is an unlisted copy of it. A row
// with another sequence or commit time may stand for another principal's revocation that this copy lacks.
func (l *revocationLister) isDuplicate(candidate, original *history.Version) bool {
	if l.isSuspect(candidate) || !l.isSuspect(original) || original.Deleted {
		return false
	}
	var candidateRow, originalRow logentry.RevocationRow
	return candidateRow.UnmarshalVT(candidate.Value) == nil && originalRow.UnmarshalVT(original.Value) == nil &&
		candidateRow.GetSequence() == originalRow.GetSequence() && candidateRow.GetCommitTime() == originalRow.GetCommitTime()
}

// listByID returns the phase in which it has ended.
func (l *revocationLister) listByID(ctx context.Context, start pagePosition) (phase byte, _ error) {
	phase = start.phase
	for row, err := range l.writes.ScanKind(ctx, logentry.KindTokenRevocation, start.row) {
		var revocation *history.Version
		if err == nil {
			revocation, err = l.findListedVersion(row)
		}
		var read recordReader
		if revocation != nil {
			read = func(ctx context.Context) (*vaultv1.RevokedRecord, error) { return l.readRevokedID(ctx, revocation) }
			// readRevokedID reports a malformed key.
			if key, _ := logentry.ParseKey(row.Key); key.TokenID.IsWildcardID() {
				phase = phaseIDsBeforeWildcards
			}
		}
		if err == nil {
			err = l.pages.addRow(ctx, pagePosition{phase: phase, row: row.Position}, read)
		}
		if err != nil {
			return phase, err
		}
	}
	return phase, nil
}

func (l *revocationLister) readRevokedID(ctx context.Context, revocation *history.Version) (*vaultv1.RevokedRecord, error) {
	key, err := logentry.ParseKey(revocation.Key)
	if err != nil || key.TokenID.IsWildcardID() {
		return nil, err
	}
	marker, err := l.rows.FindMarker(ctx, key.TokenID)
	if err != nil {
		return nil, err
	}
	record := &vaultv1.RevokedRecord{Account: marker.GetAccount(), AccountUid: marker.GetAccountUid(), TokenId: key.TokenID.String(), SkipReason: skipNeverIssued}
	if marker.GetAccount() != "" {
		newest, err := l.rows.FindNewestValue(ctx, logentry.TokenKey(logentry.KindToken, marker.GetAccount(), marker.GetAccountUid(), key.TokenID))
		if err != nil {
			return nil, err
		} else if newest != nil {
			return l.readToken(ctx, newest, phaseIDs)
		}
		record.SkipReason = skipDeleted
	}
	return record, l.completeRecord(ctx, record, revocation, nil)
}

// readHistory is for the revocations of one ID, which have few versions. It omits the duplicates of listed ones.
func (l *revocationLister) readHistory(ctx context.Context, key []byte) (versions []*history.Version, err error) {
	for version, err := range l.rows.ScanKeyHistory(ctx, key) {
		if err != nil {
			return nil, err
		}
		versions = append(versions, version)
	}
	return slices.DeleteFunc(slices.Clone(versions), func(candidate *history.Version) bool {
		return mayBeDuplicate(candidate) && slices.ContainsFunc(versions, func(original *history.Version) bool { return l.isDuplicate(candidate, original) })
	}), nil
}

// ListAccountKeys returns the keys of an account's row and of every revocation that can name it.
func ListAccountKeys(name string) (keys [][]byte) {
	if name == "" {
		return nil
	}
	for _, kind := range []logentry.Kind{logentry.KindAccount, logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation} {
		keys = append(keys, logentry.NameKey(kind, name))
	}
	for length := range len(name) + 1 {
		keys = append(keys, logentry.NameKey(logentry.KindPrefixRevocation, name[:length]))
	}
	return keys
}

// listCovering returns the revocations of a name, and of its prefixes, that cover a token.
func (n *nameHistory) listCovering(createdSequence uint64) (covering []*history.Version) {
	for _, revocation := range slices.Concat(n.revocations, n.tokenRevocations, n.prefixRevocations) {
		if createdSequence <= revocation.coveredSequence {
			covering = append(covering, revocation.Version)
		}
	}
	return covering
}

// selectRevocation returns the first of the listed revocations, or nil, and the unlisted ones.
func (l *revocationLister) selectRevocation(revocations []*history.Version) (first *history.Version, others []*history.Version) {
	for _, revocation := range revocations {
		switch {
		case revocation.Deleted:
		case !l.isSuspect(revocation):
			others = append(others, revocation)
		case first == nil || revocation.Sequence < first.Sequence:
			first = revocation
		}
	}
	return first, others
}

// readAccount returns the account that the name had at its last listed revocation, if any.
func (l *revocationLister) readAccount(ctx context.Context, name string) (*vaultv1.RevokedRecord, error) {
	named, err := l.getNameHistory(ctx, name)
	revocations := named.revocations
	index := slices.IndexFunc(revocations, func(revocation revocationVersion) bool { return l.isSuspect(revocation.Version) })
	if index < 0 || err != nil {
		return nil, err
	}
	revocation := revocations[index].Version
	account := selectRevokedAccount(named.accounts, revocation)
	if account == nil {
		return nil, err
	}
	fields, err := account.replayFields(l.rows.ScanKeyHistoryForward(ctx, logentry.NameKey(logentry.KindAccount, name)),
		l.rows.ScanKeyHistoryForward(ctx, logentry.OwnerKey(logentry.KindAccountDocument, name, account.uid)), l.newOriginClassifier(ctx))
	if err != nil {
		return nil, err
	}
	row, record := fields.row, &vaultv1.RevokedRecord{Account: name, SkipReason: account.skipReason}
	if account.isStored {
		record.Revision = fields.lastRow.GetRevision()
	}
	var others []*history.Version
	for _, other := range revocations {
		if !l.isSuspect(other.Version) && row.GetCreatedSequence() <= other.coveredSequence {
			others = append(others, other.Version)
		}
	}
	labelOtherRevocations(record, others)
	if err := l.labelLostCreation(ctx, record, logentry.NameKey(logentry.KindAccount, name), account.lastSequence); err != nil {
		return nil, err
	}
	record.AccountUid, record.Scopes, record.Disabled, record.CreateTime = row.GetUid(), row.GetScopes(), row.GetDisabled(), timestamppb.New(time.Unix(0, row.GetCreateTime()))
	return record, l.completeRecord(ctx, record, revocation, fields.document)
}

// replayAccounts does not count it as a deletion that a reissue, which may be incomplete or rolled back, has replaced a revoked account.
func (l *revocationLister) replayAccounts(ctx context.Context, name string, revocations []revocationVersion) ([]*trustedAccount, error) {
	accounts, err := replayAccounts(l.rows.ScanKeyHistoryForward(ctx, logentry.NameKey(logentry.KindAccount, name)), l.newOriginClassifier(ctx))
	for _, account := range accounts {
		if account.successor == nil || account.isStored && account.skipReason != skipDeleted {
			continue
		}
		if !slices.ContainsFunc(revocations, func(revocation revocationVersion) bool {
			return l.isSuspect(revocation.Version) && account.firstSequence <= revocation.Sequence && revocation.Sequence < account.successor.firstSequence
		}) {
			continue
		}
		if isReissue, err := l.isReissue(ctx, account.successor.firstSequence); err != nil {
			return nil, err
		} else if isReissue {
			account.skipReason = account.successor.skipReason
		}
	}
	return accounts, err
}

// isReissue reports whether 'tessaly token reissue' wrote the entry at sequence. It is false for an entry in a gap.
func (l *revocationLister) isReissue(ctx context.Context, sequence uint64) (bool, error) {
	entries, err := l.shard.ReadEntries(ctx, sequence)
	if errors.Is(err, history.ErrNotCovered) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	entry, err := logentry.Decode(entries[0])
	return strings.HasSuffix(entry.GetRequestId(), requestid.ReissueSuffix), err
}

// readToken returns a token in the first phase of which a listed revocation covers it, and otherwise nil.
// Only the document differs between its versions.
func (l *revocationLister) readToken(ctx context.Context, newest *history.Version, phase byte) (*vaultv1.RevokedRecord, error) {
	var row logentry.TokenRow
	key, err := logentry.ParseKey(newest.Key)
	if err = cmp.Or(err, row.UnmarshalVT(newest.Value)); err != nil {
		return nil, fmt.Errorf("decode token: key=%x: %w", newest.Key, err)
	}
	name := string(key.Name)
	named, err := l.getNameHistory(ctx, name)
	if err != nil {
		return nil, err
	}
	covering := named.listCovering(row.GetCreatedSequence())
	if slices.ContainsFunc(covering, l.isSuspect) != (phase == phaseNames) {
		return nil, nil
	}
	byID, err := l.readHistory(ctx, logentry.IDKey(logentry.KindTokenRevocation, key.TokenID))
	if err != nil || phase == phaseWildcards && slices.ContainsFunc(byID, l.isSuspect) {
		return nil, err
	}
	byWildcard, err := l.listCoveringWildcards(ctx, key, &row)
	if err != nil {
		return nil, err
	} else if len(byWildcard) > 0 {
		byID = slices.DeleteFunc(byID, func(version *history.Version) bool { return !l.isSuspect(version) && isDerivedRevocation(version) })
	}
	revocation, others := l.selectRevocation(slices.Concat(covering, byID, byWildcard))
	if revocation == nil {
		return nil, err
	}
	record := &vaultv1.RevokedRecord{
		Account: name, AccountUid: key.UID, TokenId: key.TokenID.String(), Scopes: row.GetScopes(), Audiences: row.GetAudiences(),
		CreateTime: timestamppb.New(time.Unix(0, row.GetCreateTime())), RevocationsPerMinute: row.GetRevocationsPerMinute(), WriteBytesPerMinute: row.GetWriteBytesPerMinute(),
		ClientSecret: row.GetClientSecret(), ParentTokenId: row.FormatParentID(),
	}
	trusted, err := replayToken(l.rows.ScanKeyHistoryForward(ctx, newest.Key),
		l.rows.ScanKeyHistoryForward(ctx, logentry.TokenKey(logentry.KindTokenDocument, name, key.UID, key.TokenID)), l.newOriginClassifier(ctx))
	if err != nil {
		return nil, err
	}
	if trusted.isStored {
		record.Revision = row.GetRevision()
	}
	if record.SkipReason = trusted.skipReason; trusted.skipReason == trusted.reviewReason {
		record.SkipReason = cmp.Or(named.findSkipReason(key.UID), trusted.reviewReason)
	}
	if labelOtherRevocations(record, others); !key.TokenID.Expiry().Time().After(time.Unix(0, revocation.CommitTime)) {
		record.SkipReason = skipExpired
	} else if row.IsFederationRule() {
		record.SkipReason = skipFederationRule
	}
	if err := l.labelLostCreation(ctx, record, newest.Key, newest.Sequence); err != nil {
		return nil, err
	}
	return record, l.completeRecord(ctx, record, revocation, trusted.document)
}

// findSkipReason returns the skipReason of the account with uid.
func (n *nameHistory) findSkipReason(uid uint64) string {
	for _, account := range n.accounts {
		if account.uid == uid {
			return account.skipReason
		}
	}
	return skipDeleted
}

// completeRecord takes a document that may be nil.
func (l *revocationLister) completeRecord(ctx context.Context, record *vaultv1.RevokedRecord, revocation, document *history.Version) error {
	record.RevokeTime, record.Operation = timestamppb.New(time.Unix(0, revocation.CommitTime)), logentry.FormatOperation(revocation.Operation)
	record.ArchivedSequence = l.archivedSequence
	if document != nil && !document.Deleted {
		err := l.shard.LoadValues(ctx, []*history.Version{document})
		if err == nil {
			record.Document, err = registry.DecompressDocument(document.Value)
		}
		if err != nil {
			return fmt.Errorf("read document: account=%q token_id=%s: %w", record.GetAccount(), record.GetTokenId(), err)
		}
	}
	return nil
}
