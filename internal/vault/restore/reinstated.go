package restore

import (
	"context"
	"fmt"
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
	versions, err := p.readRecordVersions(ctx, s.change.key)
	if err != nil {
		return fmt.Errorf("read the history of account=%q: %w", s.message.GetAccount(), err)
	}
	for _, version := range listUndoneWrites(versions, p.targetSequence) {
		found, err := p.blocked.findOrigin(ctx, version.Principal)
		if err != nil {
			return err
		}
		p.addReinstatedWrite(version)
		p.plan.RequiresAcceptance = p.plan.GetRequiresAcceptance() || found != origin{}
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

// listUndoneWrites returns the writes through targetSequence that a later restore has undone. versions is newest first, and
// ends with the record's absence.
func listUndoneWrites(versions []recordVersion, targetSequence uint64) (undone []*history.Version) {
	targetIndex := slices.IndexFunc(versions, func(version recordVersion) bool { return version.Sequence <= targetSequence })
	isUndone := make([]bool, len(versions))
	for restoreIndex, restored := range versions[:targetIndex] {
		if !registry.IsRestorePrincipal(restored.Principal) {
			continue
		}
		for field, value := range restored.fields {
			// The restore has undone every change of the field since it last had that value.
			first := restoreIndex + 1
			count := slices.IndexFunc(versions[first:], func(version recordVersion) bool { return version.fields[field] == value })
			for index := targetIndex; index < first+count; index++ {
				isUndone[index] = isUndone[index] || versions[index].fields[field] != versions[index+1].fields[field]
			}
		}
	}
	for index, version := range versions {
		// The sweep and an image have no principal.
		if isUndone[index] && version.Principal != "" {
			undone = append(undone, version.Version)
		}
	}
	return undone
}

// readRecordVersions returns the argument of listUndoneWrites for an account or token row.
func (p *planner) readRecordVersions(ctx context.Context, key logentry.Key) (versions []recordVersion, err error) {
	name := string(key.Name)
	rowKey := logentry.NameKey(logentry.KindAccount, name)
	if key.Kind == logentry.KindToken {
		rowKey = logentry.TokenKey(logentry.KindToken, name, key.UID, key.TokenID)
	}
	documents := documentHistories{}
	for version, err := range p.shard.ScanKeyHistory(ctx, rowKey) {
		var fields recordFields
		if err == nil && !version.Deleted {
			fields, err = p.readFields(ctx, key, version, documents)
		}
		if err != nil {
			return nil, err
		}
		versions = append(versions, recordVersion{version, fields})
	}
	return append(versions, recordVersion{Version: new(history.Version)}), nil
}

func (p *planner) readFields(ctx context.Context, key logentry.Key, version *history.Version, documents documentHistories) (recordFields, error) {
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

// documentHistories caches the versions of documents by key, newest first.
type documentHistories map[string][]*history.Version

// findDigest returns zero if the document is absent at sequence, which must not increase from one call to the next.
func (d documentHistories) findDigest(ctx context.Context, shard *history.Shard, key []byte, sequence uint64) (logentry.Digest, error) {
	versions, isCached := d[string(key)]
	if !isCached {
		for version, err := range shard.ScanKeyHistory(ctx, key) {
			if err != nil {
				return logentry.Digest{}, err
			}
			versions = append(versions, version)
		}
	}
	for len(versions) > 0 && versions[0].Sequence > sequence {
		versions = versions[1:]
	}
	if d[string(key)] = versions; len(versions) == 0 || versions[0].Deleted {
		return logentry.Digest{}, nil
	}
	return versions[0].GetDigest(), nil
}
