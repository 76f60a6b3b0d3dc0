package revocations

import (
	"context"
	"slices"
	"sync"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/history"
)

// nameKinds are the revocations of phaseNames, in its order. The index orders those of one kind by the length of their keys.
var nameKinds = []logentry.Kind{logentry.KindPrefixRevocation, logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation}

// listByName takes the revocations of prefixes and names in the index's order, so that a page reads only those that it reaches.
func (l *revocationLister) listByName(ctx context.Context, start pagePosition) error {
	kinds, after := nameKinds, []byte(nil)
	if key := start.revocationKey; len(key) > 0 {
		kinds, after = kinds[slices.Index(kinds, logentry.KindOf(key)):], l.shard.GetPosition(key)
	}
	if len(start.row) > 0 {
		if err := l.listCoveredRecords(ctx, start.revocationKey, start.row); err != nil {
			return err
		}
	}
	for _, kind := range kinds {
		for row, err := range l.writes.ScanKind(ctx, kind, after) {
			if err == nil {
				err = l.listRevocation(ctx, row)
			}
			if err != nil {
				return err
			}
		}
		after = nil
	}
	return nil
}

// listRevocation adds the records of a listed revocation, unless an earlier one has them.
func (l *revocationLister) listRevocation(ctx context.Context, row history.RowHistory) error {
	listed, err := l.findListedVersion(row)
	if err == nil && listed != nil {
		var isRedundant bool
		if isRedundant, err = l.hasEarlierRevocation(ctx, row.Key); err == nil && !isRedundant {
			err = l.listCoveredRecords(ctx, row.Key, nil)
		}
	}
	if err != nil {
		return err
	}
	return l.pages.addRow(ctx, pagePosition{phase: phaseNames, revocationKey: row.Key}, nil)
}

// hasEarlierRevocation reports whether a listed revocation that precedes the one with key covers all of its names.
func (l *revocationLister) hasEarlierRevocation(ctx context.Context, key []byte) (bool, error) {
	kind, name := logentry.KindOf(key), string(key[1:])
	if kind == logentry.KindPrefixRevocation {
		if name == "" {
			return false, nil
		}
		name = name[:len(name)-1]
	}
	revocations, err := l.readPrefixRevocations(ctx, name)
	if err == nil && kind == logentry.KindAccountTokensRevocation {
		var named *nameHistory
		if named, err = l.getNameHistory(ctx, name); err == nil {
			revocations = slices.Concat(revocations, named.revocations)
		}
	}
	return slices.ContainsFunc(revocations, func(revocation revocationVersion) bool { return l.isSuspect(revocation.Version) }), err
}

// readPrefixRevocations returns the results of readRevocations for the prefixes of name. It reads each prefix once for a page.
func (l *revocationLister) readPrefixRevocations(ctx context.Context, name string) (revocations []revocationVersion, err error) {
	keyLengths, err := l.getPrefixKeyLengths()
	for index := 0; err == nil && index < len(keyLengths) && keyLengths[index]-1 <= len(name); index++ {
		prefix := name[:keyLengths[index]-1]
		read, _ := l.prefixes.LoadOrStore(prefix, sync.OnceValues(func() ([]revocationVersion, error) {
			return l.readRevocations(l.rows.ScanKeyHistory(ctx, logentry.NameKey(logentry.KindPrefixRevocation, prefix)))
		}))
		var found []revocationVersion
		found, err = read.(func() ([]revocationVersion, error))()
		revocations = append(revocations, found...)
	}
	return revocations, err
}

// listCoveredRecords adds the rows of the names that the revocation with key covers, after a position that may be empty.
func (l *revocationLister) listCoveredRecords(ctx context.Context, key, after []byte) error {
	names := registry.PrefixRange(string(key[1:]))
	if logentry.KindOf(key) != logentry.KindPrefixRevocation {
		names.End = names.Start + "\x00"
	}
	for row, err := range l.rows.ScanRecordHistories(ctx, history.NameRange{Start: []byte(names.Start), End: []byte(names.End)}, after) {
		var read recordReader
		if err == nil {
			read, err = l.prepareCoveredRecord(row)
		}
		if err == nil {
			err = l.pages.addRow(ctx, pagePosition{phaseNames, key, row.Position}, read)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *revocationLister) prepareCoveredRecord(row history.RowHistory) (read recordReader, err error) {
	if logentry.KindOf(row.Key) == logentry.KindAccount {
		parsed, err := logentry.ParseKey(row.Key)
		return func(ctx context.Context) (*vaultv1.RevokedRecord, error) {
			return l.readAccount(ctx, string(parsed.Name))
		}, err
	}
	for newest, err := range row.Versions {
		if err != nil || !newest.Deleted {
			return func(ctx context.Context) (*vaultv1.RevokedRecord, error) { return l.readToken(ctx, newest, phaseNames) }, err
		}
	}
	return read, nil
}
