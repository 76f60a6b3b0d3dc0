package multiraft

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raftlog"
)

// The simulation drives real Raft nodes, inquiry and the functions of regression.go with a seeded
// schedule of delayed and lost messages, unsynced writes, reboots and older disks. At most one
// store at a time has lost data that it has not recovered.

// omission names a rule that a run leaves out, to show that the simulation notices.
type omission string

const (
	omitNothing        omission = ""
	omitInquiry        omission = "inquiry"
	omitVoteFloor      omission = "vote floor"
	omitTermFloor      omission = "term floor"
	omitHeartbeatCheck omission = "heartbeat check"
	omitTermRestart    omission = "term restart"
	omitSecondRound    omission = "second round"
	omitLastVoter      omission = "last voter"
	omitDurableTerm    omission = "durable term"
)

type simulatedDisk struct {
	hardState raftlog.HardState
	floor     raftlog.Position
	// entries[0] has the index after bootstrapPosition. Copies of the disk share the array.
	entries []*raftpb.Entry
}

type simulatedStore struct {
	id      uint64
	disk    simulatedDisk
	backups []simulatedDisk
	// incarnation counts restarts. A message reaches only the process to which it was sent.
	incarnation int
	hasLostData bool

	inquiry  *inquiry
	node     *raft.RawNode
	storage  *raft.MemoryStorage
	unsynced []*raftpb.Message
}

func (s *simulatedStore) getLastPosition() raftlog.Position {
	if count := len(s.disk.entries); count > 0 {
		return raftlog.Position{Index: s.disk.entries[count-1].GetIndex(), Term: s.disk.entries[count-1].GetTerm()}
	}
	return bootstrapPosition
}

func (s *simulatedStore) contains(position raftlog.Position) bool {
	term, err := s.storage.Term(position.Index)
	return err == nil && term == position.Term
}

func (s *simulatedStore) isRecovering() bool {
	return s.node == nil || s.getLastPosition().IsOlderThan(s.disk.floor)
}

func (s *simulatedStore) isLeading() bool {
	return s.node != nil && s.node.BasicStatus().RaftState == raft.StateLeader
}

type simulatedPacket struct {
	from, to    *simulatedStore
	incarnation int
	deliver     func()
}

type simulation struct {
	random  *rand.Rand
	omitted omission
	voters  []uint64
	stores  []*simulatedStore
	packets []simulatedPacket
	// isDelayed holds the links whose packets currently wait.
	isDelayed map[[2]uint64]bool
	// allowsOverlap lets a disk go back while a store that only rebooted is still catching up. That
	// store cannot tell this from two older disks, so the group may then need ForceVerification.
	allowsOverlap bool

	proposalCount int
	committed     map[uint64]string
	// leaders holds the store and incarnation that led each term.
	leaders map[uint64][2]uint64
}

func newSimulation(seed uint64, voterCount int, omitted omission) *simulation {
	m := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), omitted: omitted, allowsOverlap: seed%2 == 1,
		isDelayed: map[[2]uint64]bool{}, committed: map[uint64]string{}, leaders: map[uint64][2]uint64{},
	}
	for id := range uint64(voterCount) {
		m.voters = append(m.voters, id+1)
		disk := simulatedDisk{hardState: raftlog.HardState{Term: bootstrapPosition.Term, Commit: bootstrapPosition.Index}}
		m.stores = append(m.stores, &simulatedStore{id: id + 1, disk: disk, backups: []simulatedDisk{disk}})
	}
	for _, s := range m.stores {
		m.startRaft(s)
	}
	return m
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func (m *simulation) startRaft(s *simulatedStore) {
	state := s.disk.hardState
	s.inquiry, s.storage = nil, raft.NewMemoryStorage()
	initial := AppliedState{Index: bootstrapPosition.Index, Term: bootstrapPosition.Term, Configuration: Configuration{Voters: m.voters}}
	panicOnError(errors.Join(s.storage.ApplySnapshot(describeSnapshot(initial)), s.storage.Append(s.disk.entries),
		s.storage.SetHardState(&raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit})))
	var err error
	// Only leaders are ticked, and elections are explicit, because Raft's timeout is not seeded.
	s.node, err = raft.NewRawNode(&raft.Config{
		ID: s.id, ElectionTick: 2, HeartbeatTick: 1, Storage: s.storage, AsyncStorageWrites: true, PreVote: true,
		MaxSizePerMsg: math.MaxUint32, MaxInflightMsgs: maxInflightAppends, Logger: raftLogger{slog.New(slog.DiscardHandler)},
	})
	panicOnError(err)
}

func (m *simulation) buildReport(s *simulatedStore) *nodepb.ReplicaReport {
	position := s.getLastPosition()
	if position.IsOlderThan(s.disk.floor) {
		position = s.disk.floor
	}
	return &nodepb.ReplicaReport{
		Term: s.disk.hardState.Term, LogTerm: position.Term, LogIndex: position.Index, Leading: s.isLeading(),
		Applied: &nodepb.VoterSet{Index: bootstrapPosition.Index, StoreIds: m.voters},
	}
}

func (m *simulation) restart(s *simulatedStore) {
	s.incarnation++
	s.node, s.unsynced, s.inquiry = nil, nil, newInquiry(s.id, m.buildReport(s))
	if m.omitted == omitInquiry {
		m.startRaft(s)
	}
}

// killProcess restarts a store whose high-water mark is valid.
func (m *simulation) killProcess(s *simulatedStore) {
	wasVerified := s.node != nil
	if m.restart(s); wasVerified {
		m.startRaft(s)
	}
}

func (m *simulation) restoreBackup(s *simulatedStore) {
	hasOverlap := false
	for _, other := range m.stores {
		other.hasLostData = other.hasLostData && other.isRecovering()
		if other != s && other.hasLostData {
			return
		}
		hasOverlap = hasOverlap || other != s && other.isRecovering()
	}
	if hasOverlap && !m.allowsOverlap {
		return
	}
	s.disk, s.hasLostData = s.backups[max(0, len(s.backups)-1-m.random.IntN(8))], true
	m.restart(s)
}

func (m *simulation) sendPacket(from, to *simulatedStore, deliver func()) {
	m.packets = append(m.packets, simulatedPacket{from: from, to: to, incarnation: to.incarnation, deliver: deliver})
}

func (m *simulation) askVoters(s *simulatedStore) {
	q := s.inquiry
	for _, id := range q.listAwaitedStores() {
		other, round := m.stores[id-1], q.round
		m.sendPacket(s, other, func() {
			for range len(other.unsynced) {
				m.syncWrite(other)
			}
			report := m.buildReport(other)
			m.sendPacket(other, s, func() {
				if s.inquiry == q {
					m.receiveReport(s, id, round, report)
				}
			})
		})
	}
}

func (m *simulation) receiveReport(s *simulatedStore, fromID uint64, round int, report *nodepb.ReplicaReport) {
	q := s.inquiry
	q.addReport(fromID, round, report)
	if awaited := q.listAwaitedStores(); m.omitted == omitLastVoter && len(m.voters) > 3 && len(awaited) == 1 {
		q.addReport(awaited[0], q.round, &nodepb.ReplicaReport{})
	}
	if !q.isComplete() && (m.omitted != omitSecondRound || q.round == 0) {
		return
	}
	hardState, floor := q.conclude(s.disk.hardState, s.getLastPosition())
	if m.omitted != omitTermFloor {
		s.disk.hardState = hardState
	}
	if m.omitted != omitVoteFloor {
		s.disk.floor = floor
	}
	m.startRaft(s)
}

func (m *simulation) routeMessage(s *simulatedStore, message *raftpb.Message) {
	to := m.stores[message.GetTo()-1]
	if message.GetType() == raftpb.MsgHeartbeat {
		annotateHeartbeat(message, s.storage.Term)
	}
	switch {
	case isCampaignMessage(message) && s.getLastPosition().IsOlderThan(s.disk.floor):
	case to == s:
		_ = s.node.Step(message)
	default:
		m.sendPacket(s, to, func() { m.receiveMessage(to, message) })
	}
	if message.GetType() == raftpb.MsgSnap {
		s.node.ReportSnapshot(to.id, raft.SnapshotFinish)
	}
}

func (m *simulation) receiveMessage(s *simulatedStore, message *raftpb.Message) {
	if s.node == nil {
		return
	}
	switch messageType := message.GetType(); {
	case (messageType == raftpb.MsgVote || messageType == raftpb.MsgPreVote) && !meetsVoteFloor(message, s.disk.floor):
		return
	case messageType == raftpb.MsgHeartbeat && m.omitted != omitHeartbeatCheck:
		status := s.node.BasicStatus()
		if rejection := checkHeartbeat(message, raftlog.HardState{Term: status.GetTerm(), Commit: status.GetCommit()}, s.contains); rejection != nil {
			m.routeMessage(s, rejection)
		}
	case messageType == raftpb.MsgAppResp && m.omitted != omitTermRestart && hasLostEntries(s.node, message):
		restartTerm(s.node, message.GetFrom())
	}
	_ = s.node.Step(message)
	m.flush(s)
}

func (m *simulation) flush(s *simulatedStore) {
	for s.node.HasReady() {
		ready := s.node.Ready()
		if ready.SoftState != nil && ready.RaftState == raft.StateLeader {
			term, leader := s.node.BasicStatus().GetTerm(), [2]uint64{s.id, uint64(s.incarnation)}
			if previous, found := m.leaders[term]; found && previous != leader {
				panic(fmt.Sprintf("term=%d has the leaders %v and %v", term, previous, leader))
			}
			m.leaders[term] = leader
		}
		if m.omitted != omitDurableTerm {
			ready.Messages = holdVoteRequests(ready.Messages)
		}
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				s.unsynced = append(s.unsynced, message)
			case raft.LocalApplyThread:
				m.checkCommitted(message.GetEntries())
				m.routeMessage(s, message.GetResponses()[0])
			default:
				m.routeMessage(s, message)
			}
		}
	}
	// A leader publishes committed entries before it has synced them.
	if status := s.node.BasicStatus(); status.RaftState == raft.StateLeader {
		for _, write := range s.unsynced {
			m.checkCommitted(slices.DeleteFunc(slices.Clone(write.GetEntries()), func(entry *raftpb.Entry) bool {
				return entry.GetTerm() != status.GetTerm() || entry.GetIndex() > status.GetCommit()
			}))
		}
	}
}

func (m *simulation) checkCommitted(entries []*raftpb.Entry) {
	for _, entry := range entries {
		description := fmt.Sprintf("term=%d data=%s", entry.GetTerm(), entry.GetData())
		if expected, found := m.committed[entry.GetIndex()]; found && expected != description {
			panic(fmt.Sprintf("index=%d is applied with %s, expected %s", entry.GetIndex(), description, expected))
		}
		m.committed[entry.GetIndex()] = description
	}
}

func (m *simulation) syncWrite(s *simulatedStore) {
	message := s.unsynced[0]
	s.unsynced = s.unsynced[1:]
	if message.GetTerm() != 0 {
		s.disk.hardState = raftlog.HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
	}
	if entries := message.GetEntries(); len(entries) > 0 {
		s.disk.entries = slices.Concat(s.disk.entries[:entries[0].GetIndex()-bootstrapPosition.Index-1], entries)
		panicOnError(s.storage.Append(entries))
	}
	if s.backups[len(s.backups)-1].hardState.Term != s.disk.hardState.Term || len(message.GetEntries()) > 0 {
		s.backups = append(s.backups, s.disk)
	}
	for _, response := range message.GetResponses() {
		m.routeMessage(s, response)
	}
	m.flush(s)
}

// deliverPacket takes one of the oldest packets whose link is not delayed, and reports whether it did.
func (m *simulation) deliverPacket(skipCount int) bool {
	for i, packet := range m.packets {
		if m.isDelayed[[2]uint64{packet.from.id, packet.to.id}] {
			continue
		}
		if skipCount--; skipCount < 0 {
			m.packets = slices.Delete(m.packets, i, i+1)
			if packet.incarnation == packet.to.incarnation {
				packet.deliver()
			}
			return true
		}
	}
	return false
}

// advanceStore does what the store's timers and clients would do.
func (m *simulation) advanceStore(s *simulatedStore, mayCampaign bool) {
	switch {
	case s.inquiry != nil:
		m.askVoters(s)
		return
	case s.isLeading():
		m.proposalCount++
		_ = s.node.Propose(fmt.Append(nil, m.proposalCount))
		s.node.Tick()
	case mayCampaign:
		_ = s.node.Campaign()
	}
	m.flush(s)
}
