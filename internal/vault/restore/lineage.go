package restore

import (
	"context"
	"fmt"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/events"
	"github.com/tessaly/registry/internal/vault/history"
)

// maxCachedOrigins bounds the cache of a lineage, except for the tokens of one chain.
const maxCachedOrigins = 1 << 16

// FindIssuanceFunc is FindLeaderFunc.FindIssuance on the node of this copy that archives the token's shard.
type FindIssuanceFunc func(context.Context, token.ID) (*vaultv1.Issuance, error)

// FindIssuance answers vaultv1.EventService.FindIssuance. It waits for a shard that lacks the token to reach its leader, because
// another shard can have archived the token's use first.
func (find FindLeaderFunc) FindIssuance(ctx context.Context, shard *history.Shard, id token.ID) (*vaultv1.Issuance, error) {
	issuance, err := events.FindIssuance(ctx, shard, id)
	if err != nil || issuance.GetEvent() != nil {
		return issuance, err
	}
	live, err := find.ReadPosition(ctx, shard.GetNumber())
	isCurrent := func(head *logentry.Position) bool { return head.GetSequence() >= live.GetSequence() }
	waitForHead(ctx, shard, isCurrent)
	isLagging := err != nil || !isCurrent(shard.GetHead())
	if issuance, err = events.FindIssuance(ctx, shard, id); err == nil && issuance.GetEvent() == nil {
		issuance.IsMissing = isLagging
	}
	return issuance, err
}

// origin is the named principal that answers for a write.
type origin struct {
	// principal is empty if there is none, or if isUnknown is set.
	principal string
	// isUnknown reports that the history lacks an issuance that decides it.
	isUnknown bool
}

// lineage traces a token back through its issuer and its ancestors, and theirs, to one of the named principals. It is not safe
// for concurrent use. See journal/bug-minted-admin-tokens-were-legitimate.md.
type lineage struct {
	findIssuance FindIssuanceFunc
	named        []string
	// afterTime is the commit time through which a token descends from no principal.
	afterTime int64
	origins   map[token.ID]origin
}

// newLineage counts the tokens that were issued after the target time. An earlier one is the credential of a legitimate workload,
// even if a principal that was stolen later has issued it.
func (m *Manager) newLineage(specification *tessalyv1.RestoreSpecification, named []string) *lineage {
	return &lineage{findIssuance: m.options.FindIssuance, named: named, afterTime: specification.GetTargetTime().AsTime().UnixNano()}
}

// findOrigin returns principal itself if it is named, and otherwise the origin of its token, if it has one.
func (l *lineage) findOrigin(ctx context.Context, principal string) (origin, error) {
	return l.findTokenOrigin(ctx, principal, nil)
}

// findTokenOrigin returns the origin of a token with this issuer and these ancestors.
func (l *lineage) findTokenOrigin(ctx context.Context, issuer string, ancestorIDs []token.ID) (origin, error) {
	l.trimCache()
	return l.traceSources(ctx, issuer, ancestorIDs)
}

func (l *lineage) trimCache() {
	if l.origins == nil || len(l.origins) > maxCachedOrigins {
		l.origins = map[token.ID]origin{}
	}
}

// parsePrincipalID returns the ID of a principal that is a token, and otherwise none.
func parsePrincipalID(principal string) []token.ID {
	return registry.ListBlockedTokenIDs([]string{principal})
}

// excludeEarlierTokens tells a lineage from the target time which of ids an account had then. Most tokens that write are client
// secrets of the account itself. This lookup reads beside the scan, whereas their issuances are anywhere in the history.
func (c *comparison) excludeEarlierTokens(ctx context.Context, l *lineage, name string, uid uint64, ids []token.ID) error {
	l.trimCache()
	for _, id := range ids {
		if _, isCached := l.origins[id]; isCached || id.Slot() != token.SlotOf(name) {
			continue
		}
		if _, found, err := c.shard.GetVersion(ctx, logentry.TokenKey(logentry.KindToken, name, uid, id), c.targetSequence); err != nil {
			return fmt.Errorf("read token_id=%s at the target time: %w", id, err)
		} else if found {
			l.origins[id] = origin{}
		}
	}
	return nil
}

func (l *lineage) traceSources(ctx context.Context, issuer string, ancestorIDs []token.ID) (result origin, err error) {
	if len(l.named) == 0 {
		return origin{}, nil
	} else if slices.Contains(l.named, issuer) {
		return origin{principal: issuer}, nil
	}
	for _, id := range slices.Concat(ancestorIDs, parsePrincipalID(issuer)) {
		found, err := l.traceToken(ctx, id)
		if err != nil || found.principal != "" {
			return found, err
		}
		result.isUnknown = result.isUnknown || found.isUnknown
	}
	return result, nil
}

func (l *lineage) traceToken(ctx context.Context, id token.ID) (origin, error) {
	if cached, found := l.origins[id]; found {
		return cached, nil
	}
	issuance, err := l.findIssuance(ctx, id)
	if err != nil {
		return origin{}, fmt.Errorf("find the issuance of token_id=%s: %w", id, err)
	}
	// The entry ends a cycle, which an ID that was issued again after a recovery can form.
	l.origins[id] = origin{}
	if event := issuance.GetEvent(); event != nil && event.GetCommitTime() <= l.afterTime {
		return origin{}, nil
	}
	ancestorIDs := make([]token.ID, len(issuance.GetAncestorTokenIds()))
	for index, idText := range issuance.GetAncestorTokenIds() {
		if ancestorIDs[index], err = token.ParseID(idText); err != nil {
			return origin{}, fmt.Errorf("parse an ancestor of token_id=%s: %w", id, err)
		}
	}
	result, err := l.traceSources(ctx, issuance.GetEvent().GetPrincipal(), ancestorIDs)
	lacksIssuer := issuance.GetIsMissing() || issuance.GetEvent() != nil && issuance.GetEvent().GetPrincipal() == ""
	result.isUnknown = result.isUnknown || result.principal == "" && lacksIssuer
	l.origins[id] = result
	return result, err
}
