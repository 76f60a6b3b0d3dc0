package eventfeed

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

const (
	// maxRequestNames bounds the principals, token IDs or accounts of one request.
	maxRequestNames   = 5000
	maxParallelShards = 12
)

// IssuedTokens is some principals' tokens and all that descend from them.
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

// Copy is one copy of the vault.
type Copy struct {
	ListEvents           Source
	ListDerivedIssuances func(context.Context, *vaultv1.ListDerivedIssuancesRequest) (*vaultv1.IssuancePage, error)
}

// IssuanceTracer finds the tokens that some principals issued, those that replaced them in anyone's rotation, and those that were
// issued with any of these as the credential or the parent. It reads only the issuances of those principals and tokens, and
// the accounts of those tokens. See journal/tracing-issued-tokens.md.
type IssuanceTracer struct {
	Principals []string
	Copies     []Copy
	// TracesOnlyAdminTokens omits the tokens without a reserved scope, from which none with one can descend.
	TracesOnlyAdminTokens bool

	// mutex guards the other fields, and those of the current trace.
	mutex sync.Mutex
	// tokens has what earlier calls of Trace returned, by ID.
	tokens map[string]tracedToken
	// failureCounts is by index in Copies.
	failureCounts map[int]int
}

type tracedToken struct {
	account string
	isAdmin bool
}

// trace is one call of Trace.
type trace struct {
	*IssuanceTracer
	query Query
	found IssuedTokens
	// The pending values have not been searched in the interval. The last two are by shard.
	pendingPrincipals []string
	pendingTokenIDs   map[uint32][]string
	pendingAccounts   map[uint32][]string
}

// Trace returns the tokens of the query's interval. A later call continues with a later interval. It ignores query.Filter.
func (t *IssuanceTracer) Trace(ctx context.Context, query Query) (_ IssuedTokens, err error) {
	if t.tokens == nil {
		t.tokens, t.failureCounts = map[string]tracedToken{}, map[int]int{}
	}
	r := &trace{
		IssuanceTracer: t, query: query,
		pendingPrincipals: slices.Clone(t.Principals), pendingTokenIDs: map[uint32][]string{}, pendingAccounts: map[uint32][]string{},
	}
	for id, traced := range t.tokens {
		r.addPending(id, traced, true)
	}
	// Commit times do not order the writes of different shards, so every search covers the whole interval. The accounts cost
	// most, so they wait until the other searches find nothing more.
	for err == nil && query.Start.CommitTime <= query.EndTime && len(r.pendingPrincipals)+len(r.pendingTokenIDs)+len(r.pendingAccounts) > 0 {
		switch {
		case len(r.pendingPrincipals) > 0:
			err = r.searchPrincipals(ctx)
		case len(r.pendingTokenIDs) > 0:
			err = r.searchShards(ctx, r.pendingTokenIDs, false)
		default:
			err = r.searchShards(ctx, r.pendingAccounts, true)
		}
	}
	return r.found, err
}

func (r *trace) addPending(id string, traced tracedToken, searchesAccount bool) {
	shard := token.SlotOf(traced.account).Shard(r.query.ShardCount)
	if r.pendingTokenIDs[shard] = append(r.pendingTokenIDs[shard], id); searchesAccount {
		r.pendingAccounts[shard] = append(r.pendingAccounts[shard], traced.account)
	}
	if traced.isAdmin {
		r.pendingPrincipals = append(r.pendingPrincipals, registry.TokenPrincipalPrefix+id)
	}
}

// addIssuance keeps a token that is new and descends from the principals. The search of an account, which alone gives ancestorIDs,
// finds every generation at once.
func (r *trace) addIssuance(event *vaultv1.Event, ancestorIDs []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isTraced := func(id string) bool {
		_, found := r.tokens[id]
		return found
	}
	credentialID, isToken := registry.CutTokenPrincipal(event.GetPrincipal())
	isDescendant := slices.Contains(r.Principals, event.GetPrincipal()) || isToken && isTraced(credentialID) ||
		isTraced(event.GetReplacedTokenId()) || slices.ContainsFunc(ancestorIDs, isTraced)
	traced := tracedToken{event.GetAccount(), registry.HasReservedScope(event.GetScopes())}
	if !isDescendant || event.GetChange() != vaultv1.Change_CHANGE_CREATED || isTraced(event.GetTokenId()) || r.TracesOnlyAdminTokens && !traced.isAdmin {
		return
	}
	r.tokens[event.GetTokenId()], r.found.Issuances = traced, append(r.found.Issuances, event)
	r.addPending(event.GetTokenId(), traced, len(ancestorIDs) == 0)
}

// addGap ignores one that an earlier search has reported.
func (r *trace) addGap(item Item) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.ContainsFunc(r.found.Gaps, func(known Item) bool {
		return known.Shard == item.Shard && known.Gap.GetReason() == item.Gap.GetReason() && known.Gap.GetLastSequence() == item.Gap.GetLastSequence()
	}) {
		r.found.Gaps = append(r.found.Gaps, item)
	}
}

// orderCopies returns the indexes in Copies, with the fewest failures first, so that a silent copy costs one timeout and not one
// for each search.
func (t *IssuanceTracer) orderCopies() (indexes []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.Copies {
		indexes = append(indexes, index)
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return cmp.Compare(t.failureCounts[left], t.failureCounts[right]) })
	return indexes
}

func (t *IssuanceTracer) countFailure(copyIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.failureCounts[copyIndex]++
}

// searchPrincipals reads the issuances of some of the pending principals.
func (r *trace) searchPrincipals(ctx context.Context) error {
	count := min(len(r.pendingPrincipals), maxRequestNames)
	query := r.query
	query.Filter = &vaultv1.EventFilter{Operations: issuingOperations, Principals: r.pendingPrincipals[:count:count]}
	r.pendingPrincipals = r.pendingPrincipals[count:]
	var sources []Source
	for _, index := range r.orderCopies() {
		sources = append(sources, func(ctx context.Context, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
			page, err := r.Copies[index].ListEvents(ctx, request)
			if err != nil || page.GetEndsAtLaggingHead() {
				r.countFailure(index)
			}
			return page, err
		})
	}
	err := Read(ctx, sources, query, func(items []Item) error {
		for _, item := range items {
			if item.Gap != nil {
				r.addGap(item)
			} else {
				r.addIssuance(item.Event, nil)
			}
		}
		return nil
	})
	if errors.Is(err, ErrIncomplete) {
		return nil
	}
	return err
}

// searchShards empties pending, which has token IDs or accounts, and reads the issuances that derive from them.
func (r *trace) searchShards(ctx context.Context, pending map[uint32][]string, hasAccounts bool) error {
	namesByShard := maps.Clone(pending)
	clear(pending)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelShards)
	for shard, names := range namesByShard {
		group.Go(func() error {
			slices.Sort(names)
			for chunk := range slices.Chunk(slices.Compact(names), maxRequestNames) {
				if err := r.searchCopies(ctx, shard, chunk, hasAccounts); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// searchCopies merges the answers of the copies until one has the whole interval. If all answer and none has it, searchPrincipals
// has reported what all of them lack.
func (r *trace) searchCopies(ctx context.Context, shard uint32, names []string, hasAccounts bool) (err error) {
	for _, index := range r.orderCopies() {
		isComplete, copyErr := r.searchCopy(ctx, r.Copies[index], shard, names, hasAccounts)
		if isComplete {
			return nil
		} else if r.countFailure(index); copyErr != nil {
			err = selectError(err, copyErr)
		}
	}
	if err == nil || ctx.Err() != nil || isPermanent(err) {
		return err
	}
	r.addGap(Item{Shard: shard, Gap: &vaultv1.Gap{Shard: shard, Reason: vaultv1.GapReason_GAP_REASON_NODE_UNREACHABLE}, Cause: err})
	return nil
}

func (r *trace) searchCopy(ctx context.Context, source Copy, shard uint32, names []string, hasAccounts bool) (isComplete bool, err error) {
	request := &vaultv1.ListDerivedIssuancesRequest{Shard: shard, StartTime: r.query.Start.CommitTime, EndTime: r.query.EndTime}
	for isComplete = true; len(names) > 0; {
		if hasAccounts {
			request.ParentAccounts = names
		} else {
			request.ReplacedTokenIds = names
		}
		page, err := source.ListDerivedIssuances(ctx, request)
		if err != nil {
			return false, err
		}
		for _, issuance := range page.GetIssuances() {
			r.addIssuance(issuance.GetEvent(), issuance.GetAncestorTokenIds())
		}
		names, request.AfterPosition = names[min(int(page.GetCompletedCount()), len(names)):], page.GetAfterPosition()
		isComplete = isComplete && page.GetIsComplete()
	}
	return isComplete, nil
}
