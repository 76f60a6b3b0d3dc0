package loadgen

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/client"
)

// The write mix, in percent. The rest are account operations.
const (
	issuePercent  = 40
	revokePercent = 30
	updatePercent = 25
)

const (
	// maxDrawCount bounds the skewed draws for a writable key, and separately the uniform ones after them.
	maxDrawCount = 32
	// One account operation in temporaryAccountPeriod creates or deletes an account that has no tokens.
	temporaryAccountPeriod = 5
)

// plannedWrite is a write whose "sent" step the model has already taken.
type plannedWrite struct {
	operation client.Operation
	// acknowledge records the acknowledgement in the model. Any goroutine may call it.
	acknowledge func(now time.Duration)
}

// writePlanner chooses writes. One goroutine calls it, which is the only one that starts a change of a
// key. Each queue holds keys that wait for their next write; a key that does not fit keeps its state.
type writePlanner struct {
	load      *Load
	model     *Model
	random    *rand.Rand
	documents documentSource

	// replaceable holds the positions whose next generation is issued. It is kept at replaceableTarget,
	// about a second of revocations, so that revocations keep their schedule when issues stall. That
	// also limits the most popular token to about one replacement per second.
	replaceable       chan int
	replaceableTarget int
	disabledAccounts  chan int
	temporaryAccounts chan string
	// issuesInFlight is indexed by account. The registry rejects an issue on a disabled account, so an
	// issue and a disable of one account never overlap.
	issuesInFlight []atomic.Int32
}

func newWritePlanner(load *Load) *writePlanner {
	model, workload := load.model, load.workload
	target := workload.WriteRate * revokePercent / 100
	if workload.WriteRate == Peak {
		target = workload.Concurrency
	}
	target = min(target, model.dataset.TokenCount/4) + 1
	planner := &writePlanner{
		load:              load,
		model:             model,
		random:            load.newRandom(0),
		documents:         newDocumentSource(model.records, workload.DocumentBytes),
		replaceable:       make(chan int, target+maxInFlightWrites),
		replaceableTarget: target,
		disabledAccounts:  make(chan int, maxInFlightWrites),
		temporaryAccounts: make(chan string, maxInFlightWrites),
		issuesInFlight:    make([]atomic.Int32, model.dataset.AccountCount),
	}
	planner.resumeEarlierLoad()
	return planner
}

// resumeEarlierLoad queues the keys that an earlier load of the model left between two writes.
func (p *writePlanner) resumeEarlierLoad() {
	for position := range p.model.positions {
		if p.model.positions.get(position).phase() == phaseIssueAcknowledged {
			offer(p.replaceable, position)
		}
	}
	for account := range p.model.accounts {
		if step := p.model.accounts.get(account).step(); step%stepsPerVersion == 0 && isDisabledVersion(account, step/stepsPerVersion) {
			offer(p.disabledAccounts, account)
		}
	}
}

func offer[T any](queue chan<- T, value T) {
	select {
	case queue <- value:
	default:
	}
}

func poll[T any](queue <-chan T) (value T, found bool) {
	select {
	case value = <-queue:
		return value, true
	default:
		return value, false
	}
}

// planWrite returns false if it found no key without a change in flight.
func (p *writePlanner) planWrite(now time.Duration) (plannedWrite, bool) {
	switch draw := p.random.IntN(100); {
	case draw < issuePercent:
		return p.planIssue(now)
	case draw < issuePercent+revokePercent:
		if position, found := poll(p.replaceable); found {
			return p.planRevocation(position, now), true
		}
		return p.planIssue(now)
	case draw < issuePercent+revokePercent+updatePercent:
		return p.planDocumentUpdate(now), true
	case p.random.IntN(temporaryAccountPeriod) == 0:
		return p.planTemporaryAccount(), true
	default:
		return p.planAccountChange(now)
	}
}

// drawPosition returns a popular position that is writable. If the popular ones all have a write in
// flight, it returns any writable position.
func (p *writePlanner) drawPosition(now time.Duration, isWritable func(position int) bool) (int, bool) {
	for range maxDrawCount {
		if position := p.load.popularity.samplePosition(p.random, now); isWritable(position) {
			return position, true
		}
	}
	for range maxDrawCount {
		if position := p.random.IntN(p.model.dataset.TokenCount); isWritable(position) {
			return position, true
		}
	}
	return 0, false
}

func (p *writePlanner) isTokenIdle(position int) bool {
	return p.model.positions.get(position).phase() == phaseIdle
}

func (p *writePlanner) isAccountIdleAndEnabled(position int) bool {
	account := p.model.getAccount(position)
	step := p.model.accounts.get(account).step()
	return step%stepsPerVersion == 0 && !isDisabledVersion(account, step/stepsPerVersion)
}

func (p *writePlanner) canIssueNextGeneration(position int) bool {
	return p.isTokenIdle(position) && p.isAccountIdleAndEnabled(position)
}

// canChangeAccount excludes a disabled account, because disabledAccounts owns its next change.
func (p *writePlanner) canChangeAccount(position int) bool {
	if !p.isAccountIdleAndEnabled(position) {
		return false
	}
	account := p.model.getAccount(position)
	nextVersion := p.model.accounts.get(account).step()/stepsPerVersion + 1
	return !isDisabledVersion(account, nextVersion) || p.issuesInFlight[account].Load() == 0
}

// planIssue issues the next generation of a position if revocations need one, else an additional token.
func (p *writePlanner) planIssue(now time.Duration) (plannedWrite, bool) {
	key, found := p.chooseNewToken(now)
	if !found {
		return plannedWrite{}, false
	}
	issuesInFlight := &p.issuesInFlight[p.model.getAccount(key.position)]
	issuesInFlight.Add(1)
	if key.class == classPositioned {
		p.model.positions.advance(key.position, now)
	}
	return plannedWrite{p.model.buildIssue(key, p.documents.sampleDocument(p.random)), func(now time.Duration) {
		issuesInFlight.Add(-1)
		if key.class == classPositioned {
			p.model.positions.advance(key.position, now)
			offer(p.replaceable, key.position)
		}
		p.load.recent.add(key, now)
	}}, true
}

func (p *writePlanner) chooseNewToken(now time.Duration) (key tokenKey, found bool) {
	if len(p.replaceable) < p.replaceableTarget {
		if position, found := p.drawPosition(now, p.canIssueNextGeneration); found {
			key = getCurrentToken(position, p.model.positions.get(position))
			key.serial++
			return key, true
		}
	}
	position, found := p.drawPosition(now, p.isAccountIdleAndEnabled)
	return tokenKey{class: classAdditional, position: position, serial: p.model.lastSerial.Add(1)}, found
}

func (p *writePlanner) planRevocation(position int, now time.Duration) plannedWrite {
	key := getCurrentToken(position, p.model.positions.get(position))
	p.model.positions.advance(position, now)
	return plannedWrite{p.model.buildRevocation(key), func(now time.Duration) {
		p.model.positions.advance(position, now)
		p.load.recent.add(key, now)
	}}
}

// planDocumentUpdate replaces the document of a token or of an account, with equal probability.
func (p *writePlanner) planDocumentUpdate(now time.Duration) plannedWrite {
	document := p.documents.sampleDocument(p.random)
	if p.random.IntN(2) == 0 {
		if position, found := p.drawPosition(now, p.isTokenIdle); found {
			key := getCurrentToken(position, p.model.positions.get(position))
			p.model.positions.recordDocumentUpdate(position, now)
			operation := client.UpdateToken{TokenID: p.model.buildTokenID(key), Document: document}
			return plannedWrite{operation, func(now time.Duration) { p.load.recent.add(key, now) }}
		}
	}
	account := p.model.getAccount(p.load.popularity.samplePosition(p.random, now))
	return plannedWrite{client.UpdateAccount{Name: p.model.records.buildAccountName(account), Document: &document}, ignoreAcknowledgement}
}

// planAccountChange enables a disabled account if there is one, else moves a popular one to its next version.
func (p *writePlanner) planAccountChange(now time.Duration) (plannedWrite, bool) {
	account, wasDisabled := poll(p.disabledAccounts)
	if !wasDisabled {
		position, found := p.drawPosition(now, p.canChangeAccount)
		if !found {
			return plannedWrite{}, false
		}
		account = p.model.getAccount(position)
	}
	version := p.model.accounts.get(account).step()/stepsPerVersion + 1
	isDisabled := isDisabledVersion(account, version)
	operation := client.UpdateAccount{Name: p.model.records.buildAccountName(account)}
	if isDisabled || wasDisabled {
		operation.Disabled = &isDisabled
	}
	if !isDisabled {
		operation.Scopes = new(p.model.records.buildAccountScopes(account, version))
	}
	p.model.accounts.advance(account, now)
	return plannedWrite{operation, func(now time.Duration) {
		p.model.accounts.advance(account, now)
		if isDisabled {
			offer(p.disabledAccounts, account)
		}
	}}, true
}

func (p *writePlanner) planTemporaryAccount() plannedWrite {
	if name, found := poll(p.temporaryAccounts); found {
		return plannedWrite{client.DeleteAccount{Name: name}, ignoreAcknowledgement}
	}
	name := fmt.Sprintf("%s%s%d", p.model.dataset.Prefix, temporaryInfix, p.model.lastSerial.Add(1))
	operation := client.CreateAccount{Name: name, Scopes: []string{readScope}, Document: p.documents.sampleDocument(p.random)}
	return plannedWrite{operation, func(time.Duration) { offer(p.temporaryAccounts, name) }}
}

func ignoreAcknowledgement(time.Duration) {}

func (m *Model) buildIssue(key tokenKey, document []byte) client.Operation {
	account := m.getAccount(key.position)
	issue := client.IssueToken{
		Account: m.records.buildAccountName(account), TokenID: m.buildTokenID(key), Document: document,
		Scopes: m.records.appendTokenScopes(nil, account, key), Audiences: m.records.appendAudiences(nil, key),
	}
	if m.isImported(key) {
		return m.convertToImport(key, issue)
	}
	return issue
}

func (m *Model) buildRevocation(key tokenKey) client.Operation {
	return client.RevokeToken{TokenID: m.buildTokenID(key)}
}
