package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/watchdog"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
)

// DiffFunc receives the records that a plan changes. The shards call it concurrently.
type DiffFunc func(*vaultv1.RecordDiff) error

// describeStep counts a removed token by its issuer, and passes the step to the plan's DiffFunc if there is one.
func (p *planner) describeStep(ctx context.Context, account *accountChanges, s step) (err error) {
	diff := &vaultv1.RecordDiff{Account: account.name}
	if removal := s.message.GetRemoveToken(); removal != nil {
		if diff.IssuedBy, err = p.findIssuer(ctx, account.name, s.change); err != nil {
			return err
		} else if diff.DescendsFrom, err = p.findNamedAncestorIssuer(ctx, s.change, diff.GetIssuedBy()); err != nil {
			return err
		}
		diff.Action, diff.TokenId = "remove", token.ID(removal.GetTokenId()).String()
		addWriteCount(p.plan.GetRemovedTokens(), p.suspects.named, cmp.Or(diff.GetDescendsFrom(), diff.GetIssuedBy()), 1)
	}
	if p.visitDiff == nil {
		return nil
	}
	if restoration := s.message.GetRestoreToken(); restoration != nil {
		diff.Action, diff.TokenId, diff.RestoredScopes = "recreate", token.ID(restoration.GetTokenId()).String(), restoration.GetRow().GetScopes()
		if s.isLiveToken {
			diff.Action, diff.CurrentScopes, diff.ChangedFields = "revert", diff.GetRestoredScopes(), []string{"document"}
		}
	} else if restoration := s.message.GetRestoreAccount(); restoration != nil {
		describeAccountStep(diff, s.liveAccount, restoration.GetRow(), restoration.Document != nil)
	}
	if s.change != nil {
		for _, writer := range s.change.writers {
			// The sweep has no principal.
			if writer.Principal != "" {
				diff.Writers = append(diff.Writers, writer.Principal)
			}
		}
		slices.Sort(diff.GetWriters())
	}
	for _, writer := range diff.GetWriters() {
		if found, err := p.suspects.findOrigin(ctx, writer); err != nil {
			return err
		} else if found.principal != "" && found.principal != writer {
			diff.DescendantWriters = append(diff.DescendantWriters, writer)
		}
	}
	// The receiver may be slow.
	defer watchdog.Suspend(ctx)()
	return p.visitDiff(diff)
}

// describeAccountStep takes nil for an absent row.
func describeAccountStep(diff *vaultv1.RecordDiff, live, target *logentry.AccountRow, changesDocument bool) {
	diff.CurrentScopes, diff.RestoredScopes, diff.RestoredDisabled = live.GetScopes(), target.GetScopes(), target.GetDisabled()
	switch {
	case live == nil:
		diff.Action = "recreate"
	case target == nil:
		diff.Action = "remove"
	case live.GetUid() != target.GetUid():
		diff.Action = "replace"
	default:
		diff.Action = "revert"
		if live.GetDisabled() != target.GetDisabled() {
			diff.ChangedFields = append(diff.ChangedFields, "disabled")
		}
		if changesDocument {
			diff.ChangedFields = append(diff.ChangedFields, "document")
		}
		if !slices.Equal(live.GetScopes(), target.GetScopes()) {
			diff.ChangedFields = append(diff.ChangedFields, "scopes")
		}
	}
}

// findIssuer returns "" if the history lacks the token's issuance.
func (p *planner) findIssuer(ctx context.Context, name string, change *rowChange) (string, error) {
	if change.liveOperation.IsIssuance() {
		return change.livePrincipal, nil
	}
	issuance, err := p.findIssuance(ctx, name, change.key.UID, change.key.TokenID)
	return issuance.Principal, err
}

// findIssuance returns the zero Version if the history lacks the token's issuance.
func (p *planner) findIssuance(ctx context.Context, name string, uid uint64, id token.ID) (history.Version, error) {
	for version, err := range p.shard.ScanKeyHistory(ctx, logentry.TokenKey(logentry.KindToken, name, uid, id)) {
		if err != nil {
			return history.Version{}, err
		} else if !version.Deleted && version.Operation.IsIssuance() {
			return *version, nil
		}
	}
	return history.Version{}, nil
}

// findAncestorIssuance is findIssuance with a cache for the current account.
func (p *planner) findAncestorIssuance(ctx context.Context, name string, uid uint64, id token.ID) (*history.Version, error) {
	if p.ancestorIssuances[id] == nil {
		issuance, err := p.findIssuance(ctx, name, uid, id)
		if err != nil {
			return nil, err
		}
		p.ancestorIssuances[id] = &issuance
	}
	return p.ancestorIssuances[id], nil
}

// findNamedAncestorIssuer returns RecordDiff.DescendsFrom.
func (p *planner) findNamedAncestorIssuer(ctx context.Context, change *rowChange, issuer string) (string, error) {
	if len(p.suspects.named) == 0 || slices.Contains(p.suspects.named, issuer) {
		return "", nil
	}
	var row logentry.TokenRow
	if err := row.UnmarshalVT(change.liveValue); err != nil {
		return "", fmt.Errorf("decode archived row of token_id=%s: %w", change.key.TokenID, err)
	}
	if p.usesLiveRows {
		// The history may lack the ancestors.
		row.AncestorIds = nil
	}
	if err := p.excludeEarlierTokens(ctx, p.suspects, string(change.key.Name), change.key.UID, row.ListAncestors()); err != nil {
		return "", err
	}
	found, err := p.suspects.findTokenOrigin(ctx, issuer, row.ListAncestors())
	return found.principal, err
}
