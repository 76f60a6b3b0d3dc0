// Package sandbox runs unmodified Go programs as processes on simulated machines, inside one operating system process
// and under virtual time. A seed decides everything, the order of goroutines included, so a run can be replayed.
//
// A program that calls Run must be built with the overlay of WriteOverlay, and started with the variables of
// Environment. The overlay extends the bubble of testing/synctest with a seeded scheduler and with processes that have
// their own clocks, and replaces the sockets of package net. Run replaces Pebble's vfs.Default.
//
// One goroutine runs at a time, until it blocks or locks a mutex. This package therefore needs no locks. Only
// the goroutine that Run starts may inject faults.
package sandbox

import (
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"time"
	_ "unsafe" // For go:linkname.

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Environment holds the variables that Run requires. The post-quantum key exchange would double the cost of a handshake.
var Environment = []string{"GOMAXPROCS=1", "GOGC=off", "GODEBUG=asyncpreemptoff=1,tlsmlkem=0", "TZ=UTC"}

var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// processes is indexed like the runtime's table. Process 0 is the caller of Run.
var processes []*Process

// Run calls main on a machine of its own, which no fault affects, and exits with its result.
func Run(seed uint64, main func() (exitCode int)) {
	random := rand.New(rand.NewPCG(seed, 0))
	yieldsPerMillion, stallsPerMillion := []uint32{0, 20_000, 200_000}[random.IntN(3)], []uint32{0, 1000, 10_000}[random.IntN(3)]
	runBubble(seed, yieldsPerMillion, stallsPerMillion, func() {
		time.Sleep(time.Until(startTime))
		processes = []*Process{{machine: NewMachine("")}}
		vfs.Default = mountTable{vfs.NewMem()}
		go collectGarbageNearLimit()
		os.Exit(main())
	})
}

// collectGarbageNearLimit lets the rare long run finish. A collection reuses addresses, which can make the rest of a replay inexact.
func collectGarbageNearLimit() {
	for range time.Tick(time.Second) {
		if heapBytes, limitBytes := measureHeap(); heapBytes > limitBytes/4*3 {
			runtime.GC()
		}
	}
}

// GetElapsedTime returns the true time since the start of the run, whatever the clocks of the calling process show.
func GetElapsedTime() time.Duration { return time.Duration(getBubbleTime() - startTime.UnixNano()) }

// Machine has an address, a disk and a wall clock, and runs at most one process at a time.
type Machine struct {
	Address netip.Addr
	Disk    *Disk

	process *Process
	// lastProcessIndex is that of the current or the previous process, or zero before the first.
	lastProcessIndex uint32
	isOff            bool
	clockOffset      time.Duration
	listeners        map[uint16]*listener
	// connections are those of the current process or, while the machine is off, of the last one.
	connections []*connection
	links       map[*Machine]*Link
	routes      map[*Machine]*Machine
}

var machines []*Machine

// NewMachine returns a machine whose disk holds the paths under directory.
func NewMachine(directory string) *Machine {
	// The addresses are those that RFC 2544 reserves for tests.
	m := &Machine{
		Address: netip.AddrFrom4([4]byte{198, 18, 0, byte(len(machines) + 1)}), Disk: newDisk(directory),
		listeners: map[uint16]*listener{}, links: map[*Machine]*Link{}, routes: map[*Machine]*Machine{},
	}
	machines = append(machines, m)
	countMachine()
	return m
}

// Process is the goroutine that Machine.Start creates, and all goroutines and timers that descend from it.
type Process struct {
	index    uint32
	machine  *Machine
	isPaused bool
}

func getCurrentMachine() *Machine { return processes[getProcessIndex()].machine }

// Start turns the machine on if it is off, and calls main in a new process. The machine must have no process.
func (m *Machine) Start(main func()) {
	for _, lost := range m.connections {
		lost.sendReset()
	}
	started := &Process{index: uint32(len(processes)), machine: m}
	processes, m.process, m.connections, m.isOff = append(processes, started), started, nil, false
	stepProcessClock(started.index, int64(m.clockOffset))
	// The time that a pause has lost stays lost. A node's runtime directory has times of the previous process's monotonic clock.
	inheritMonotonicClock(started.index, m.lastProcessIndex)
	m.lastProcessIndex = started.index
	go func() {
		setProcessIndex(started.index)
		main()
	}()
}

// HasProcess reports whether a process was started and not killed. It may be paused.
func (m *Machine) HasProcess() bool { return m.process != nil }

// IsRunning reports whether the machine has a process that is not paused.
func (m *Machine) IsRunning() bool { return m.process != nil && !m.process.isPaused }

// Pause is SIGSTOP or, with stopsClocks, the pause of a virtual machine. It requires IsRunning.
func (m *Machine) Pause(stopsClocks bool) {
	waitUntilIdle()
	m.process.isPaused = true
	pauseProcess(m.process.index, stopsClocks)
}

// Resume ends a pause, if there is one. Clocks that were stopped stay behind.
func (m *Machine) Resume() {
	if m.process != nil && m.process.isPaused {
		m.process.isPaused = false
		m.clockOffset -= time.Duration(resumeProcess(m.process.index))
	}
}

// SetClockOffset steps the wall clock to the true time plus offset.
func (m *Machine) SetClockOffset(offset time.Duration) {
	if m.process != nil {
		stepProcessClock(m.process.index, int64(offset-m.clockOffset))
	}
	m.clockOffset = offset
}

// Kill is SIGKILL: no goroutine of the process runs again, its connections are closed, and its unsynced writes survive.
func (m *Machine) Kill() {
	m.stopProcess()
	if !m.isOff {
		for _, open := range m.connections {
			_ = open.Close() // It fails only if it is closed already.
		}
		m.connections = nil
	}
}

// CutPower ends the process without closing its connections, and loses a random part of the unsynced writes.
func (m *Machine) CutPower() {
	m.stopProcess()
	m.isOff = true
	m.Disk.losePower()
}

func (m *Machine) stopProcess() {
	if m.IsRunning() {
		m.Pause(false)
	}
	m.process = nil
	clear(m.listeners)
}

// These functions are defined in runtime.go.txt.

//go:linkname runBubble runtime.simulationRun
func runBubble(seed uint64, yieldsPerMillion, stallsPerMillion uint32, main func())

//go:linkname waitUntilIdle runtime.simulationWait
func waitUntilIdle()

//go:linkname getBubbleTime runtime.simulationGetTime
func getBubbleTime() int64

//go:linkname getProcessIndex runtime.simulationGetProcess
func getProcessIndex() uint32

//go:linkname setProcessIndex runtime.simulationSetProcess
func setProcessIndex(index uint32)

//go:linkname countMachine runtime.simulationCountMachine
func countMachine()

//go:linkname stepProcessClock runtime.simulationStepClock
func stepProcessClock(index uint32, step int64)

//go:linkname inheritMonotonicClock runtime.simulationInheritMonotonicClock
func inheritMonotonicClock(index, previousIndex uint32)

//go:linkname measureHeap runtime.simulationMeasureHeap
func measureHeap() (heapBytes, limitBytes uint64)

//go:linkname pauseProcess runtime.simulationPause
func pauseProcess(index uint32, stopsClocks bool)

//go:linkname resumeProcess runtime.simulationResume
func resumeProcess(index uint32) (lostTime int64)
