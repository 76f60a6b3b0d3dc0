package multiraft

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// machineState is immutable once it is in durableStates.
type machineState struct {
	applied AppliedState
	values  []string
}

// durableStates is what one store's state machines have synced.
type durableStates struct {
	mutex  sync.Mutex
	states map[uint32]machineState
}

func newDurableStates() *durableStates { return &durableStates{states: map[uint32]machineState{}} }

func (d *durableStates) clone() *durableStates {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &durableStates{states: maps.Clone(d.states)}
}

func (d *durableStates) getState(group uint32) machineState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.states[group]
}

func (d *durableStates) setState(group uint32, state machineState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state.values = slices.Clip(state.values)
	d.states[group] = state
}

// testMachine appends each proposal to a list, and checks the contract of StateMachine. It syncs only
// when asked for TruncatableIndex, so a restart usually applies entries again.
type testMachine struct {
	durable *durableStates
	group   uint32

	mutex      sync.Mutex
	state      machineState
	leadership Leadership
}

func openTestMachine(durable *durableStates, group uint32) *testMachine {
	return &testMachine{durable: durable, group: group, state: durable.getState(group)}
}

func (m *testMachine) AppliedState() AppliedState { return m.state.applied }

func (m *testMachine) Apply(entries []Entry, applied AppliedState) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i, entry := range entries {
		if expected := max(m.state.applied.Index, bootstrapPosition.Index) + 1 + uint64(i); entry.Index != expected {
			return fmt.Errorf("index=%d, expected %d", entry.Index, expected)
		}
		if m.leadership.Term != 0 && entry.Term > m.leadership.Term {
			return fmt.Errorf("an entry of term=%d precedes the report of that term", entry.Term)
		}
		if len(entry.Data) > 0 {
			m.state.values = append(m.state.values, string(entry.Data))
		}
	}
	m.state.applied = applied
	return nil
}

func (m *testMachine) ObserveLeadership(leadership Leadership) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leadership = leadership
}

func (m *testMachine) getState() machineState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return machineState{applied: m.state.applied, values: slices.Clip(m.state.values)}
}

func (m *testMachine) getLeadership() Leadership {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.leadership
}

func (m *testMachine) listValues() []string { return m.getState().values }

func (m *testMachine) hasValue(value string) bool { return slices.Contains(m.listValues(), value) }

func (m *testMachine) TruncatableIndex() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.durable.setState(m.group, m.state)
	return m.state.applied.Index
}

func (m *testMachine) OpenSnapshot() (SnapshotSource, error) { return testSource(m.listValues()), nil }

func (m *testMachine) CreateSnapshotSink(applied AppliedState) (SnapshotSink, error) {
	return &testSink{machine: m, staged: machineState{applied: applied}}, nil
}

func (m *testMachine) Close() error { return nil }

func (m *testMachine) Destroy() error {
	m.durable.setState(m.group, machineState{})
	return nil
}

type testSource []string

func (s testSource) Stream(send func([]byte) error) error {
	for _, value := range s {
		if err := send([]byte(value)); err != nil {
			return err
		}
	}
	return nil
}

func (testSource) Close() error { return nil }

type testSink struct {
	machine *testMachine
	staged  machineState
}

func (s *testSink) Write(chunk []byte) error {
	s.staged.values = append(s.staged.values, string(chunk))
	return nil
}

func (s *testSink) Commit() error {
	s.machine.mutex.Lock()
	defer s.machine.mutex.Unlock()
	s.machine.state = s.staged
	s.machine.durable.setState(s.machine.group, s.staged)
	return nil
}

func (s *testSink) Abort() { s.staged = machineState{} }
