package restore

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/history"
)

// recordFields has comparable forms of what a restore can change: the UID, the document, the scopes and the disabled flag.
// Each is empty exactly if the record is absent.
type recordFields [4]string

// recordVersion is one version of an account or a token.
type recordVersion struct {
	*history.Version
	fields recordFields
}

// planReinstatedWrites adds the writes that the step brings back after a restore has undone them. See journal/reinstated-writes.md.
func (p *planner) planReinstatedWrites(ctx context.Context, s step) error {
	if s.change == nil || !slices.ContainsFunc(s.change.writers, func(writer history.Writer) bool { return registry.IsRestorePrincipal(writer.Principal) }) {
		return nil
	}
	for version, err := range scanUndoneWrites(p.scanRecordVersions(ctx, s.change.key), p.targetSequence) {
		var found origin
		if err == nil {
			found, err = p.blocked.findOrigin(ctx, version.Principal)
		}
		if err != nil {
			return fmt.Errorf("read the history of account=%q: %w", s.message.GetAccount(), err)
		}
		if !version.FromImage {
			p.addReinstatedWrite(version)
		}
		p.plan.RequiresAcceptance = p.plan.GetRequiresAcceptance() || found.principal != "" || len(p.listPossibleOrigins(version, found)) > 0
	}
	return nil
}

// writeID identifies one version of a row.
type writeID struct {
	key      string
	sequence uint64
}

// addReinstatedWrite counts each write of the current account once.
func (p *planner) addReinstatedWrite(version *history.Version) {
	id := writeID{string(version.Key), version.Sequence}
	if p.reinstatedWrites[id] {
		return
	}
	p.reinstatedWrites[id] = true
	addWriteCount(p.plan.GetReinstatedWrites(), p.suspects.named, version.Principal, 1)
	lowerFirstReinstatedTime(p.plan, timestamppb.New(time.Unix(0, version.CommitTime)))
}

// lowerFirstReinstatedTime ignores a nil commitTime.
func lowerFirstReinstatedTime(plan *vaultv1.RestorePlan, commitTime *timestamppb.Timestamp) {
	if first := plan.GetFirstReinstatedTime(); commitTime != nil && (first == nil || commitTime.AsTime().Before(first.AsTime())) {
		plan.FirstReinstatedTime = commitTime
	}
}

// scanUndoneWrites yields the writes through targetSequence that a later restore has undone. It reads versions, which is newest
// first and ends with the record's absence, up to twice, and only as far back as the restores have gone.
// A result with FromImage stands for writes that the history may lack.
func scanUndoneWrites(versions iter.Seq2[recordVersion, error], targetSequence uint64) iter.Seq2[*history.Version, error] {
	return history.NewScan(func(emit func(*history.Version) error) error {
		endSequences, hasUnknownValue, err := findRestoredSequences(versions, targetSequence)
		if err == nil && hasUnknownValue {
			err = emit(&history.Version{FromImage: true})
		}
		firstEnd := slices.Min(endSequences[:])
		if err != nil || firstEnd >= targetSequence {
			return err
		}
		var newer recordVersion
		for version, err := range versions {
			isUndone := false
			// The sweep has no principal.
			if err == nil && newer.Version != nil && newer.Sequence <= targetSequence && (newer.Principal != "" || newer.FromImage) {
				for field, value := range newer.fields {
					isUndone = isUndone || newer.Sequence > endSequences[field] && value != version.fields[field]
				}
			}
			if isUndone {
				err = emit(newer.Version)
			}
			if newer = version; err != nil || version.Sequence <= firstEnd {
				return err
			}
		}
		return nil
	})
}

// findRestoredSequences returns, for each field, the oldest version to whose value a restore after targetSequence has returned it,
// and otherwise targetSequence. A restore has undone every change of the field since it last had that value. hasUnknownValue
// reports a restored value that no older version has, although an image has replaced some of those.
func findRestoredSequences(versions iter.Seq2[recordVersion, error], targetSequence uint64) (sequences [len(recordFields{})]uint64, hasUnknownValue bool, _ error) {
	type fieldValue struct {
		field int
		value string
	}
	for field := range sequences {
		sequences[field] = targetSequence
	}
	pending, hasImage := map[fieldValue]bool{}, false
	for version, err := range versions {
		if err != nil || version.Sequence <= targetSequence && len(pending) == 0 {
			return sequences, false, err
		}
		hasImage = hasImage || version.FromImage
		for field, value := range version.fields {
			key := fieldValue{field, value}
			if pending[key] {
				sequences[field] = min(sequences[field], version.Sequence)
			}
			if delete(pending, key); version.Sequence > targetSequence && registry.IsRestorePrincipal(version.Principal) {
				pending[key] = true
			}
		}
	}
	return sequences, hasImage && len(pending) > 0, nil
}

// scanRecordVersions returns the argument of scanUndoneWrites for an account or token row.
func (p *planner) scanRecordVersions(ctx context.Context, key logentry.Key) iter.Seq2[recordVersion, error] {
	name := string(key.Name)
	rowKey := logentry.NameKey(logentry.KindAccount, name)
	if key.Kind == logentry.KindToken {
		rowKey = logentry.TokenKey(logentry.KindToken, name, key.UID, key.TokenID)
	}
	return history.NewScan(func(emit func(recordVersion) error) error {
		documents := &documentCursor{stop: func() {}}
		defer func() { documents.stop() }()
		for version, err := range p.shard.ScanKeyHistory(ctx, rowKey) {
			var fields recordFields
			if err == nil && !version.Deleted {
				fields, err = p.readFields(ctx, key, version, documents)
			}
			if err == nil {
				err = emit(recordVersion{version, fields})
			}
			if err != nil {
				return err
			}
		}
		return emit(recordVersion{Version: new(history.Version)})
	})
}

func (p *planner) readFields(ctx context.Context, key logentry.Key, version *history.Version, documents *documentCursor) (recordFields, error) {
	account := &logentry.AccountRow{Uid: key.UID}
	documentKey := logentry.TokenKey(logentry.KindTokenDocument, string(key.Name), key.UID, key.TokenID)
	if key.Kind == logentry.KindAccount {
		if err := account.UnmarshalVT(version.Value); err != nil {
			return recordFields{}, err
		}
		documentKey = logentry.OwnerKey(logentry.KindAccountDocument, string(key.Name), account.GetUid())
	}
	digest, err := documents.findDigest(ctx, p.shard, documentKey, version.Sequence)
	return recordFields{fmt.Sprint(account.GetUid()), string(digest[:]), fmt.Sprint(account.GetScopes()), fmt.Sprint(account.GetDisabled())}, err
}

// documentCursor reads the versions of one document at a time, newest first. The caller must call stop.
type documentCursor struct {
	key     []byte
	pull    func() (*history.Version, error, bool)
	stop    func()
	current *history.Version
}

// findDigest returns zero if the document is absent at sequence, which must not increase from one call to the next.
func (d *documentCursor) findDigest(ctx context.Context, shard *history.Shard, key []byte, sequence uint64) (digest logentry.Digest, err error) {
	if !bytes.Equal(key, d.key) {
		d.stop()
		d.pull, d.stop = iter.Pull2(shard.ScanKeyHistory(ctx, key))
		d.key = key
		d.current, err, _ = d.pull()
	}
	for d.current != nil && d.current.Sequence > sequence {
		d.current, err, _ = d.pull()
	}
	if d.current == nil || d.current.Deleted {
		return logentry.Digest{}, err
	}
	return d.current.GetDigest(), nil
}
