package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// applyTask is one step of a group's applier: committed entries, or a function.
type applyTask struct {
	entries   []*raftpb.Entry
	responses []*raftpb.Message

	run func() error
	// finished, if set, has capacity 1 and receives whether the task ran.
	finished chan bool
}

// applier makes a replica's ordered calls to its state machine.
type applier struct {
	replica *Replica
	queue   []applyTask
	// isApplying is set while the replica is queued for or run by an apply worker, and counts in Replica.tasks.
	isApplying bool
	// readableIndex is the last entry that was queued for Apply, and so is committed and durable.
	readableIndex uint64
	publication   publicationState
}

// queueTask stages a task. It requires the replica's mutex and a running replica. maxApplyingBytes bounds the queued entries.
func (a *applier) queueTask(task applyTask) {
	r := a.replica
	a.queue = append(a.queue, task)
	if !a.isApplying {
		a.isApplying = true
		r.tasks.Add(1)
		r.host.applyWorkers.addReplica(r)
		r.host.output.isStaged.Store(true)
	}
}

// queueCommittedEntries requires the replica's mutex. Entries that arrive while Apply runs form one batch.
func (a *applier) queueCommittedEntries(message *raftpb.Message) {
	if count := len(a.queue); count == 0 || a.queue[count-1].run != nil {
		a.queueTask(applyTask{})
	}
	task := &a.queue[len(a.queue)-1]
	if task.entries == nil {
		// Clipping keeps a later append from writing to Raft's arrays.
		task.entries, task.responses = slices.Clip(message.GetEntries()), slices.Clip(message.GetResponses())
	} else {
		task.entries = append(task.entries, message.GetEntries()...)
		task.responses = append(task.responses, message.GetResponses()...)
	}
	a.readableIndex = task.entries[len(task.entries)-1].GetIndex()
}

func (a *applier) takeTasks() []applyTask {
	a.replica.mutex.Lock()
	defer a.replica.mutex.Unlock()
	tasks := a.queue
	a.queue = nil
	return tasks
}

// runQueuedTasks makes all ordered calls to the state machine. An apply worker calls it.
func (a *applier) runQueuedTasks() {
	r := a.replica
	a.runTasks(a.takeTasks())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if a.isApplying = len(a.queue) > 0; a.isApplying {
		r.host.applyWorkers.addReplica(r)
	} else {
		r.tasks.Done()
	}
}

// runTasks skips the tasks that remain when the replica stops.
func (a *applier) runTasks(tasks []applyTask) {
	r := a.replica
	for _, task := range tasks {
		isRunning := r.ctx.Err() == nil
		if isRunning {
			if err := a.runTask(task); err != nil {
				r.host.fail(fmt.Errorf("group=%d: %w", r.group, err))
			}
		}
		if task.finished != nil {
			task.finished <- isRunning
		}
	}
}

func (a *applier) runTask(task applyTask) error {
	r := a.replica
	if task.run != nil {
		return task.run()
	}
	stored, err := r.log.Load(task.entries)
	if err != nil {
		return fmt.Errorf("load committed entries: first_index=%d: %w", task.entries[0].GetIndex(), err)
	}
	entries, applied, err := a.applyConfigurationChanges(stored)
	if err != nil {
		return err
	}
	if len(entries) > 0 {
		if err := r.machine.Apply(entries, applied); err != nil {
			return fmt.Errorf("apply: first_index=%d last_index=%d: %w", entries[0].Index, applied.Index, err)
		}
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.applied.Index < r.changeIndex || r.applied.Configuration.IsJoint() {
		r.signalConfigurationWaiters()
	}
	r.applied = applied
	r.unapplied.discardThrough(applied.Index)
	if r.node != nil {
		r.deliverResponses(task.responses)
		r.stageOutput()
	}
	return nil
}

// applyConfigurationChanges passes the configuration entries to Raft, and returns the arguments of
// Apply. It returns no entries if a snapshot has superseded them, because Raft then already has that
// snapshot's configuration.
func (a *applier) applyConfigurationChanges(stored []*raftpb.Entry) ([]Entry, AppliedState, error) {
	r := a.replica
	entries := convertEntries(stored)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	applied, last := r.applied, entries[len(entries)-1]
	if r.node == nil || last.Index <= r.snapshotReceiver.restoredIndex {
		return nil, applied, nil
	}
	applied.Index, applied.Term = last.Index, last.Term
	for i, entry := range stored {
		if entry.GetType() == raftpb.EntryNormal {
			continue
		}
		change, err := decodeConfigurationChange(entry)
		if err != nil {
			return nil, applied, err
		}
		r.configuration = convertConfState(r.node.ApplyConfChange(change))
		applied.Configuration, entries[i].Configuration = r.configuration, new(r.configuration)
		r.recordVoters(entry.GetIndex())
		r.elector.observeConfiguration(r.configuration)
		r.publishView()
		r.flush()
	}
	return entries, applied, nil
}

func decodeConfigurationChange(entry *raftpb.Entry) (*raftpb.ConfChangeV2, error) {
	change := &raftpb.ConfChangeV2{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, fmt.Errorf("decode configuration change: index=%d: %w", entry.GetIndex(), err)
	}
	return change, nil
}

func convertEntries(stored []*raftpb.Entry) []Entry {
	entries := make([]Entry, len(stored))
	for i, entry := range stored {
		entries[i] = convertEntry(entry)
	}
	return entries
}

func convertEntry(stored *raftpb.Entry) Entry {
	entry := Entry{Index: stored.GetIndex(), Term: stored.GetTerm()}
	if stored.GetType() == raftpb.EntryNormal {
		entry.Data = stored.GetData()
	}
	return entry
}
