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

// queueTask stages a task. It requires r.mutex and a running replica. maxApplyingBytes bounds the queued entries.
func (r *Replica) queueTask(task applyTask) {
	r.applyQueue = append(r.applyQueue, task)
	if !r.isApplying {
		r.isApplying = true
		r.tasks.Add(1)
		r.host.applyWorkers.addReplica(r)
		r.host.output.isStaged.Store(true)
	}
}

// queueCommittedEntries requires r.mutex. Entries that arrive while Apply runs form one batch.
func (r *Replica) queueCommittedEntries(message *raftpb.Message) {
	if count := len(r.applyQueue); count == 0 || r.applyQueue[count-1].run != nil {
		r.queueTask(applyTask{})
	}
	task := &r.applyQueue[len(r.applyQueue)-1]
	if task.entries == nil {
		// Clipping keeps a later append from writing to Raft's arrays.
		task.entries, task.responses = slices.Clip(message.GetEntries()), slices.Clip(message.GetResponses())
	} else {
		task.entries = append(task.entries, message.GetEntries()...)
		task.responses = append(task.responses, message.GetResponses()...)
	}
	r.readableIndex = task.entries[len(task.entries)-1].GetIndex()
}

func (r *Replica) takeTasks() []applyTask {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tasks := r.applyQueue
	r.applyQueue = nil
	return tasks
}

// runQueuedTasks makes all ordered calls to the state machine. An apply worker calls it.
func (r *Replica) runQueuedTasks() {
	r.runTasks(r.takeTasks())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isApplying = len(r.applyQueue) > 0; r.isApplying {
		r.host.applyWorkers.addReplica(r)
	} else {
		r.tasks.Done()
	}
}

// runTasks skips the tasks that remain when the replica stops.
func (r *Replica) runTasks(tasks []applyTask) {
	for _, task := range tasks {
		isRunning := r.ctx.Err() == nil
		if isRunning {
			if err := r.runTask(task); err != nil {
				r.host.fail(fmt.Errorf("group=%d: %w", r.group, err))
			}
		}
		if task.finished != nil {
			task.finished <- isRunning
		}
	}
}

func (r *Replica) runTask(task applyTask) error {
	if task.run != nil {
		return task.run()
	}
	stored, err := r.log.Load(task.entries)
	if err != nil {
		return fmt.Errorf("load committed entries: first_index=%d: %w", task.entries[0].GetIndex(), err)
	}
	entries, applied, err := r.applyConfigurationChanges(stored)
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
func (r *Replica) applyConfigurationChanges(stored []*raftpb.Entry) ([]Entry, AppliedState, error) {
	entries := convertEntries(stored)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	applied, last := r.applied, entries[len(entries)-1]
	if r.node == nil || last.Index <= r.snapshot.restoredIndex {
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
		r.election.observeConfiguration(r.configuration)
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
