package raftlog

import (
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

const crashGroupCount = 3

// groupModel is the expected contents of one group. Copies share the entries' array.
type groupModel struct {
	hardState HardState
	truncated Position
	entries   []*raftpb.Entry
	metadata  []byte
}

func (m groupModel) String() string {
	description := fmt.Sprintf("%+v truncated=%+v metadata=%q", m.hardState, m.truncated, m.metadata)
	for _, entry := range m.entries {
		description += fmt.Sprintf(" %d/%d/%08x", entry.GetIndex(), entry.GetTerm(), crc32.ChecksumIEEE(entry.GetData()))
	}
	return description
}

func readModel(t *testing.T, g *Group) groupModel {
	m := groupModel{hardState: g.HardState(), metadata: g.Metadata(), truncated: Position{Index: g.FirstIndex() - 1}}
	var err error
	m.truncated.Term, err = g.Term(m.truncated.Index)
	require.NoError(t, err)
	m.entries, err = g.ReadEntries(g.FirstIndex(), g.LastPosition().Index+1, math.MaxUint64)
	require.NoError(t, err)
	return m
}

// generateRequest returns a random change and the model after it.
func generateRequest(random *rand.Rand, m groupModel) (*request, groupModel) {
	r := &request{}
	switch choice := random.IntN(100); {
	case choice < 3:
		m.hardState.Term++
		m.truncated, m.entries = Position{Index: random.Uint64N(m.truncated.Index + 50), Term: m.hardState.Term}, nil
		r.Reset = new(m.truncated)
	case choice < 12 && len(m.entries) > 0:
		count := 1 + random.IntN(len(m.entries))
		m.truncated = Position{Index: m.entries[count-1].GetIndex(), Term: m.entries[count-1].GetTerm()}
		m.entries, r.truncate = m.entries[count:], m.truncated
		return r, m
	case choice < 20:
		m.metadata = fmt.Append(nil, random.Uint64())
		r.Metadata = m.metadata
		return r, m
	case choice < 30:
		m.hardState = HardState{Term: m.hardState.Term + 1, Vote: random.Uint64(), Commit: random.Uint64()}
		m.entries = m.entries[:len(m.entries)-random.IntN(min(len(m.entries), 4)+1)]
	}
	for i := range uint64(1 + random.IntN(3)) {
		size := random.IntN([]int{1, 100, 100, 6000}[random.IntN(4)])
		r.Entries = append(r.Entries, newEntry(m.truncated.Index+uint64(len(m.entries))+1+i, m.hardState.Term, size))
	}
	m.entries, r.HardState = slices.Concat(m.entries, r.Entries), new(m.hardState)
	return r, m
}

// crashRun copies the file system before one randomly chosen operation, as a power loss would leave it.
type crashRun struct {
	mutex               sync.Mutex
	remainingOperations int
	// histories[group][i] is the model after i writes, of which acknowledgedCounts[group] completed.
	histories          [crashGroupCount][]groupModel
	acknowledgedCounts [crashGroupCount]int
	crashed            *vfs.MemFS
}

func (c *crashRun) hasCrashed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.crashed != nil
}

func (c *crashRun) wrapFS(fs *vfs.MemFS, config vfs.CrashCloneCfg) vfs.FS {
	return errorfs.Wrap(tearingFS{fs, c, config}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			if c.remainingOperations--; c.remainingOperations == 0 && c.crashed == nil {
				c.crashed = fs.CrashClone(config)
			}
		}
		return nil
	}))
}

// tearingFS also crashes during some writes. Each sector of such a write is then old, new or garbage.
type tearingFS struct {
	*vfs.MemFS
	run    *crashRun
	config vfs.CrashCloneCfg
}

type tearingFile struct {
	vfs.File
	fs tearingFS
}

func (fs tearingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.MemFS.OpenReadWrite(name, category, options...)
	return tearingFile{file, fs}, err
}

func (f tearingFile) WriteAt(data []byte, offset int64) (int, error) {
	const sectorSize = 512
	run, random := f.fs.run, f.fs.config.RNG
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if run.crashed == nil && random.IntN(25) == 0 {
		for start := 0; start < len(data); start += sectorSize {
			sector := slices.Clone(data[start : start+sectorSize])
			switch random.IntN(4) {
			case 0:
				continue
			case 1:
				_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(sector)
			}
			if _, err := f.File.WriteAt(sector, offset+int64(start)); err != nil {
				return 0, err
			}
		}
		if err := f.Sync(); err != nil {
			return 0, err
		}
		run.crashed = f.fs.CrashClone(f.fs.config)
	}
	return f.File.WriteAt(data, offset)
}

// writeUntilCrash pipelines writes while another goroutine compacts. Group 0 is rarely written, so
// its entries get relocated.
func (c *crashRun) writeUntilCrash(t *testing.T, l *Log, random *rand.Rand) {
	var compactions sync.WaitGroup
	for !c.hasCrashed() {
		compactions.Go(func() { _ = l.Compact() }) // WaitDurable reports a failure.
		for range 1 + random.IntN(6) {
			group := []uint32{0, 1, 1, 1, 1, 1, 2, 2, 2, 2}[random.IntN(10)]
			r, next := generateRequest(random, c.histories[group][len(c.histories[group])-1])
			c.histories[group] = append(c.histories[group], next)
			r.group, r.done = l.Group(group), func(err error) {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				if err == nil && c.crashed == nil {
					c.acknowledgedCounts[group]++
				}
			}
			require.NoError(t, l.queue.push(r))
		}
		require.NoError(t, l.WaitDurable())
		compactions.Wait()
	}
	for group, history := range c.histories {
		require.Equal(t, history[len(history)-1].String(), readModel(t, l.Group(uint32(group))).String())
	}
}

// TestCrashKeepsAPrefixWithEveryAcknowledgedWrite crashes repeatedly, during recovery and compaction
// too, and keeps a random part of the unsynced blocks and directory entries. Some crashes garble
// the sectors that are being written.
func TestCrashKeepsAPrefixWithEveryAcknowledgedWrite(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			fs := vfs.NewCrashableMem()
			previous := &crashRun{histories: [crashGroupCount][]groupModel{{{}}, {{}}, {{}}}}
			for range 20 {
				run := &crashRun{remainingOperations: 1 + random.IntN(150)}
				config := vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * random.IntN(5), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))}
				l, err := Open(getTestOptions(run.wrapFS(fs, config)))
				require.NoError(t, err)
				for group := range run.histories {
					allowed := previous.histories[group][previous.acknowledgedCounts[group]:]
					recovered := readModel(t, l.Group(uint32(group)))
					isAllowed := slices.ContainsFunc(allowed, func(m groupModel) bool { return m.String() == recovered.String() })
					require.True(t, isAllowed, "group=%d recovered %v, expected one of %v", group, recovered, allowed)
					run.histories[group] = []groupModel{recovered}
				}
				run.writeUntilCrash(t, l, random)
				require.NoError(t, l.Close())
				fs, previous = run.crashed, run
			}
		})
	}
}
