package registry_test

import (
	"maps"
	"slices"
	"strings"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
)

// The reference model has no rows, sequences, markers or sweep. A revocation marks every credential
// that it covers, and a restore copies records from an earlier state.

type modelAccount struct {
	uid      uint64
	scopes   []string
	disabled bool
	document string
}

func (a modelAccount) isWithin(other modelAccount) bool {
	return a.disabled || !other.disabled && !slices.ContainsFunc(a.scopes, func(scope string) bool { return !slices.Contains(other.scopes, scope) })
}

type modelOwner struct {
	name string
	uid  uint64
}

// modelState is what a restore returns to.
type modelState struct {
	accounts map[string]modelAccount
	// tokens maps the ID of each existing token to its document.
	tokens map[string]string
}

func (s modelState) clone() modelState {
	return modelState{maps.Clone(s.accounts), maps.Clone(s.tokens)}
}

type model struct {
	modelState
	owners        map[string]modelOwner
	uidsByName    map[string][]uint64
	revokedUIDs   map[uint64]bool
	revokedTokens map[string]bool
	rotatedTokens map[string]bool
	// written holds each token ID, name, "ID document" and "name field" that was written after the last fence.
	written map[string]bool
	// fencedUIDs holds the UID of each name at the last fence.
	fencedUIDs map[string]uint64
	// originals maps each replacement since the last fence to the token from before it with which its rotations began.
	originals map[string]string
}

func newModel() *model {
	return &model{
		modelState: modelState{map[string]modelAccount{}, map[string]string{}},
		owners:     map[string]modelOwner{}, uidsByName: map[string][]uint64{},
		revokedUIDs: map[uint64]bool{}, revokedTokens: map[string]bool{}, written: map[string]bool{}, fencedUIDs: map[string]uint64{},
		originals: map[string]string{}, rotatedTokens: map[string]bool{},
	}
}

func (m *model) getAccountState(name string) tessalyv1.RecordState {
	switch account, exists := m.accounts[name]; {
	case !exists:
		return stateAbsent
	case m.revokedUIDs[account.uid]:
		return stateRevoked
	case account.disabled:
		return stateDisabled
	default:
		return stateActive
	}
}

// maySweep reports whether a token is invalid, and its rows may or may not have been removed.
func (m *model) maySweep(idText string, now time.Time) bool {
	id, _ := token.ParseID(idText)
	owner, isIssued := m.owners[idText]
	return !id.Expiry().Time().After(now) || (isIssued && m.accounts[owner.name].uid != owner.uid)
}

// getTokenState applies to a token for which maySweep is false.
func (m *model) getTokenState(id string) tessalyv1.RecordState {
	switch _, exists := m.tokens[id]; {
	case !exists:
		return stateAbsent
	case m.revokedTokens[id]:
		return stateRevoked
	default:
		return m.getAccountState(m.owners[id].name)
	}
}

// applyOperation returns the expected outcome of an operation. From the actual result it takes only a
// new UID, and whether the sweep has removed an invalid token.
func (m *model) applyOperation(operation *tessalyv1.Operation, actual *tessalyv1.WriteResult, now time.Time) tessalyv1.ErrorReason {
	switch kind := operation.GetKind().(type) {
	case *tessalyv1.Operation_CreateAccount:
		name := kind.CreateAccount.GetName()
		if m.getAccountState(name) != stateAbsent {
			return alreadyExists
		}
		m.accounts[name] = modelAccount{uid: actual.GetAccountUid(), scopes: kind.CreateAccount.GetScopes()}
		m.uidsByName[name], m.written[name] = append(m.uidsByName[name], actual.GetAccountUid()), true
	case *tessalyv1.Operation_UpdateAccount:
		return m.updateAccount(kind.UpdateAccount)
	case *tessalyv1.Operation_DeleteAccount:
		name := kind.DeleteAccount.GetName()
		if m.getAccountState(name) == stateAbsent {
			return notFound
		}
		delete(m.accounts, name)
		m.written[name] = true
	case *tessalyv1.Operation_IssueToken:
		return m.issueToken(kind.IssueToken.GetAccount(), kind.IssueToken.GetTokenId(), "")
	case *tessalyv1.Operation_RotateToken:
		return m.rotateToken(kind.RotateToken, actual, now)
	case *tessalyv1.Operation_UpdateToken:
		id := kind.UpdateToken.GetTokenId()
		if !m.hasToken(id, actual, now) {
			return notFound
		}
		m.tokens[id], m.written[id+" document"] = string(kind.UpdateToken.GetDocument()), true
	case *tessalyv1.Operation_DeleteToken:
		id := kind.DeleteToken.GetTokenId()
		if !m.hasToken(id, actual, now) {
			return notFound
		}
		delete(m.tokens, id)
		m.written[id] = true
	default:
		m.applyRevocation(operation)
	}
	return committed
}

func (m *model) hasToken(id string, actual *tessalyv1.WriteResult, now time.Time) bool {
	_, exists := m.tokens[id]
	return exists && (actual.GetError().GetReason() != notFound || !m.maySweep(id, now))
}

func (m *model) updateAccount(request *tessalyv1.UpdateAccountRequest) tessalyv1.ErrorReason {
	name := request.GetName()
	account, exists := m.accounts[name]
	switch {
	case !exists:
		return notFound
	case request.Scopes != nil:
		account.scopes, m.written[name+" scopes"] = request.GetScopes().GetScopes(), true
	case request.Document != nil:
		account.document, m.written[name+" document"] = string(request.GetDocument()), true
	case !request.GetDisabled() && m.revokedUIDs[account.uid]:
		return failedPrecondition
	default:
		account.disabled, m.written[name+" disabled"] = request.GetDisabled(), true
	}
	m.accounts[name], m.written[name] = account, true
	return committed
}

func (m *model) issueToken(name, id, document string) tessalyv1.ErrorReason {
	switch _, isIssued := m.owners[id]; {
	case m.getAccountState(name) == stateAbsent:
		return notFound
	case m.getAccountState(name) != stateActive:
		return failedPrecondition
	case isIssued:
		return alreadyExists
	case m.revokedTokens[id]:
		return failedPrecondition
	}
	m.tokens[id], m.owners[id] = document, modelOwner{name, m.accounts[name].uid}
	m.written[id] = true
	return committed
}

func (m *model) rotateToken(request *tessalyv1.RotateTokenRequest, actual *tessalyv1.WriteResult, now time.Time) tessalyv1.ErrorReason {
	id := request.GetTokenId()
	if !m.hasToken(id, actual, now) {
		return notFound
	}
	if m.maySweep(id, now) || m.getTokenState(id) != stateActive {
		return failedPrecondition
	}
	m.revokedTokens[id], m.rotatedTokens[id] = true, true
	if m.originals[request.GetNewTokenId()] = id; m.written[id] {
		m.originals[request.GetNewTokenId()] = m.originals[id]
	}
	return m.issueToken(m.owners[id].name, request.GetNewTokenId(), m.tokens[id])
}

func (m *model) applyRevocation(operation *tessalyv1.Operation) {
	if request := operation.GetRevokeToken(); request != nil {
		m.revokedTokens[request.GetTokenId()] = true
	}
	for _, uid := range m.uidsByName[operation.GetRevokeAccount().GetName()] {
		m.revokedUIDs[uid] = true
	}
	prefix := operation.GetRevokePrefix().GetPrefix()
	for id, owner := range m.owners {
		if owner.name == operation.GetRevokeAccountTokens().GetAccount() || (prefix != "" && strings.HasPrefix(owner.name, prefix)) {
			m.revokedTokens[id] = true
		}
	}
}

// restoreName returns one name to target, except for what was written after the fence.
func (m *model) restoreName(name string, target modelState) {
	live, restored := m.accounts[name], target.accounts[name]
	if m.written[name] && live.uid != restored.uid {
		if restored.uid == 0 && m.fencedUIDs[name] == 0 {
			m.restoreTokens(name, target)
		}
		return
	}
	m.restoreTokens(name, target)
	if restored.uid == 0 {
		delete(m.accounts, name)
		return
	}
	if m.written[name+" scopes"] {
		restored.scopes = live.scopes
	}
	if m.written[name+" disabled"] {
		restored.disabled = live.disabled
	}
	if m.written[name+" document"] {
		restored.document = live.document
	}
	// A mix that grants more than both states do loses the difference to the live one.
	if !restored.isWithin(live) && !restored.isWithin(target.accounts[name]) {
		if restored.disabled = live.disabled; !live.disabled {
			restored.scopes = live.scopes // Of any two lists of the test, one includes the other.
		}
	}
	m.accounts[name] = restored
}

// restoreTokens covers every UID that the name has had.
func (m *model) restoreTokens(name string, target modelState) {
	live, restored := m.accounts[name], target.accounts[name]
	// Of any two lists of the test, one includes the other.
	areScopesKept := live.uid == restored.uid && m.written[name+" scopes"]
	regainsScope := !areScopesKept && len(restored.scopes) > len(live.scopes)
	m.removeReplacements(name, target, regainsScope)
	for id, owner := range m.owners {
		if owner.name != name || m.written[id] {
			continue
		}
		document, existed := target.tokens[id]
		mayGainAccess := !existed && owner.uid == restored.uid && (live.uid != owner.uid || live.disabled || regainsScope)
		if m.written[id+" document"] && !mayGainAccess {
			continue
		}
		isEnableKept := m.written[name+" disabled"] && !live.disabled && live.uid == owner.uid && restored.disabled
		if _, isLive := m.tokens[id]; !isLive && isEnableKept {
			continue
		}
		if existed {
			m.tokens[id] = document
		} else {
			delete(m.tokens, id)
		}
	}
}

// removeReplacements removes the last replacement of each token that target lacks, if the account regains a scope.
func (m *model) removeReplacements(name string, target modelState, regainsScope bool) {
	for id, original := range m.originals {
		owner := m.owners[id]
		if original == "" || !regainsScope || owner.name != name || owner.uid != target.accounts[name].uid || m.rotatedTokens[id] {
			continue
		}
		if _, existed := target.tokens[original]; !existed {
			delete(m.tokens, id)
		}
	}
}

// grantsScopes reports whether the token is valid with exactly these scopes.
func (m *model) grantsScopes(id string, scopes []string, now time.Time) bool {
	return !m.maySweep(id, now) && m.getTokenState(id) == stateActive && slices.Equal(scopes, m.accounts[m.owners[id].name].scopes)
}
