// Package model is the sequential specification of one account name and its tokens. It is derived from
// docs/semantics.md, and shares no code with the servers.
package model

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// account is the record under the name. uid and revision are zero while no response has revealed them.
type account struct {
	// incarnation counts the creations under the name, from 1. Zero means that there is no account.
	incarnation     int
	uid, revision   uint64
	scope, document string
	isDisabled      bool
}

type token struct {
	id string
	// incarnation is that of the account on which the token was issued, or zero if it never was.
	incarnation int
	exists      bool
	document    string
	// scope and audience are the lists that the token names.
	scope, audience string
	// isRevoked is set by a revocation of the ID, and isCovered by one of the account, name or prefix.
	isRevoked, isCovered bool
	// lostReplacementID is set while the only revocation of the ID is the merged one of a rotation to that token.
	lostReplacementID string
}

// State is immutable. Its zero value is a name that was never used.
type State struct {
	account         account
	creationCount   int
	revokedThrough  int // The highest revoked incarnation.
	highestRevision uint64
	tokens          []token // Sorted by ID.
}

// Equal reports whether two states are the same.
func (s State) Equal(other State) bool {
	return s.account == other.account && s.creationCount == other.creationCount && s.revokedThrough == other.revokedThrough &&
		s.highestRevision == other.highestRevision && slices.Equal(s.tokens, other.tokens)
}

var hashSeed = maphash.MakeSeed()

// Hash returns the same value for equal states, within one process.
func (s State) Hash() uint64 {
	sum := maphash.Comparable(hashSeed, s.account)
	for _, element := range s.tokens {
		sum += maphash.Comparable(hashSeed, element)
	}
	return sum
}

// Step returns the state after an operation, and whether the operation's response is allowed in s.
// A write with an unknown outcome takes effect if it can; a caller represents the alternative by ordering it last.
func (s State) Step(event *history.Event) (State, bool) {
	if event.Kind.IsRead() {
		return s.read(event)
	}
	canCommit, canReject := s.evaluate(event.Kind, event.Request)
	switch {
	case event.Outcome == history.Rejected:
		return s, canReject
	case !canCommit:
		return s, event.Outcome == history.Unknown
	case event.Kind == history.CreateAccount || event.Kind == history.UpdateAccount:
		return s.Apply(event), event.Outcome == history.Unknown || s.isNextRevision(event)
	default:
		return s.Apply(event), true
	}
}

func (s State) isNextRevision(event *history.Event) bool {
	return event.Result.Revision > s.highestRevision || event.Kind == history.CreateAccount ||
		// An update that changes no field may keep the revision.
		event.Result.Revision == s.highestRevision && event.Request.Scope == "" && event.Request.Document == ""
}

// evaluate returns the outcomes that the documentation allows. Both are allowed where it is silent.
func (s State) evaluate(kind history.Kind, request history.Request) (canCommit, canReject bool) {
	accountState, tokenState := s.GetAccountState(), s.GetTokenState(request.TokenID)
	switch kind {
	case history.CreateAccount:
		canCommit = accountState == history.StateAbsent
	case history.UpdateAccount, history.DeleteAccount:
		isConditional := request.ExpectedRevision != 0
		isMismatch := isConditional && s.account.revision != 0 && s.account.revision != request.ExpectedRevision
		isRevoked := accountState == history.StateRevoked && kind == history.UpdateAccount
		isEnablingRevoked := isRevoked && request.Enable
		canCommit = accountState != history.StateAbsent && !isMismatch && !isEnablingRevoked
		canReject = isRevoked || isConditional && s.account.revision == 0
	case history.IssueToken:
		canCommit = accountState == history.StateActive && s.isUnused(request.NewTokenID) && isSubset(request.Scope, s.account.scope)
	case history.RotateToken:
		canCommit = s.omitLostRotation(request).GetTokenState(request.TokenID) == history.StateActive && s.isUnused(request.NewTokenID)
		canReject = !isSubset(s.getToken(request.TokenID).scope, s.account.scope)
	case history.UpdateToken, history.DeleteToken:
		canCommit = s.getToken(request.TokenID).exists
		canReject = tokenState == history.StateRevoked || tokenState == history.StateAccountDeleted
	case history.RevokeAccount, history.RevokeAccountTokens:
		canCommit, canReject = true, s.creationCount == 0
	default:
		canCommit = true
	}
	return canCommit, canReject || !canCommit
}

// omitLostRotation returns the state without the merged revocation of an earlier attempt of the rotation.
func (s State) omitLostRotation(rotation history.Request) State {
	if lostID := s.getToken(rotation.TokenID).lostReplacementID; lostID != "" && lostID == rotation.NewTokenID {
		s.tokens = slices.Clone(s.tokens)
		s.editToken(rotation.TokenID).isRevoked = false
	}
	return s
}

// Apply returns the state after a write, without testing whether the write is allowed.
func (s State) Apply(event *history.Event) State {
	request := event.Request
	s.tokens = slices.Clone(s.tokens)
	switch event.Kind {
	case history.CreateAccount:
		s.creationCount++
		s.account, s.highestRevision = account{incarnation: s.creationCount, uid: event.Result.AccountUID}, 0
		s.updateAccount(event)
	case history.UpdateAccount:
		s.updateAccount(event)
	case history.DeleteAccount:
		s.account, s.highestRevision = account{}, 0
	case history.IssueToken:
		s.issueToken(request.NewTokenID, token{document: request.Document, scope: request.Scope, audience: request.Audience})
	case history.RotateToken:
		s.editToken(request.TokenID).isRevoked = true
		s.issueToken(request.NewTokenID, s.getToken(request.TokenID))
	case history.UpdateToken:
		s.editToken(request.TokenID).document = request.Document
	case history.DeleteToken:
		deleted := s.editToken(request.TokenID)
		deleted.exists, deleted.document = false, ""
	case history.RevokeToken:
		// Only the merged revocation of a rotation has a NewTokenID. It changes nothing if the ID is revoked already.
		if revoked := s.editToken(request.TokenID); !revoked.isRevoked || request.NewTokenID == "" {
			revoked.isRevoked, revoked.lostReplacementID = true, request.NewTokenID
		}
	case history.RevokeAccount:
		// The documentation does not say whether this changes the revision.
		s.revokedThrough, s.account.revision = s.creationCount, 0
		s.coverTokens()
	default:
		s.coverTokens()
	}
	return s
}

func (s *State) updateAccount(event *history.Event) {
	s.account.scope = cmp.Or(event.Request.Scope, s.account.scope)
	s.account.document = cmp.Or(event.Request.Document, s.account.document)
	s.account.isDisabled = event.Request.Disable || s.account.isDisabled && !event.Request.Enable
	s.account.revision = event.Result.Revision
	s.highestRevision = max(s.highestRevision, event.Result.Revision)
}

func (s *State) issueToken(id string, source token) {
	issued := s.editToken(id)
	issued.incarnation, issued.exists, issued.document = s.account.incarnation, true, source.document
	issued.scope, issued.audience = source.scope, source.audience
}

func (s *State) coverTokens() {
	for index := range s.tokens {
		s.tokens[index].isCovered = s.tokens[index].incarnation != 0
	}
}

func (s State) findToken(id string) (int, bool) {
	return slices.BinarySearchFunc(s.tokens, id, func(candidate token, id string) int { return strings.Compare(candidate.id, id) })
}

func (s State) getToken(id string) token {
	if index, isFound := s.findToken(id); isFound {
		return s.tokens[index]
	}
	return token{}
}

// editToken requires that s.tokens is not shared.
func (s *State) editToken(id string) *token {
	index, isFound := s.findToken(id)
	if !isFound {
		s.tokens = slices.Insert(s.tokens, index, token{id: id})
	}
	return &s.tokens[index]
}

func (s State) isUnused(id string) bool { return s.getToken(id) == token{} }

// GetAccountState returns the state that a read of the account reports.
func (s State) GetAccountState() history.State {
	switch {
	case s.account.incarnation == 0:
		return history.StateAbsent
	case s.account.incarnation <= s.revokedThrough:
		return history.StateRevoked
	case s.account.isDisabled:
		return history.StateDisabled
	default:
		return history.StateActive
	}
}

// GetTokenState returns the answer to a check. The cases are the rows of the documented validity table.
func (s State) GetTokenState(id string) history.State {
	switch found := s.getToken(id); {
	case found.isRevoked:
		return history.StateRevoked
	case !found.exists:
		return history.StateAbsent
	case found.isCovered:
		return history.StateRevoked
	case found.incarnation != s.account.incarnation:
		return history.StateAccountDeleted
	default:
		return s.GetAccountState()
	}
}

// Predict returns the result of a read. AccountUID and Revision are zero if they are unknown or not compared.
func (s State) Predict(kind history.Kind, tokenID string) history.Result {
	switch state := s.GetTokenState(tokenID); {
	case kind == history.Check && state == history.StateActive:
		return history.Result{State: state, AccountUID: s.account.uid, Scope: s.getGrantedScopes(tokenID)}
	case kind == history.Check:
		return history.Result{State: state}
	case kind == history.RepeatImport && (state == history.StateRevoked || s.getToken(tokenID).isCovered):
		return history.Result{State: history.StateRevoked}
	case kind == history.RepeatImport && (state == history.StateActive || state == history.StateDisabled):
		return history.Result{State: history.StateActive}
	case kind == history.GetToken && s.getToken(tokenID).exists:
		found := s.getToken(tokenID)
		return history.Result{State: state, Document: found.document, Scope: found.scope, Audience: found.audience}
	case kind == history.GetAccount:
		return history.Result{
			State: s.GetAccountState(), AccountUID: s.account.uid, Revision: s.account.revision,
			Scope: s.account.scope, Document: s.account.document,
		}
	case kind == history.ListTokens && s.account.incarnation != 0:
		var ids []string
		for _, candidate := range s.tokens {
			if candidate.exists && candidate.incarnation == s.account.incarnation {
				ids = append(ids, candidate.id)
			}
		}
		return history.Result{TokenIDs: strings.Join(ids, " ")}
	default:
		return history.Result{State: history.StateAbsent}
	}
}

// read compares a read with its prediction, and learns the UID and the revision if they were unknown.
func (s State) read(event *history.Event) (State, bool) {
	actual := event.Result
	if event.Kind == history.Check && s.GetTokenState(event.Request.TokenID) == history.StateActive {
		if reasons := s.listUnmetRequirements(event.Request); len(reasons) > 0 {
			return s, actual.State == history.StateInvalid || actual.State == history.StateUnmetRequirement || slices.Contains(reasons, actual.State)
		}
	}
	if event.Kind == history.Check && actual.State == history.StateInvalid {
		return s, s.GetTokenState(event.Request.TokenID) != history.StateActive
	}
	if s.account.incarnation != 0 {
		s.account.uid = cmp.Or(s.account.uid, actual.AccountUID)
		if s.account.revision == 0 && actual.Revision != 0 && actual.Revision >= s.highestRevision {
			s.account.revision, s.highestRevision = actual.Revision, actual.Revision
		}
	}
	return s, s.Predict(event.Kind, event.Request.TokenID) == actual
}

// HasSameAccount reports whether the name has the same UID in both states, or is unused in both.
func (s State) HasSameAccount(other State) bool {
	return s.account.incarnation == other.account.incarnation
}

// Restore returns the records of target, an earlier state, under the revocations of s.
func (s State) Restore(target State) State {
	previous := s.account
	s.account, s.tokens = target.account, slices.Clone(s.tokens)
	s.account.revision = 0
	if previous.incarnation != s.account.incarnation {
		s.highestRevision = 0
	}
	for index := range s.tokens {
		earlier := target.getToken(s.tokens[index].id)
		s.tokens[index].exists, s.tokens[index].document = earlier.exists, earlier.document
	}
	return s
}
