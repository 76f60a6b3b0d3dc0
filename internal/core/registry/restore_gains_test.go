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

// tokenGrant is a scope that a token grants. An empty scope stands for its being valid.
type tokenGrant struct{ id, scope string }

// grantHistory is a random history of one account.
type grantHistory struct {
	*fixture
	ids []string
	// sources maps a replacement to the rotated token, and a child to its parent, if it was created after the last fence.
	sources map[string]string
	// isIssuedAfterFence has the tokens that were created after the last fence, and have no source.
	isIssuedAfterFence map[string]bool
}

func (h *grantHistory) listGrants(rows registrytest.Rows) map[tokenGrant]bool {
	live, grants := h.Rows, map[tokenGrant]bool{}
	h.Rows = rows
	defer func() { h.Rows = live }()
	for _, id := range h.ids {
		if record := h.getToken(id); record.GetState() == stateActive {
			grants[tokenGrant{id, ""}] = true
			for _, scope := range h.getAccount("a").GetScopes() {
				if len(record.GetScopes()) == 0 || slices.Contains(record.GetScopes(), scope) {
					grants[tokenGrant{id, scope}] = true
				}
			}
		}
	}
	return grants
}

// writeRandomly submits an operation that may be rejected.
func (h *grantHistory) writeRandomly(t *rapid.T) {
	scopes := rapid.SampledFrom([][]string{nil, {"read"}, {"transfer"}, {"read", "transfer"}}).Draw(t, "scopes")
	id, newID := rapid.SampledFrom(h.ids).Draw(t, "token_id"), h.generateID("a", time.Hour)
	operation := rapid.SampledFrom([]*tessalyv1.Operation{
		setScopes("a", scopes...), deleteToken(id), rotateToken(id, newID), setTokenDocument(id, fmt.Sprint(h.Sequence)), issueToken("a", newID, scopes...),
		wrapRequest(&tessalyv1.IssueTokenRequest{Account: "a", TokenId: newID, ParentTokenId: id, Scopes: scopes}),
		setScopes("a", scopes...), setDisabled("a", false), setDisabled("a", len(scopes) == 2),
	}).Draw(t, "operation")
	if h.submit(operator, "", operation).Results[0].GetError() != nil || h.getToken(newID) == nil {
		return
	}
	h.ids = append(h.ids, newID)
	if operation.GetRotateToken() != nil || operation.GetIssueToken().GetParentTokenId() != "" {
		h.sources[newID] = id
	} else {
		h.isIssuedAfterFence[newID] = true
	}
}

// isAllowed reports whether a step may add grant. target has the grants of the target time, and known also those that writes have given.
func (h *grantHistory) isAllowed(grant tokenGrant, known, target map[tokenGrant]bool) bool {
	source, hasSource := h.sources[grant.id]
	switch {
	case known[grant], h.isIssuedAfterFence[grant.id]:
		return true
	case hasSource:
		return h.isAllowed(tokenGrant{source, grant.scope}, known, target)
	default:
		// A token of the target time that names no scope follows its account.
		return target[tokenGrant{grant.id, ""}] && len(h.getToken(grant.id).GetScopes()) == 0
	}
}

func (h *grantHistory) runRestore(t *rapid.T, targetRows registrytest.Rows) {
	jobID, target := fmt.Sprint("job-", h.Sequence), h.listGrants(targetRows)
	h.openJob(operator, jobID, nil)
	clear(h.sources)
	clear(h.isIssuedAfterFence)
	known, compared := h.listGrants(h.Rows), maps.Clone(h.Rows)
	maps.Copy(known, target)
	writeConcurrently := func(maxCount int) {
		for range rapid.IntRange(0, maxCount).Draw(t, "write_count") {
			h.writeRandomly(t)
			maps.Copy(known, h.listGrants(h.Rows))
		}
	}
	if writeConcurrently(4); rapid.Bool().Draw(t, "compare_live_rows") {
		compared = h.Rows
	}
	for _, step := range registrytest.ComputeRestoreSteps(t, targetRows, compared, registry.NameRange{}) {
		writeConcurrently(1)
		require.Nil(t, h.applySteps(jobID, step).GetError())
		for grant := range h.listGrants(h.Rows) {
			require.True(t, h.isAllowed(grant, known, target), "token_id=%s scope=%q", grant.id, grant.scope)
		}
	}
	h.finishJob(jobID)
}

// Whatever clients write between its steps, a job gives a token only access that it, or the token from which it derives, has had.
func TestRestoreStepGrantsNoNewAccess(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := &grantHistory{fixture: newFixture(t), sources: map[string]string{}, isIssuedAfterFence: map[string]bool{}}
		h.write(createAccount("a", "read", "transfer"))
		checkpoints := []registrytest.Rows{maps.Clone(h.Rows)}
		parentID := h.issue("a", time.Hour)
		child := &tessalyv1.IssueTokenRequest{Account: "a", TokenId: h.generateID("a", time.Hour), ParentTokenId: parentID, Scopes: []string{"transfer"}}
		h.ids = []string{parentID, h.write(wrapRequest(child)).GetTokenId()}
		t.Repeat(map[string]func(*rapid.T){
			"write":       h.writeRandomly,
			"other_write": h.writeRandomly,
			"restore": func(t *rapid.T) {
				h.runRestore(t, checkpoints[rapid.IntRange(0, len(checkpoints)-1).Draw(t, "checkpoint")])
			},
			"": func(*rapid.T) { checkpoints = append(checkpoints, maps.Clone(h.Rows)) },
		})
	})
}
