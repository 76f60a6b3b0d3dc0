package eventfeed

import (
	"context"
	"slices"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

// IssuedTokens is a principal's tokens and all that descend from them.
type IssuedTokens struct {
	// Issuances has one event for each token, an ancestor before its descendants.
	Issuances []*vaultv1.Event
	// Gaps are the intervals in which further ones may have been issued.
	Gaps []Item
}

var issuingOperations = []string{
	logentry.FormatOperation(logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN), logentry.FormatOperation(logentry.OperationType_OPERATION_TYPE_ROTATE_TOKEN),
}

// IsIssuingOperation reports whether an event's operation creates a token.
func IsIssuingOperation(operation string) bool { return slices.Contains(issuingOperations, operation) }

// IssuanceTracer finds the tokens that a principal issued, those that replaced them in anyone's rotation, and those that were
// issued with any of these as the credential. Its zero value needs only Principal.
type IssuanceTracer struct {
	Principal string
	// tokenIDs has the tokens that earlier calls of Trace returned.
	tokenIDs map[string]bool
}

// Trace returns the tokens of the query's interval. A later call continues with a later interval. It ignores query.Filter.
func (t *IssuanceTracer) Trace(ctx context.Context, sources []Source, query Query) (found IssuedTokens, err error) {
	if t.tokenIDs == nil {
		t.tokenIDs = map[string]bool{}
	}
	// A descendant can have any principal, and commit times do not order the writes of different shards. So a token's use as
	// a credential can precede its issuance in the feed.
	for rescanTime := query.Start.CommitTime; ; {
		query.Filter, query.Start = &vaultv1.EventFilter{Operations: issuingOperations}, Cursor{CommitTime: rescanTime}
		previousCount, gaps := len(found.Issuances), []Item(nil)
		err = Read(ctx, sources, query, func(items []Item) error {
			for _, item := range items {
				if item.Gap != nil {
					gaps = append(gaps, item)
				} else if t.addIssuance(item.Event) {
					found.Issuances = append(found.Issuances, item.Event)
				}
			}
			return nil
		})
		if found.Gaps = gaps; err != nil || !slices.ContainsFunc(found.Issuances[previousCount:], isAdminToken) {
			return found, err
		}
	}
}

// addIssuance reports whether the event issues a token that is new and descends from the principal.
func (t *IssuanceTracer) addIssuance(event *vaultv1.Event) bool {
	credentialID, isToken := registry.CutTokenPrincipal(event.GetPrincipal())
	isDescendant := event.GetPrincipal() == t.Principal || t.tokenIDs[event.GetReplacedTokenId()] || t.tokenIDs[event.GetParentTokenId()] ||
		isToken && t.tokenIDs[credentialID]
	if !isDescendant || event.GetChange() != vaultv1.Change_CHANGE_CREATED || t.tokenIDs[event.GetTokenId()] {
		return false
	}
	t.tokenIDs[event.GetTokenId()] = true
	return true
}

func isAdminToken(event *vaultv1.Event) bool { return registry.HasReservedScope(event.GetScopes()) }
