package tests

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/dataset"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	modelNameCount  = 12
	modelRoundCount = 12
	// sweepClockStep exceeds the time for which a shard keeps the tokens and documents of a deleted account.
	sweepClockStep = 25 * time.Hour
)

// modelWriteCounts is the number of writes before each restore, in rotation.
var modelWriteCounts = []int{80, 30, 30, 0}

var restoreSeeds = flag.String("restore-seeds", "1,2", "comma-separated seeds of TestRestoreEqualsModel")

type modelAccount struct {
	uid      uint64
	scopes   []string
	disabled bool
	document string
	// tokens maps token IDs to documents. It is replaced, never modified.
	tokens map[string]string
}

// modelState is the restorable state from time on.
type modelState struct {
	time      time.Time
	accounts  map[string]modelAccount
	isRestore bool
}

type modelToken struct {
	client.WriteResult
	account   string
	isRevoked bool
}

// restoreModel is the reference: a restore copies a range from an earlier state, and revocations are not state.
type restoreModel struct {
	*restoreCluster
	random   *rand.Rand
	accounts map[string]modelAccount
	states   []modelState
	// issued holds every token so far, and uids every UID of each name.
	issued      []*modelToken
	uids        map[string][]uint64
	revokedUIDs map[uint64]bool
}

func TestRestoreEqualsModel(t *testing.T) {
	t.Parallel()
	for text := range strings.SplitSeq(*restoreSeeds, ",") {
		t.Run("seed="+text, func(t *testing.T) {
			seed, err := strconv.ParseUint(text, 10, 64)
			require.NoError(t, err)
			m := &restoreModel{
				restoreCluster: startRestoreCluster(t, devcluster.Options{}), random: rand.New(rand.NewPCG(seed, 0)),
				accounts: map[string]modelAccount{}, uids: map[string][]uint64{}, revokedUIDs: map[uint64]bool{},
			}
			m.recordState(m.commitWrite(client.CreateAccount{Name: "start"}).CommitTime)
			for round := range modelRoundCount {
				for range modelWriteCounts[round%len(modelWriteCounts)] {
					m.writeRandomly()
				}
				if round == modelRoundCount/2 {
					m.deleteAllAndSweep()
				}
				m.restoreRandomly()
				m.requireEqualState()
			}
			require.Positive(t, m.refutedCount.Load())
		})
	}
}

func formatModelName(index int) string { return fmt.Sprintf("model/%d/%d", index/4, index%4) }

func (m *restoreModel) recordState(instant time.Time) {
	m.states = append(m.states, modelState{time: instant, accounts: maps.Clone(m.accounts)})
}

// tryWrite calls apply if the operation commits. Which operations are rejected is not this model's concern.
func (m *restoreModel) tryWrite(operation client.Operation, apply func(client.WriteResult)) {
	result, err := m.operator.Write(m.ctx, operation)
	if err != nil {
		require.Equal(m.t, client.OutcomeRejected, client.OutcomeOf(err), "%T: %v", operation, err)
		return
	}
	apply(result)
	m.recordState(result.CommitTime)
}

// generateDocument returns varied data, and for one write in eight a document at a boundary of a stored format.
func (m *restoreModel) generateDocument() string {
	generator, index, shapes := dataset.Generator{Seed: 1}, m.random.Uint64(), dataset.BoundaryShapes()
	if m.random.IntN(8) == 0 {
		return string(generator.BuildDocument(index, shapes[m.random.IntN(len(shapes))]))
	}
	return string(generator.Document(index))
}

func (m *restoreModel) writeRandomly() {
	name, document := formatModelName(m.random.IntN(modelNameCount)), m.generateDocument()
	account, exists := m.accounts[name]
	scopes := [][]string{nil, {"a"}, {"a", "b"}}[m.random.IntN(3)]
	storeAccount := func(client.WriteResult) { m.accounts[name] = account }
	switch choice := m.random.IntN(20); {
	case choice == 0:
		m.revokeRandomly(name)
	case choice < 3 && len(m.issued) > 0:
		token := m.issued[m.random.IntN(len(m.issued))]
		m.tryWrite(client.RevokeToken{TokenID: token.TokenID}, func(client.WriteResult) { m.markRevoked(token) })
	case !exists:
		m.tryWrite(client.CreateAccount{Name: name, Scopes: scopes, Document: []byte(document)}, func(result client.WriteResult) {
			m.accounts[name], m.uids[name] = modelAccount{uid: result.AccountUID, scopes: scopes, document: document}, append(m.uids[name], result.AccountUID)
		})
	case choice < 6:
		m.tryWrite(client.DeleteAccount{Name: name}, func(client.WriteResult) { delete(m.accounts, name) })
	case choice < 8:
		account.scopes, account.disabled = scopes, m.random.IntN(4) == 0
		m.tryWrite(client.UpdateAccount{Name: name, Scopes: &scopes, Disabled: &account.disabled}, storeAccount)
	case choice < 10:
		account.document = document
		m.tryWrite(client.UpdateAccount{Name: name, Document: new([]byte(document))}, storeAccount)
	default:
		m.writeTokenRandomly(name, document)
	}
}

func (m *restoreModel) writeTokenRandomly(name, document string) {
	account, tokens := m.accounts[name], map[string]string{}
	maps.Copy(tokens, account.tokens)
	account.tokens = tokens
	addToken := func(result client.WriteResult) {
		tokens[result.TokenID], m.accounts[name] = document, account
		m.issued = append(m.issued, &modelToken{WriteResult: result, account: name})
	}
	owned := slices.DeleteFunc(slices.Clone(m.issued), func(token *modelToken) bool { _, isOwned := tokens[token.TokenID]; return !isOwned })
	choice := m.random.IntN(6)
	if len(owned) == 0 || choice < 2 {
		m.tryWrite(client.IssueToken{Account: name, TTL: longTokenTTL, Document: []byte(document)}, addToken)
		return
	}
	switch token := owned[m.random.IntN(len(owned))]; choice {
	case 2:
		document = tokens[token.TokenID]
		m.tryWrite(client.RotateToken{TokenID: token.TokenID, TTL: longTokenTTL}, func(result client.WriteResult) {
			m.markRevoked(token)
			addToken(result)
		})
	case 3:
		delete(tokens, token.TokenID)
		m.tryWrite(client.DeleteToken{TokenID: token.TokenID}, func(client.WriteResult) { m.accounts[name] = account })
	default:
		tokens[token.TokenID] = document
		m.tryWrite(client.UpdateToken{TokenID: token.TokenID, Document: []byte(document)}, func(client.WriteResult) { m.accounts[name] = account })
	}
}

func (m *restoreModel) revokeRandomly(name string) {
	switch m.random.IntN(3) {
	case 0:
		m.commitWrite(client.RevokeAccount{Name: name})
		for _, uid := range m.uids[name] {
			m.revokedUIDs[uid] = true
		}
	case 1:
		m.commitWrite(client.RevokeAccountTokens{Account: name})
	default:
		name = name[:len(name)-1]
		m.commitWrite(client.RevokePrefix{Prefix: name})
	}
	for _, token := range m.issued {
		if strings.HasPrefix(token.account, name) {
			m.markRevoked(token)
		}
	}
}

func (m *restoreModel) markRevoked(token *modelToken) {
	if !token.isRevoked {
		token.isRevoked = true
		m.watchRevoked(token.Token)
	}
}

// deleteAllAndSweep deletes every account, and steps the clocks until the sweep has removed all of their tokens.
func (m *restoreModel) deleteAllAndSweep() {
	for _, name := range slices.Sorted(maps.Keys(m.accounts)) {
		m.tryWrite(client.DeleteAccount{Name: name}, func(client.WriteResult) { delete(m.accounts, name) })
	}
	m.setLiveClockOffset(sweepClockStep)
	for _, token := range m.issued {
		if m.accounts[token.account].uid == token.AccountUID {
			continue
		}
		m.waitUntil(func() error {
			if _, err := m.operator.GetToken(m.ctx, token.TokenID); client.ReasonOf(err) != client.ReasonNotFound {
				return errors.Join(fmt.Errorf("token_id=%s has not been swept", token.TokenID), err)
			}
			return nil
		})
	}
}

// restoreRandomly restores a random range to the first or the last nanosecond of a random state.
func (m *restoreModel) restoreRandomly() {
	index := m.random.IntN(len(m.states))
	state, target := m.states[index], m.states[index].time
	// A restore changes the state over an interval, so only a write's commit time ends the previous state.
	if m.random.IntN(2) == 0 && index+1 < len(m.states) && !m.states[index+1].isRestore {
		target = m.states[index+1].time.Add(-1)
	}
	first := m.random.IntN(modelNameCount / 2)
	end := first + 1 + m.random.IntN(modelNameCount-first)
	job := m.runner.runRestoreCommand(exitSuccess, "run", "--yes", "--start", formatModelName(first), "--end", formatModelName(end), "--to", formatTime(target))
	m.t.Logf("restored names [%d, %d) to state %d of %d: %+v", first, end, index, len(m.states), job.restoreCounts)
	for number := first; number < end; number++ {
		name := formatModelName(number)
		if delete(m.accounts, name); state.accounts[name].uid != 0 {
			m.accounts[name] = state.accounts[name]
		}
	}
	m.recordState(job.CloseTime)
	m.states[len(m.states)-1].isRestore = true
}

func (m *restoreModel) requireEqualState() {
	require.Equal(m.t, slices.Sorted(maps.Keys(m.accounts)), m.listAccountNames("model/"))
	for name, expected := range m.accounts {
		actual, err := m.operator.GetAccount(m.ctx, name)
		require.NoError(m.t, err)
		expectedState := client.StateActive
		if m.revokedUIDs[expected.uid] {
			expectedState = client.StateRevoked
		} else if expected.disabled {
			expectedState = client.StateDisabled
		}
		require.Equal(m.t, fmt.Sprint(expected.uid, expected.scopes, expectedState, " ", expected.document),
			fmt.Sprint(actual.UID, actual.Scopes, actual.State, " ", string(actual.Document)), "account=%s", name)
	}
	for _, token := range m.issued {
		account := m.accounts[token.account]
		document, exists := account.tokens[token.TokenID]
		result, err := m.operator.Check(m.ctx, token.Token)
		require.NoError(m.t, err)
		require.Equal(m.t, exists && !account.disabled && !token.isRevoked, result.Valid, "token of account=%s: %+v", token.account, result)
		if account.uid != token.AccountUID {
			continue
		}
		actual, err := m.operator.GetToken(m.ctx, token.TokenID)
		if require.Equal(m.t, exists, client.ReasonOf(err) != client.ReasonNotFound, "token of account=%s: %v", token.account, err); exists {
			require.NoError(m.t, err)
			require.Equal(m.t, document, string(actual.Document), "token of account=%s", token.account)
		}
	}
}
