package registry_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
)

// restoreAll runs a job during which the operator commits concurrentWrites.
func (f *fixture) restoreAll(target registrytest.Rows, concurrentWrites ...*tessalyv1.Operation) *tessalyv1.RestoreReport {
	jobID := fmt.Sprint("job-", f.Sequence)
	f.openJob(operator, jobID, nil)
	for _, operation := range concurrentWrites {
		f.write(operation)
	}
	return f.completeJob(jobID, target)
}

// issueChain returns a client secret, its child and its grandchild.
func (f *fixture) issueChain(afterEach func()) (ids []string) {
	for _, lifetime := range []time.Duration{3 * time.Hour, 2 * time.Hour, time.Hour} {
		request := &tessalyv1.IssueTokenRequest{Account: "a", TokenId: f.generateID("a", lifetime), ClientSecret: len(ids) == 0}
		if len(ids) > 0 {
			request.ParentTokenId = ids[len(ids)-1]
		}
		ids = append(ids, f.write(wrapRequest(request)).GetTokenId())
		afterEach()
	}
	return ids
}

func TestDocumentWriteKeepsNoTokenWhoseAncestorIsRecreated(t *testing.T) {
	for ancestorIndex := range 2 {
		f := newFixture(t)
		f.write(createAccount("a"))
		var states []registrytest.Rows
		ids := f.issueChain(func() { states = append(states, maps.Clone(f.Rows)) })
		f.write(deleteToken(ids[ancestorIndex]))
		report := f.restoreAll(states[1], setTokenDocument(ids[2], "document"))
		require.Nil(t, f.getToken(ids[2]))
		require.Equal(t, stateActive, f.getToken(ids[1]).GetState())
		require.EqualValues(t, 1, report.GetOverriddenWriteCount())
	}
}

func TestRestoreRecreatesNoTokenWhoseAncestorIsKept(t *testing.T) {
	for ancestorIndex := range 2 {
		f := newFixture(t)
		f.write(createAccount("a"))
		ids := f.issueChain(func() {})
		complete := maps.Clone(f.Rows)
		f.write(deleteToken(ids[ancestorIndex]))
		target := maps.Clone(f.Rows)
		f.restoreAll(complete)
		f.write(deleteToken(ids[2]))
		report := f.restoreAll(target, setTokenDocument(ids[ancestorIndex], "document"))
		require.Nil(t, f.getToken(ids[2]))
		require.Equal(t, stateActive, f.getToken(ids[ancestorIndex]).GetState())
		require.EqualValues(t, 2, report.GetKeptWriteCount())
	}
}

func TestRecreatedParentGivesItsChildNoScopeOfAKeptWrite(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a", "read", "transfer"))
	parentID := f.write(wrapRequest(&tessalyv1.IssueTokenRequest{Account: "a", TokenId: f.generateID("a", 2*time.Hour), ClientSecret: true})).GetTokenId()
	childID := f.write(wrapRequest(&tessalyv1.IssueTokenRequest{
		Account: "a", TokenId: f.generateID("a", time.Hour), ParentTokenId: parentID, Scopes: []string{"transfer"},
	})).GetTokenId()
	hasTransferScope := func() bool {
		return f.getToken(childID).GetState() == stateActive && slices.Contains(f.getAccount("a").GetScopes(), "transfer")
	}
	require.True(t, hasTransferScope())
	f.write(setScopes("a", "read"))
	target := maps.Clone(f.Rows)
	f.write(deleteToken(parentID))
	f.openJob(operator, "job", nil)
	f.write(setScopes("a", "read", "transfer"))
	require.False(t, hasTransferScope())
	report := f.completeJob("job", target)
	require.False(t, hasTransferScope())
	require.Equal(t, parentID, report.GetKeptWrites()[1].GetTokenId())
}

func TestAddedScopeKeepsNoTokenDeletedThatCannotHaveAChildWithIt(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a", "read", "transfer"))
	ids := []string{f.issue("a", time.Hour, "read")}
	f.write(setScopes("a", "read"))
	ids = append(ids, f.issue("a", time.Hour))
	target := maps.Clone(f.Rows)
	f.write(deleteToken(ids[0]), deleteToken(ids[1]))
	require.EqualValues(t, 2, f.restoreAll(target, setScopes("a", "read", "transfer")).GetTokensRecreated())
}

func TestAddedScopeKeepsNoChildlessTokenDeleted(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a", "read", "transfer"))
	id := f.issue("a", time.Hour)
	f.write(setScopes("a", "read"))
	target := maps.Clone(f.Rows)
	f.write(deleteToken(id))
	f.restoreAll(target, setScopes("a", "read", "transfer"))
	require.Equal(t, stateActive, f.getToken(id).GetState())
}

func TestParentStaysDeletedOnlyIfADescendantNamesTheAddedScope(t *testing.T) {
	for name, test := range map[string]struct {
		withdrawnCount int
		addedScope     string
		isRecreated    bool
	}{
		"named scope":                    {withdrawnCount: 1, addedScope: "withdrawn-0"},
		"other scope":                    {withdrawnCount: 1, addedScope: "other", isRecreated: true},
		"other scope at the limit":       {withdrawnCount: registry.MaxScopeCount, addedScope: "other", isRecreated: true},
		"named scope above the limit":    {withdrawnCount: registry.MaxScopeCount + 2, addedScope: "withdrawn-0"},
		"no added scope above the limit": {withdrawnCount: registry.MaxScopeCount + 2, addedScope: "read", isRecreated: true},
	} {
		f := newFixture(t)
		f.write(createAccount("a"))
		ids := f.issueChain(func() {})
		for index := range test.withdrawnCount {
			scope := fmt.Sprint("withdrawn-", index)
			f.write(setScopes("a", scope))
			f.write(wrapRequest(&tessalyv1.IssueTokenRequest{Account: "a", TokenId: f.generateID("a", time.Hour), ParentTokenId: ids[1], Scopes: []string{scope}}))
		}
		f.write(setScopes("a", "read"))
		target := maps.Clone(f.Rows)
		f.write(deleteToken(ids[0]))
		f.restoreAll(target, setScopes("a", test.addedScope))
		require.Equal(t, test.isRecreated, f.getToken(ids[0]) != nil, name)
	}
}

// Whatever clients write between its steps, a job makes only those tokens valid that were valid at the target time.
func TestRestoreStepValidatesOnlyTokensOfTheTargetTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type state struct {
			rows     registrytest.Rows
			isActive map[string]bool
		}
		f := newFixture(t)
		f.write(createAccount("a"))
		var checkpoints []registrytest.Rows
		ids := f.issueChain(func() { checkpoints = append(checkpoints, maps.Clone(f.Rows)) })
		readState := func(rows registrytest.Rows) state {
			live, result := f.Rows, state{maps.Clone(rows), map[string]bool{}}
			f.Rows = rows
			for _, id := range ids {
				result.isActive[id] = f.getToken(id).GetState() == stateActive
			}
			f.Rows = live
			return result
		}
		// The operation may be rejected.
		writeRandomly := func(t *rapid.T) {
			id := rapid.SampledFrom(ids).Draw(t, "token_id")
			f.submit(operator, "", rapid.SampledFrom([]*tessalyv1.Operation{
				setTokenDocument(id, fmt.Sprint(f.Sequence)), deleteToken(id), setTokenDocument(id, ""), setDisabled("a", true), setDisabled("a", false),
			}).Draw(t, "operation"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"write":  writeRandomly,
			"delete": func(t *rapid.T) { f.submit(operator, "", deleteToken(rapid.SampledFrom(ids).Draw(t, "token_id"))) },
			"restore": func(t *rapid.T) {
				target := readState(checkpoints[rapid.IntRange(0, len(checkpoints)-1).Draw(t, "checkpoint")])
				jobID := fmt.Sprint("job-", f.Sequence)
				f.openJob(operator, jobID, nil)
				granted := readState(f.Rows).isActive
				for _, step := range f.computeSteps(target.rows) {
					for range rapid.IntRange(0, 2).Draw(t, "write_count") {
						writeRandomly(t)
					}
					before := readState(f.Rows)
					require.Nil(t, f.applySteps(jobID, step).GetError())
					for id, isActive := range readState(f.Rows).isActive {
						granted[id] = granted[id] || before.isActive[id]
						require.True(t, !isActive || granted[id] || target.isActive[id], "token_id=%s", id)
					}
				}
				f.finishJob(jobID)
			},
			"": func(*rapid.T) { checkpoints = append(checkpoints, maps.Clone(f.Rows)) },
		})
	})
}
