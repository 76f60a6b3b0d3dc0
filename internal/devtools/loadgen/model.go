package loadgen

import (
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/core/token"
)

// The history of a position is a fixed sequence of steps, four per generation. The next generation is
// issued before the current one is revoked, so the position always has a valid token to check.
const (
	phaseIdle = iota
	phaseIssueSent
	phaseIssueAcknowledged
	phaseRevokeSent
	stepsPerGeneration
)

// stepsPerVersion is the number of steps of one account change: sent, then acknowledged.
const stepsPerVersion = 2

// keyState packs the step of a position or account (high 32 bits), documentUpdateFlag, and the time of
// its last write (low 31 bits: milliseconds since the load started, or zero if this load wrote none).
type keyState uint64

// documentUpdateFlag is set if the last write was a document update.
const documentUpdateFlag keyState = 1 << 31

func (s keyState) step() uint64 { return uint64(s >> 32) }

func (s keyState) phase() uint64 { return s.step() % stepsPerGeneration }

// wasWrittenRecently reports whether the last write is less than recentWindow before now.
func (s keyState) wasWrittenRecently(now time.Duration) bool {
	writeTime := time.Duration(s%documentUpdateFlag) * time.Millisecond
	return writeTime != 0 && now-writeTime < recentWindow
}

func packKeyState(step uint64, writeTime time.Duration) keyState {
	return keyState(step<<32) | keyState(writeTime.Milliseconds()+1)%documentUpdateFlag
}

// keyStates holds one keyState per position or account. It has no pointers, so the garbage collector
// does not scan it.
type keyStates []atomic.Uint64

func (s keyStates) get(index int) keyState { return keyState(s[index].Load()) }

// advance moves a key to its next step. Only the owner of the key's change in flight calls it.
func (s keyStates) advance(index int, now time.Duration) {
	s[index].Store(uint64(packKeyState(s.get(index).step()+1, now)))
}

// recordDocumentUpdate sets the write time of a key that has no change in flight.
func (s keyStates) recordDocumentUpdate(index int, now time.Duration) {
	s[index].Store(uint64(packKeyState(s.get(index).step(), now) | documentUpdateFlag))
}

// clearWriteTimes also touches every page, so that a running load takes no page faults here.
func (s keyStates) clearWriteTimes() {
	for index := range s {
		s[index].Store(s.get(index).step() << 32)
	}
}

// Model is what the generator knows about the cluster's copy of a dataset.
//
// A key advances one step before a write is sent and one after it is acknowledged, and has at most one
// validity change in flight. Steps only increase, so a reading before a check and another after its
// answer bound the states that the answer may reflect. A write whose outcome stays unknown leaves its
// key at the sent step for good, where both outcomes are accepted and no further change is started.
//
// One Load at a time may use a model.
type Model struct {
	dataset   Dataset
	records   recordSource
	secretKey SecretKey
	// expiredPoolExpiry is the expiry of classExpired tokens.
	expiredPoolExpiry token.Expiry
	slots             []token.Slot
	positions         keyStates
	accounts          keyStates
	// lastSerial numbers loads, additional tokens and temporary accounts.
	lastSerial atomic.Uint64
}

func newModel(dataset Dataset) *Model {
	model := &Model{
		dataset:   dataset,
		records:   dataset.getRecords(),
		secretKey: dataset.deriveKey(),
		slots:     make([]token.Slot, dataset.AccountCount),
		positions: make(keyStates, dataset.TokenCount),
		accounts:  make(keyStates, dataset.AccountCount),
	}
	for account := range model.slots {
		model.slots[account] = token.SlotOf(model.records.buildAccountName(account))
	}
	return model
}

// Dataset returns the dataset that the model describes.
func (m *Model) Dataset() Dataset { return m.dataset }

func (m *Model) getAccount(position int) int {
	return m.records.getAccount(position, m.dataset.AccountCount)
}

func (m *Model) buildToken(key tokenKey) (string, token.ID) {
	expiry := m.dataset.Expiry
	if key.class == classExpired {
		expiry = m.expiredPoolExpiry
	}
	slot := m.slots[m.getAccount(key.position)]
	if !m.isImported(key) {
		return token.Build(slot, expiry, deriveSecret(&m.secretKey, key))
	}
	secret := buildImportedSecret(&m.secretKey, key)
	digest, _ := token.ComputeImportedDigest(secret)
	return secret, digest.BuildID(slot, expiry)
}

func (m *Model) buildTokenID(key tokenKey) string {
	_, id := m.buildToken(key)
	return id.String()
}

// getCurrentToken returns the oldest token of a position whose revocation is not acknowledged.
func getCurrentToken(position int, state keyState) tokenKey {
	return tokenKey{position: position, serial: state.step() / stepsPerGeneration}
}
