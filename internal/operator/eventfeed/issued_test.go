package eventfeed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/token"
)

// issuanceCopy applies the filters of a vault copy, and counts the events that it returns.
type issuanceCopy struct {
	fakeCopy
	returnedCount atomic.Int64
}

func (c *issuanceCopy) issue(commitTime int64, event *vaultv1.Event) *vaultv1.Event {
	shard := token.SlotOf(event.GetAccount()).Shard(testShardCount)
	event.CommitTime, event.Change, event.Index = commitTime, vaultv1.Change_CHANGE_CREATED, uint32(len(c.events[shard]))
	c.events[shard] = append(c.events[shard], event)
	return event
}

func (c *issuanceCopy) buildCopy() Copy {
	return Copy{
		ListEvents: func(ctx context.Context, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
			page, err := c.listEvents(ctx, request)
			page.Events = slices.DeleteFunc(page.GetEvents(), func(event *vaultv1.Event) bool {
				principals := request.GetFilter().GetPrincipals()
				return len(principals) > 0 && !slices.Contains(principals, event.GetPrincipal())
			})
			c.returnedCount.Add(int64(len(page.GetEvents())))
			return page, err
		},
		ListDerivedIssuances: func(_ context.Context, request *vaultv1.ListDerivedIssuancesRequest) (*vaultv1.IssuancePage, error) {
			page := &vaultv1.IssuancePage{CompletedCount: 1, IsComplete: true}
			name := slices.Concat(request.GetReplacedTokenIds(), request.GetParentAccounts())[0]
			for _, event := range c.events[request.GetShard()] {
				if event.GetCommitTime() < request.GetStartTime() || event.GetCommitTime() > request.GetEndTime() {
					continue
				} else if event.GetReplacedTokenId() == name {
					page.Issuances = append(page.Issuances, &vaultv1.Issuance{Event: event})
				} else if event.GetAccount() == name && event.GetParentTokenId() != "" {
					page.Issuances = append(page.Issuances, &vaultv1.Issuance{Event: event, AncestorTokenIds: []string{event.GetParentTokenId()}})
				}
			}
			c.returnedCount.Add(int64(len(page.GetIssuances())))
			return page, nil
		},
	}
}

var adminScopes = []string{"tessaly:write"}

func TestTracerFindsAUseThatPrecedesItsCredentialsIssuance(t *testing.T) {
	source := new(issuanceCopy)
	minted := source.issue(9, &vaultv1.Event{Principal: "token:admin", Account: "pay/b", TokenId: "minted"})
	admin := source.issue(10, &vaultv1.Event{Principal: "operator:thief", Account: "admin/a", TokenId: "admin", Scopes: adminScopes})
	rotated := source.issue(11, &vaultv1.Event{Principal: "client:rotator", Account: "pay/b", TokenId: "rotated", ReplacedTokenId: "minted"})
	source.issue(12, &vaultv1.Event{Principal: "client:rotator", Account: "pay/b", TokenId: "innocent", ReplacedTokenId: "other"})
	tracer := IssuanceTracer{Principals: []string{"operator:thief"}, Copies: []Copy{source.buildCopy()}}
	found, err := tracer.Trace(t.Context(), Query{ShardCount: testShardCount, EndTime: lastTestTime})
	require.NoError(t, err)
	require.Equal(t, []*vaultv1.Event{admin, minted, rotated}, found.Issuances)
}

func TestTracerReadsOnlyTheIssuancesOfAChain(t *testing.T) {
	const depth, firstEndTime = 40, 100
	source, principal := new(issuanceCopy), "operator:thief"
	var expected []*vaultv1.Event
	for index := range int64(depth) {
		id, account := fmt.Sprint("admin-", index), fmt.Sprint("admin/", index)
		expected = append(expected, source.issue(1+4*index, &vaultv1.Event{Principal: principal, Account: account, TokenId: id, Scopes: adminScopes}),
			source.issue(2+4*index, &vaultv1.Event{Principal: "client:other", Account: account, TokenId: "child-" + id, ParentTokenId: id}))
		for otherIndex := range 50 {
			source.issue(3+4*index, &vaultv1.Event{Principal: "client:other", Account: account, TokenId: fmt.Sprint(id, "-", otherIndex)})
		}
		principal = "token:" + id
	}
	var failureCount atomic.Int64
	fail := func() error {
		failureCount.Add(1)
		return errors.New("the copy is silent")
	}
	silent := Copy{
		ListEvents: func(context.Context, *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) { return nil, fail() },
		ListDerivedIssuances: func(context.Context, *vaultv1.ListDerivedIssuancesRequest) (*vaultv1.IssuancePage, error) {
			return nil, fail()
		},
	}
	tracer := IssuanceTracer{Principals: []string{"operator:thief"}, Copies: []Copy{silent, source.buildCopy()}}
	first, err := tracer.Trace(t.Context(), Query{ShardCount: testShardCount, EndTime: firstEndTime + 1})
	require.NoError(t, err)
	second, err := tracer.Trace(t.Context(), Query{ShardCount: testShardCount, Start: Cursor{CommitTime: firstEndTime + 2}, EndTime: lastTestTime})
	require.NoError(t, err)
	require.ElementsMatch(t, expected, slices.Concat(first.Issuances, second.Issuances))
	require.EqualValues(t, len(expected), source.returnedCount.Load())
	require.EqualValues(t, testShardCount, failureCount.Load())
}

func TestTracerReportsAShardWhoseRotationsNoCopyLists(t *testing.T) {
	source := new(issuanceCopy)
	source.issue(1, &vaultv1.Event{Principal: "operator:thief", Account: "pay/a", TokenId: "minted"})
	failing := source.buildCopy()
	failing.ListDerivedIssuances = func(context.Context, *vaultv1.ListDerivedIssuancesRequest) (*vaultv1.IssuancePage, error) {
		return nil, errors.New("the copy is silent")
	}
	tracer := IssuanceTracer{Principals: []string{"operator:thief"}, Copies: []Copy{failing}}
	found, err := tracer.Trace(t.Context(), Query{ShardCount: testShardCount, EndTime: lastTestTime})
	require.NoError(t, err)
	require.Equal(t, []int{1, 1}, []int{len(found.Issuances), len(found.Gaps)})
}
