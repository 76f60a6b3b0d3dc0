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
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	// A page of revocations ends at either limit. With one more record it stays below the 4 MiB that a client accepts.
	maxRevocationPageBytes = 2 << 20
	maxRevocationPageRows  = 100_000

	// The first byte of a page token is its phase, and the rest a history.RowHistory.Position.
	phaseNames     = 1
	phaseIDs       = 2
	phaseWildcards = 3
)

// The values of vaultv1.RevokedRecord.SkipReason.
const (
	skipDeleted           = "deleted"
	skipExpired           = "expired"
	skipNeverIssued       = "never_issued"
	skipCreatedInInterval = "created_in_interval"
	skipRevokedByOthers   = "revoked_by_others"
)

var errPageFull = errors.New("the page is full")

func (a *auditService) ListRevocations(ctx context.Context, request *vaultv1.ListRevocationsRequest) (*vaultv1.RevocationPage, error) {
	_, shardCount := a.server.archive.GetIdentity()
	switch {
	case shardCount == 0:
		return nil, status.Error(codes.Unavailable, "the node has archived nothing yet")
	case request.GetShard() >= shardCount:
		return nil, status.Errorf(codes.InvalidArgument, "shard=%d, expected less than %d", request.GetShard(), shardCount)
	case request.GetPrincipal() == "" || !request.GetStartTime().IsValid() || !request.GetEndTime().IsValid():
		return nil, status.Error(codes.InvalidArgument, "principal, start_time and end_time are required")
	}
	// Vault copies and stores are the principals of the revocations that they send after a recovery.
	kind, name, _ := strings.Cut(request.GetPrincipal(), ":")
	isRecoverySource := (kind == "vault" || kind == "store") && name != ""
	if err := registry.ValidatePrincipalName(request.GetPrincipal()); err != nil && !isRecoverySource {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return callShardOwner(ctx, a.server, request.GetShard(), func(shard *history.Shard) (*vaultv1.RevocationPage, error) {
		page, err := listRevocations(ctx, shard, request)
		if err != nil {
			return nil, fmt.Errorf("list revocations: shard=%d: %w", request.GetShard(), err)
		}
		page.ShardCount = shardCount
		return page, nil
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.RevocationPage, error) {
		return vaultv1.NewAuditServiceClient(connection).ListRevocations(ctx, request)
	})
}

// revocationLister builds one page. It lists first the records that the principal's revocations of names and prefixes
// cover, in name order, then the other tokens that it revoked by ID, and then those that it revoked only by SHA-256.
type revocationLister struct {
	shard   *history.Shard
	request *vaultv1.ListRevocationsRequest
	// archivedSequence is the head from before any row was read.
	archivedSequence uint64
	// byKey has every version of every revocation of a name or prefix.
	byKey map[string][]revocationVersion
	// ranges holds the names that the listed ones among them cover.
	ranges []registry.NameRange
	// replayedAccounts is the result of replayAccounts for replayedName.
	replayedName     string
	replayedAccounts []*trustedAccount

	page                *vaultv1.RevocationPage
	byteCount, rowCount int
}

type revocationVersion struct {
	*history.Version
	// coveredSequence is the highest created sequence that it covers.
	coveredSequence uint64
}

func listRevocations(ctx context.Context, shard *history.Shard, request *vaultv1.ListRevocationsRequest) (*vaultv1.RevocationPage, error) {
	l := &revocationLister{shard: shard, request: request, archivedSequence: shard.GetHead().GetSequence(), byKey: map[string][]revocationVersion{}}
	l.page = &vaultv1.RevocationPage{ArchivedThrough: convertTime(shard.GetHead().GetCommitTime()), HasGap: l.hasGap()}
	phase, after := byte(phaseNames), request.GetPageToken()
	if len(after) > 0 {
		phase, after = after[0], after[1:]
	}
	err := l.loadNameRevocations(ctx)
	if err == nil && phase == phaseNames {
		err, after = l.listByName(ctx, after), nil
	}
	if err == nil && phase != phaseWildcards {
		err, after = l.listByID(ctx, after), nil
	}
	if err == nil {
		err = l.listByWildcard(ctx, after)
	}
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return l.page, err
}

func (l *revocationLister) hasGap() bool {
	start, end := l.request.GetStartTime().AsTime(), l.request.GetEndTime().AsTime()
	floor := l.shard.GetState().GetExtents()[0].GetAfter()
	// Entries without a base do not tell a record's creation from its update.
	gaps := l.shard.ListGaps()
	for _, extent := range l.shard.ListUnbasedExtents() {
		gaps = append(gaps, history.Gap{After: extent.GetAfter(), Last: extent.GetLast()})
	}
	return floor.GetSequence() > 0 && convertTime(floor.GetCommitTime()).AsTime().After(start) ||
		slices.ContainsFunc(gaps, func(gap history.Gap) bool {
			return !convertTime(gap.Last.GetCommitTime()).AsTime().Before(start) && convertTime(gap.After.GetCommitTime()).AsTime().Before(end)
		})
}

// isSuspect reports whether the principal wrote the version in the interval.
func (l *revocationLister) isSuspect(version *history.Version) bool {
	commitTime := convertTime(version.CommitTime).AsTime()
	return version.Principal == l.request.GetPrincipal() &&
		!commitTime.Before(l.request.GetStartTime().AsTime()) && !commitTime.After(l.request.GetEndTime().AsTime())
}

func (l *revocationLister) loadNameRevocations(ctx context.Context) error {
	for _, kind := range []logentry.Kind{logentry.KindPrefixRevocation, logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation} {
		for row, err := range l.shard.ScanKindHistories(ctx, kind, nil) {
			if err != nil {
				return err
			}
			key := string(row.Versions[0].Key)
			for _, version := range row.Versions {
				var value logentry.RevocationRow
				if err := value.UnmarshalVT(version.Value); err != nil {
					return fmt.Errorf("decode revocation: key=%x: %w", key, err)
				}
				l.byKey[key] = append(l.byKey[key], revocationVersion{version, value.GetSequence()})
			}
			if !slices.ContainsFunc(row.Versions, l.isSuspect) {
				continue
			}
			names := registry.PrefixRange(key[1:])
			if kind != logentry.KindPrefixRevocation {
				names.End = names.Start + "\x00"
			}
			l.ranges = append(l.ranges, names)
		}
	}
	slices.SortFunc(l.ranges, func(a, b registry.NameRange) int { return cmp.Compare(a.Start, b.Start) })
	return nil
}

// finishRow ends the page after a row, if it is full.
func (l *revocationLister) finishRow(phase byte, position []byte) error {
	if l.rowCount++; l.rowCount < maxRevocationPageRows && l.byteCount < maxRevocationPageBytes {
		return nil
	}
	l.page.NextPageToken = append([]byte{phase}, position...)
	return errPageFull
}

// listByName continues each range after the last row of the one before, so that overlapping ranges list no record twice.
func (l *revocationLister) listByName(ctx context.Context, after []byte) error {
	for _, names := range l.ranges {
		for row, err := range l.shard.ScanRecordHistories(ctx, history.NameRange{Start: []byte(names.Start), End: []byte(names.End)}, after) {
			if err == nil && logentry.KindOf(row.Versions[0].Key) == logentry.KindAccount {
				err = l.addAccount(ctx, row.Versions)
			} else if err == nil {
				err = l.addToken(ctx, row.Versions, phaseNames)
			}
			if after = row.Position; err == nil {
				err = l.finishRow(phaseNames, after)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *revocationLister) listByID(ctx context.Context, after []byte) error {
	for row, err := range l.shard.ScanKindHistories(ctx, logentry.KindTokenRevocation, after) {
		if index := slices.IndexFunc(row.Versions, l.isSuspect); err == nil && index >= 0 {
			err = l.addRevokedID(ctx, row.Versions[index])
		}
		if err == nil {
			err = l.finishRow(phaseIDs, row.Position)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *revocationLister) addRevokedID(ctx context.Context, revocation *history.Version) error {
	key, err := logentry.ParseKey(revocation.Key)
	if err != nil || key.TokenID.IsWildcardID() {
		return err
	}
	marker, err := l.shard.FindMarker(ctx, key.TokenID)
	if err != nil {
		return err
	}
	record := &vaultv1.RevokedRecord{Account: marker.GetAccount(), AccountUid: marker.GetAccountUid(), TokenId: key.TokenID.String(), SkipReason: skipNeverIssued}
	if marker.GetAccount() != "" {
		versions, err := l.readHistory(ctx, logentry.TokenKey(logentry.KindToken, marker.GetAccount(), marker.GetAccountUid(), key.TokenID))
		if err != nil {
			return err
		} else if findValue(versions) != nil {
			return l.addToken(ctx, versions, phaseIDs)
		}
		record.SkipReason = skipDeleted
	}
	return l.addRecord(ctx, record, revocation, nil, nil)
}

func (l *revocationLister) readHistory(ctx context.Context, key []byte) (versions []*history.Version, err error) {
	for version, err := range l.shard.ScanKeyHistory(ctx, key) {
		if err != nil {
			return nil, err
		}
		versions = append(versions, version)
	}
	return versions, nil
}

// findValue returns the newest version that is not a deletion, or nil.
func findValue(versions []*history.Version) *history.Version {
	if index := slices.IndexFunc(versions, func(version *history.Version) bool { return !version.Deleted }); index >= 0 {
		return versions[index]
	}
	return nil
}

// listCovering returns the revocations of a name, and of its prefixes, that cover a token.
func (l *revocationLister) listCovering(name string, createdSequence uint64) (covering []*history.Version) {
	for _, key := range listAccountKeys(name) {
		for _, revocation := range l.byKey[string(key)] {
			if createdSequence <= revocation.coveredSequence {
				covering = append(covering, revocation.Version)
			}
		}
	}
	return covering
}

// selectRevocation returns the first of the listed revocations, or nil, and whether there is any other.
func (l *revocationLister) selectRevocation(revocations []*history.Version) (first *history.Version, hasOther bool) {
	for _, revocation := range revocations {
		switch {
		case revocation.Deleted:
		case !l.isSuspect(revocation):
			hasOther = true
		case first == nil || revocation.Sequence < first.Sequence:
			first = revocation
		}
	}
	return first, hasOther
}

// addAccount lists the account that the name had at its last listed revocation, if any.
func (l *revocationLister) addAccount(ctx context.Context, versions []*history.Version) error {
	name := string(versions[0].Name)
	revocations := l.byKey[string(logentry.NameKey(logentry.KindAccountRevocation, name))]
	index := slices.IndexFunc(revocations, func(revocation revocationVersion) bool { return l.isSuspect(revocation.Version) })
	if index < 0 {
		return nil
	}
	revocation := revocations[index].Version
	account, err := l.findRevokedAccount(ctx, versions, revocation)
	if account == nil {
		return err
	}
	row, record := account.row, &vaultv1.RevokedRecord{Account: name, SkipReason: account.skipReason}
	if account.isStored {
		record.Revision = account.lastRow.GetRevision()
	}
	if slices.ContainsFunc(revocations, func(other revocationVersion) bool {
		return !l.isSuspect(other.Version) && row.GetCreatedSequence() <= other.coveredSequence
	}) {
		record.SkipReason = skipRevokedByOthers
	}
	record.AccountUid, record.Scopes, record.Disabled, record.CreateTime = row.GetUid(), row.GetScopes(), row.GetDisabled(), convertTime(row.GetCreateTime())
	return l.addRecord(ctx, record, revocation, &account.trustedRecord, logentry.OwnerKey(logentry.KindAccountDocument, name, row.GetUid()))
}

// replayAccounts does not count it as a deletion that a reissue, which may be incomplete, has replaced a revoked account.
func (l *revocationLister) replayAccounts(ctx context.Context, versions []*history.Version) ([]*trustedAccount, error) {
	accounts, err := replayAccounts(versions, l.isSuspect)
	for _, account := range accounts {
		if account.successor == nil || account.isStored {
			continue
		}
		revocations := l.byKey[string(logentry.NameKey(logentry.KindAccountRevocation, string(versions[0].Name)))]
		if !slices.ContainsFunc(revocations, func(revocation revocationVersion) bool {
			return l.isSuspect(revocation.Version) && account.sequences[0] <= revocation.Sequence && revocation.Sequence < account.successor.sequences[0]
		}) {
			continue
		}
		if isReissue, err := l.isReissue(ctx, account.successor.sequences[0]); err != nil {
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

// findRevokedAccount returns the result of selectRevokedAccount, with its trusted fields.
func (l *revocationLister) findRevokedAccount(ctx context.Context, versions []*history.Version, revocation *history.Version) (*trustedAccount, error) {
	accounts, err := l.replayAccounts(ctx, versions)
	account := selectRevokedAccount(accounts, revocation)
	if account == nil {
		return nil, err
	}
	documents, err := l.readHistory(ctx, logentry.OwnerKey(logentry.KindAccountDocument, string(versions[0].Name), account.row.GetUid()))
	if err != nil {
		return nil, err
	}
	account.applyUpdates(documents)
	return account, nil
}

// addToken lists a token in the first phase of which a listed revocation covers it.
func (l *revocationLister) addToken(ctx context.Context, versions []*history.Version, phase byte) error {
	// Only the document differs between the versions of a token.
	newest := findValue(versions)
	if newest == nil {
		return nil
	}
	var row logentry.TokenRow
	key, err := logentry.ParseKey(newest.Key)
	if err = cmp.Or(err, row.UnmarshalVT(newest.Value)); err != nil {
		return fmt.Errorf("decode token: key=%x: %w", newest.Key, err)
	}
	name := string(key.Name)
	covering := l.listCovering(name, row.GetCreatedSequence())
	if slices.ContainsFunc(covering, l.isSuspect) != (phase == phaseNames) {
		return nil
	}
	byID, err := l.readHistory(ctx, logentry.IDKey(logentry.KindTokenRevocation, key.TokenID))
	if err != nil || phase == phaseWildcards && slices.ContainsFunc(byID, l.isSuspect) {
		return err
	}
	byWildcard, err := l.listCoveringWildcards(ctx, key, &row)
	if err != nil {
		return err
	}
	revocation, hasOther := l.selectRevocation(slices.Concat(covering, byID, byWildcard))
	if revocation == nil {
		return nil
	}
	record := &vaultv1.RevokedRecord{
		Account: name, AccountUid: key.UID, TokenId: key.TokenID.String(), Scopes: row.GetScopes(), Audiences: row.GetAudiences(),
		CreateTime: convertTime(row.GetCreateTime()), RevocationsPerMinute: row.GetRevocationsPerMinute(), WriteBytesPerMinute: row.GetWriteBytesPerMinute(),
	}
	var trusted trustedRecord
	for _, version := range slices.Backward(versions) {
		trusted.applyVersion(version, !version.Deleted, l.isSuspect(version))
	}
	if trusted.isStored {
		record.Revision = row.GetRevision()
	}
	accountSkipReason, err := l.findAccountSkipReason(ctx, key)
	switch {
	case err != nil:
		return err
	case !key.TokenID.Expiry().Time().After(convertTime(revocation.CommitTime).AsTime()):
		record.SkipReason = skipExpired
	case hasOther:
		record.SkipReason = skipRevokedByOthers
	default:
		record.SkipReason = cmp.Or(trusted.skipReason, accountSkipReason)
	}
	return l.addRecord(ctx, record, revocation, &trusted, logentry.TokenKey(logentry.KindTokenDocument, name, key.UID, key.TokenID))
}

// findAccountSkipReason returns the skipReason of a token's account. Consecutive tokens of one name share a replay.
func (l *revocationLister) findAccountSkipReason(ctx context.Context, tokenKey logentry.Key) (string, error) {
	if name := string(tokenKey.Name); name != l.replayedName {
		versions, err := l.readHistory(ctx, logentry.NameKey(logentry.KindAccount, name))
		if err == nil {
			l.replayedName = name
			l.replayedAccounts, err = l.replayAccounts(ctx, versions)
		}
		if err != nil {
			return "", err
		}
	}
	for _, account := range l.replayedAccounts {
		if account.row.GetUid() == tokenKey.UID {
			return account.skipReason, nil
		}
	}
	return skipDeleted, nil
}

// addRecord completes a record with the document of trusted, unless that is nil.
func (l *revocationLister) addRecord(ctx context.Context, record *vaultv1.RevokedRecord, revocation *history.Version, trusted *trustedRecord, documentKey []byte) error {
	record.RevokeTime, record.Operation = convertTime(revocation.CommitTime), formatOperation(revocation.Operation)
	record.ArchivedSequence = l.archivedSequence
	if trusted != nil {
		documents, err := l.readHistory(ctx, documentKey)
		if document := trusted.findDocument(documents); document != nil && !document.Deleted {
			if err = l.shard.LoadValues(ctx, []*history.Version{document}); err == nil {
				record.Document, err = registry.DecompressDocument(document.Value)
			}
		}
		if err != nil {
			return fmt.Errorf("read document: account=%q token_id=%s: %w", record.GetAccount(), record.GetTokenId(), err)
		}
	}
	l.page.Records, l.byteCount = append(l.page.Records, record), l.byteCount+record.SizeVT()
	return nil
}
