package poller

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	pad     [3]byte
	alignme uint64
}

// xRecord has wall times: kind, kernel arrival, read, round sent, posted, task taken, write started, written, marking.
type xRecord [9]int64

var (
	xDirectory = os.Getenv("XDIR")
	xRecords   []xRecord
	xCount     atomic.Int64
	xTotal     atomic.Int64
	xOn        atomic.Bool
	// XRoundAge is the time since the round that is being resumed was sent.
	XRoundAge atomic.Int64
)

func xNow() int64 { return time.Now().UnixNano() }
func xMark(r *xRecord) {
	if writeBarrier.enabled {
		r[8] = 1
	}
}
func xAdd(r *xRecord) {
	if xOn.Load() && r[2]/64%4 == 0 {
		r[0] |= xVariant.Load() << 1
		if i := xCount.Add(1) - 1; i < int64(len(xRecords)) {
			xRecords[i] = *r
		}
	}
}
func xEnable(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) }

type xState struct {
	r       xRecord
	control [4]int64
	iov     unix.Iovec
	msg     unix.Msghdr
}

func (c *Connection) xRead(buffer []byte) (int, error) {
	x := &c.x
	x.iov = unix.Iovec{Base: &buffer[0], Len: uint64(len(buffer))}
	x.msg = unix.Msghdr{Iov: &x.iov, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&x.control)), Controllen: 32}
	n, _, errno := syscall.RawSyscall(unix.SYS_RECVMSG, uintptr(c.fileDescriptor), uintptr(unsafe.Pointer(&x.msg)), 0)
	if errno != 0 {
		return 0, errno
	}
	if x.msg.Controllen >= 32 && n > 0 {
		x.r = xRecord{0, x.control[2]*1e9 + x.control[3], xNow()}
		xMark(&x.r)
		if c.isUrgent {
			x.r[0] = 1
			xAdd(&x.r)
			x.r = xRecord{}
		}
	}
	return int(n), nil
}
func (c *Connection) xPost() {
	c.x.r[4] = xNow()
	c.x.r[3] = c.x.r[4] - XRoundAge.Load()
	xMark(&c.x.r)
}
func (c *Connection) xTask() { c.x.r[5] = xNow() }
func (c *Connection) xWrite() func() {
	return nil
}
func (c *Connection) xWritten(start int64) {
	if r := &c.x.r; r[5] != 0 && r[1] != 0 {
		r[6], r[7] = start, xNow()
		xMark(r)
		xAdd(r)
		*r = xRecord{}
		if xTotal.Add(1) == 3000 && xDirectory != "" {
			go xRun()
		}
	}
}
func xSched() (run, wait, switches int64) {
	files, _ := filepath.Glob("/proc/self/task/*/schedstat")
	for _, f := range files {
		b, _ := os.ReadFile(f)
		var r, w, s int64
		fmt.Sscan(string(b), &r, &w, &s)
		run, wait, switches = run+r, wait+w, switches+s
	}
	return
}
func xMetrics() (v []float64) {
	s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/allocs:objects"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/sync/mutex/wait/total:seconds"}}
	metrics.Read(s)
	for _, x := range s {
		if x.Value.Kind() == metrics.KindUint64 {
			v = append(v, float64(x.Value.Uint64()))
		} else {
			v = append(v, x.Value.Float64())
		}
	}
	return
}

var xVariant atomic.Int64

func xRun() {
	base := filepath.Join(xDirectory, fmt.Sprint(os.Getpid()))
	time.Sleep(2 * time.Second)
	const N = 1200000
	memory, _ := unix.Mmap(-1, 0, N*72, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	xRecords = unsafe.Slice((*xRecord)(unsafe.Pointer(&memory[0])), N)
	var variants []Switches
	if b, _ := os.ReadFile(filepath.Join(xDirectory, "variants.json")); json.Unmarshal(b, &variants) != nil {
		panic("variants")
	}
	cores, n := runtime.GOMAXPROCS(0), int64(len(variants))
	seconds, _ := strconv.Atoi(os.Getenv("XSECONDS"))
	cpu, total, spent := make([]float64, n), make([]float64, n), make([]float64, n)
	read := func() float64 {
		var u unix.Rusage
		unix.Getrusage(0, &u)
		return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9
	}
	extra := make([][]float64, 9)
	for i := range extra {
		extra[i] = make([]float64, n)
	}
	readExtra := func(v int, sign float64) {
		for r := range TurnTimes {
			for i := range 4 {
				extra[i][v] += sign * float64(TurnTimes[r][i].Load())
			}
		}
		_, w, s := xSched()
		extra[4][v] += sign * float64(w)
		extra[5][v] += sign * float64(s)
		extra[6][v] += sign * xLateWakeUps()
		extra[7][v] += sign * float64(StartTime.Load())
		extra[8][v] += sign * float64(StartCount.Load())
	}
	const slot = 200e6
	for end := time.Now().Add(time.Duration(seconds) * time.Second); time.Now().Before(end); {
		k := xNow()/slot + 1
		time.Sleep(time.Duration(k*slot - xNow()))
		v := rand.New(rand.NewSource(k / n)).Perm(int(n))[k%n]
		xOn.Store(false)
		X = variants[v]
		runtime.GOMAXPROCS(cores + X.ExtraProcessors)
		if p, _ := GetShared(); p != nil {
			p.mutex.Lock()
			p.processorCount = cores
			p.mutex.Unlock()
		}
		xVariant.Store(int64(v))
		time.Sleep(30 * time.Millisecond)
		readExtra(v, -1)
		xOn.Store(true)
		c0, n0, t0 := read(), xTotal.Load(), time.Now()
		time.Sleep(time.Duration((k+1)*slot - 15e6 - xNow()))
		cpu[v] += read() - c0
		total[v] += float64(xTotal.Load() - n0)
		spent[v] += time.Since(t0).Seconds()
		xOn.Store(false)
		readExtra(v, 1)
	}
	xOn.Store(false)
	b, _ := json.Marshal(append([][]float64{cpu, total, spent}, extra...))
	os.WriteFile(base+".txt", b, 0o644)
	os.WriteFile(base+".bin", memory[:min(xCount.Load(), N)*72], 0o644)
}

// xLateWakeUps counts the sampled goroutines that waited a millisecond for a processor.
func xLateWakeUps() (count float64) {
	s := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(s)
	h := s[0].Value.Float64Histogram()
	for i, c := range h.Counts {
		if h.Buckets[i] >= 1e-3 {
			count += 8 * float64(c)
		}
	}
	return count
}
