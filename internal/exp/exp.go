package exp

import (
	"fmt"
	"golang.org/x/sys/unix"
	"os"
	"runtime/metrics"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

func Int(name string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return d
}

type H struct{ b [4000]atomic.Int64 }

var all = map[string]*H{}
var once sync.Once

func New(name string) *H { h := new(H); all[name] = h; return h }
func (h *H) Add(d time.Duration, n int) {
	once.Do(func() { go dump() })
	h.b[min(max(int(d/(10*time.Microsecond)), 0), 3999)].Add(int64(n))
}
func dump() {
	s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}}
	time.Sleep(time.Duration(Int("XW", 5)) * time.Second)
	for _, h := range all {
		*h = H{}
	}
	metrics.Read(s)
	c, a, g := s[0].Value.Uint64(), s[2].Value.Uint64(), s[4].Value.Float64()
	d := Int("XD", 6)
	w0 := runq()
	time.Sleep(time.Duration(d) * time.Second)
	metrics.Read(s)
	line := fmt.Sprintf("gc=%d gccpu=%.2f live=%dM scan=%dM alloc=%dM/s", s[0].Value.Uint64()-c, s[4].Value.Float64()-g, s[1].Value.Uint64()>>20, s[3].Value.Uint64()>>20, (s[2].Value.Uint64()-a)>>20/uint64(d))
	line += fmt.Sprintf(" runq=%.2f", (runq()-w0)/1e9/float64(d))
	var names []string
	for n := range all {
		names = append(names, n)
	}
	sort.Strings(names)
	for _, n := range names {
		h := all[n]
		var total int64
		for i := range h.b {
			total += h.b[i].Load()
		}
		if total == 0 {
			continue
		}
		line += fmt.Sprintf(" %s(%d/s)", n, total/int64(d))
		var sum int64
		qs := []float64{.5, .9, .99, .999}
		for i := range h.b {
			sum += h.b[i].Load()
			for len(qs) > 0 && float64(sum) >= qs[0]*float64(total) {
				line += fmt.Sprintf(" %d", i*10)
				qs = qs[1:]
			}
		}
	}
	f, _ := os.OpenFile("/tmp/exp.log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	fmt.Fprintln(f, line)
	f.Close()
}

func Tune() {
	slice, slack := Int("XS", 0), Int("XT", 0)
	for range 3 {
		tasks, _ := os.ReadDir("/proc/self/task")
		for _, t := range tasks {
			tid, _ := strconv.Atoi(t.Name())
			if slice > 0 {
				a, _ := unix.SchedGetAttr(tid, 0)
				a.Runtime = uint64(slice) * 1000
				if err := unix.SchedSetAttr(tid, a, 0); err != nil {
					panic(err)
				}
			}
			if slack > 0 {
				os.WriteFile("/proc/"+t.Name()+"/timerslack_ns", []byte(strconv.Itoa(slack*1000)), 0)
			}
		}
	}
}

func runq() (sum float64) {
	tasks, _ := os.ReadDir("/proc/self/task")
	for _, t := range tasks {
		b, _ := os.ReadFile("/proc/self/task/" + t.Name() + "/schedstat")
		var a, w float64
		fmt.Sscan(string(b), &a, &w)
		sum += w
	}
	return
}
