package registry_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
)

var modelNames = []string{"a", "a/b", "c"}

const longLifetime = 80 * 24 * time.Hour

// comparison runs the same history on a shard and on the reference model.
type comparison struct {
	*fixture
	model *model
	// ids holds every generated ID, issued or not, by the name that it was generated for.
	ids         map[string][]string
	checkpoints []checkpoint
	jobCount    int
}

type checkpoint struct {
	rows  registrytest.Rows
	state modelState
}

func (c *comparison) drawNewID(t *rapid.T, name string) string {
	id := c.generateID(name, rapid.SampledFrom([]time.Duration{longLifetime, longLifetime, 2 * time.Hour}).Draw(t, "lifetime"))
	c.ids[name] = append(c.ids[name], id)
	return id
}

func (c *comparison) drawID(t *rapid.T, name string) string {
	if index := rapid.IntRange(0, len(c.ids[name])).Draw(t, "id_index"); index < len(c.ids[name]) {
		return c.ids[name][index]
	}
	return c.drawNewID(t, name)
}

func (c *comparison) drawOperation(t *rapid.T, name string) *tessalyv1.Operation {
	scopes := rapid.SampledFrom([][]string{nil, {"read"}, {"read", "write"}})
	documents := rapid.SampledFrom([]string{"first", "second", ""})
	// Repeated kinds are drawn more often, so that most histories have valid tokens.
	kinds := []string{"issue", "create", "delete_token", "issue", "delete", "scopes", "create", "document", "token_document", "issue", "disable", "rotate", "reissue"}
	switch rapid.SampledFrom(kinds).Draw(t, "kind") {
	case "create":
		return createAccount(name, scopes.Draw(t, "scopes")...)
	case "scopes":
		return setScopes(name, scopes.Draw(t, "scopes")...)
	case "disable":
		return setDisabled(name, rapid.Bool().Draw(t, "disabled"))
	case "document":
		return setAccountDocument(name, documents.Draw(t, "document"))
	case "delete":
		return deleteAccount(name)
	case "token_document":
		return setTokenDocument(c.drawID(t, name), documents.Draw(t, "document"))
	case "delete_token":
		return deleteToken(c.drawID(t, name))
	case "rotate":
		return rotateToken(c.drawID(t, name), c.drawNewID(t, name))
	case "reissue":
		if id := c.drawID(t, name); !c.model.maySweep(id, c.Now) {
			return issueToken(name, id)
		}
	}
	return issueToken(name, c.drawNewID(t, name))
}

func (c *comparison) runOperations(operations ...*tessalyv1.Operation) {
	unprepared := proto.CloneOf(&tessalyv1.BatchWriteRequest{Operations: operations}).GetOperations()
	outcome, committedCount := c.submit(operator, "", operations...), 0
	for index, result := range outcome.Results {
		expected := c.model.applyOperation(unprepared[index], result, c.Now)
		require.Equal(c.t, expected, result.GetError().GetReason(), "operation %v: error %v", unprepared[index], result.GetError())
		if expected == committed {
			committedCount++
		}
	}
	require.LessOrEqual(c.t, len(outcome.Operations), committedCount)
}

func (c *comparison) runBatch(t *rapid.T, names []string) {
	operations := make([]*tessalyv1.Operation, rapid.IntRange(1, 4).Draw(t, "operation_count"))
	for index := range operations {
		operations[index] = c.drawOperation(t, rapid.SampledFrom(names).Draw(t, "name"))
	}
	c.runOperations(operations...)
}

func (c *comparison) runRevocation(t *rapid.T) {
	name := rapid.SampledFrom(modelNames).Draw(t, "name")
	operation := revokeToken(c.drawID(t, name))
	revocations := []*tessalyv1.Operation{operation, operation, operation, revokeAccountTokens(name), revokePrefix(name), revokeAccount(name)}
	c.runOperations(rapid.SampledFrom(revocations).Draw(t, "revocation"))
}

func (c *comparison) runSweep(t *rapid.T) {
	c.advanceTime(rapid.SampledFrom([]time.Duration{time.Minute, 90 * time.Minute, 25 * time.Hour}).Draw(t, "elapsed"))
	for range rapid.IntRange(1, 4).Draw(t, "step_count") {
		c.stepSweep()
	}
}

// runRestore restores a random range to a random checkpoint. Between batches, clients write to every
// account but the one in progress, revoke anything, and the sweep runs.
func (c *comparison) runRestore(t *rapid.T) {
	target := c.checkpoints[rapid.IntRange(0, len(c.checkpoints)-1).Draw(t, "checkpoint")]
	keyRange := rapid.SampledFrom([]*tessalyv1.KeyRange{{}, {Prefix: "a"}, {Start: "a/", End: "d"}}).Draw(t, "range")
	names, err := registry.ResolveKeyRange(keyRange)
	require.NoError(t, err)
	c.jobCount++
	jobID := fmt.Sprintf("job-%d", c.jobCount)
	require.Nil(t, c.openJob(operator, jobID, keyRange).GetError())
	clear(c.model.written)
	clear(c.model.originals)
	for _, name := range modelNames {
		c.model.fencedUIDs[name] = c.model.accounts[name].uid
	}

	compared := maps.Clone(c.Rows)
	c.runConcurrentWrites(t, "")
	if rapid.Bool().Draw(t, "compare_live_rows") {
		compared = c.Rows
	}
	steps := registrytest.ComputeRestoreSteps(t, target.rows, compared, names)
	pendingNames := slices.DeleteFunc(slices.Clone(modelNames), func(name string) bool { return !names.Contains(name) })
	for end := 0; end < len(steps); {
		// A batch may repeat earlier steps, as after a lost reply.
		start := rapid.IntRange(0, end).Draw(t, "batch_start")
		end = rapid.IntRange(end+1, min(end+3, len(steps))).Draw(t, "batch_end")
		require.Nil(t, c.applySteps(jobID, steps[start:end]...).GetError())
		current := steps[end-1].GetAccount()
		for ; pendingNames[0] < current; pendingNames = pendingNames[1:] {
			c.model.restoreName(pendingNames[0], target.state)
		}
		c.checkIntermediateAccess(current, target.state)
		c.runConcurrentWrites(t, current)
	}
	for _, name := range pendingNames {
		c.model.restoreName(name, target.state)
	}
	require.Nil(t, c.finishJob(jobID).GetError())
	require.Zero(t, c.Rows.Count(logentry.KindFencedWrite)+c.Rows.Count(logentry.KindRestoreFences))
}

func (c *comparison) runConcurrentWrites(t *rapid.T, excludedName string) {
	switch rapid.IntRange(0, 4).Draw(t, "concurrent_write") {
	case 1, 2:
		c.runBatch(t, slices.DeleteFunc(slices.Clone(modelNames), func(name string) bool { return name == excludedName }))
	case 3:
		c.runRevocation(t)
	case 4:
		c.runSweep(t)
	}
}

// checkIntermediateAccess requires that a partly restored account grants only what it granted before or
// will grant afterwards.
func (c *comparison) checkIntermediateAccess(name string, target modelState) {
	restored := *c.model
	restored.modelState = c.model.clone()
	restored.restoreName(name, target)
	for _, id := range c.ids[name] {
		if c.getToken(id).GetState() == stateActive {
			scopes := c.getAccount(name).GetScopes()
			require.True(c.t, c.model.grantsScopes(id, scopes, c.Now) || restored.grantsScopes(id, scopes, c.Now), "token_id=%s scopes=%v", id, scopes)
		}
	}
}

func (c *comparison) checkRecords(t *rapid.T) {
	for _, name := range modelNames {
		account := c.getAccount(name)
		require.Equal(t, c.model.accounts[name].uid, account.GetUid(), name)
		require.Equal(t, c.model.accounts[name].scopes, account.GetScopes(), name)
		require.Equal(t, c.model.accounts[name].document, string(account.GetDocument()), name)
		require.Equal(t, c.model.getAccountState(name), account.GetState(), name)
		for _, id := range c.ids[name] {
			record := c.getToken(id)
			if c.model.maySweep(id, c.Now) {
				require.NotEqual(t, stateActive, record.GetState(), id)
				if record.GetState() == stateAccountDeleted {
					require.Contains(t, c.model.tokens, id)
					require.Equal(t, c.model.tokens[id], string(record.GetDocument()), id)
				}
				continue
			}
			require.Equal(t, c.model.getTokenState(id), record.GetState(), id)
			require.Equal(t, c.model.tokens[id], string(record.GetDocument()), id)
		}
	}
	c.checkpoints = append(c.checkpoints, checkpoint{maps.Clone(c.Rows), c.model.clone()})
}

// checkNothingLeaks deletes every account and requires that the sweep removes all rows of records.
func (c *comparison) checkNothingLeaks() {
	for _, name := range modelNames {
		c.runOperations(deleteAccount(name))
	}
	requireNoRows := func(elapsed time.Duration, kinds ...logentry.Kind) {
		c.advanceTime(elapsed)
		c.sweep()
		for _, kind := range kinds {
			require.Zero(c.t, c.Rows.Count(kind), "kind=%#x", kind)
		}
	}
	requireNoRows(25*time.Hour, logentry.KindToken, logentry.KindTokenDocument, logentry.KindAccountDocument, logentry.KindDeletedAccount)
	requireNoRows(longLifetime, logentry.KindTokenMarker, logentry.KindTokenRevocation)
}

// Random writes, revocations, sweeps, restores and restores of restores must give the results and records
// of the reference model.
func TestHistoryEqualsReferenceModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &comparison{fixture: newFixture(t), model: newModel(), ids: map[string][]string{}}
		c.ApplyLag = rapid.IntRange(0, 3).Draw(t, "apply_lag")
		c.stepSweep()
		c.checkRecords(t)
		for _, name := range modelNames {
			c.runOperations(createAccount(name, "read"), issueToken(name, c.drawNewID(t, name)))
		}
		t.Repeat(map[string]func(*rapid.T){
			"batch":         func(t *rapid.T) { c.runBatch(t, modelNames) },
			"account_batch": func(t *rapid.T) { c.runBatch(t, modelNames[:1]) },
			"revocation":    c.runRevocation,
			"sweep":         c.runSweep,
			"restore":       c.runRestore,
			"":              c.checkRecords,
		})
		c.checkNothingLeaks()
	})
}
