// Package xp is temporary instrumentation.
package xp

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func GetInt(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

func GetMicros(name string, fallback time.Duration) time.Duration {
	return time.Duration(GetInt(name, int(fallback/time.Microsecond))) * time.Microsecond
}

type Stage struct {
	name   string
	count  atomic.Int64
	values [200000]int32
}

var (
	stages   []*Stage
	isActive atomic.Bool
	Counters func() []int64
)

func NewStage(name string) *Stage {
	stages = append(stages, &Stage{name: name})
	return stages[len(stages)-1]
}

func (s *Stage) Observe(d time.Duration) {
	if isActive.Load() {
		if index := s.count.Add(1) - 1; index < int64(len(s.values)) {
			s.values[index] = int32(d / 1000)
		}
	}
}

func read() []float64 {
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat")
	var run, wait int64
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		var a, b int64
		fmt.Sscan(string(data), &a, &b)
		run, wait = run+a, wait+b
	}
	var u syscall.Rusage
	syscall.Getrusage(0, &u)
	s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/sync/mutex/wait/total:seconds"}, {Name: "/cpu/classes/gc/mark/assist:cpu-seconds"}, {Name: "/cpu/classes/gc/mark/dedicated:cpu-seconds"}, {Name: "/cpu/classes/gc/mark/idle:cpu-seconds"}, {Name: "/cpu/classes/gc/pause:cpu-seconds"}}
	metrics.Read(s)
	r := []float64{float64(run) / 1e9, float64(wait) / 1e9, float64(u.Stime.Nano()) / 1e9, float64(u.Nvcsw) / 1e3, float64(u.Nivcsw) / 1e3, float64(u.Minflt) / 1e3,
		float64(s[0].Value.Uint64()), float64(s[1].Value.Uint64()) / 1e6, s[2].Value.Float64(), s[3].Value.Float64(), s[4].Value.Float64(), s[5].Value.Float64(), s[6].Value.Float64()}
	if Counters != nil {
		for _, c := range Counters() {
			r = append(r, float64(c)/1e3)
		}
	}
	return r
}

var names = strings.Fields("run rq sys vcs ics flt gc MB mtx ast ded idl stw turn wait coll start wake yld task")

func Watch(name string) {
	go func() {
		for _, err := os.Stat("/tmp/fxp.warm"); err != nil; _, err = os.Stat("/tmp/fxp.warm") {
			time.Sleep(100 * time.Millisecond)
		}
		if n := GetInt("XPROCS", 0); n > 0 && name != "gen" {
			runtime.GOMAXPROCS(n)
		}
		if slice := GetMicros("XSLICE", 0); slice > 0 && name != "gen" {
			entries, _ := os.ReadDir("/proc/self/task")
			for _, e := range entries {
				id, _ := strconv.Atoi(e.Name())
				unix.SchedSetAttr(id, &unix.SchedAttr{Runtime: uint64(slice)}, 0)
			}
		}
		for _, err := os.Stat("/tmp/fxp.go"); err != nil; _, err = os.Stat("/tmp/fxp.go") {
			time.Sleep(100 * time.Millisecond)
		}
		go toggle(name)
		if name != "a1" && name != "gen" {
			return
		}
		if name == "a1" {
			os.WriteFile("/tmp/fxp.pid", []byte(strconv.Itoa(os.Getpid())), 0o644)
			runtime.SetBlockProfileRate(GetInt("XBLOCK", 0))
		}
		before := read()
		isActive.Store(true)
		time.Sleep(4 * time.Second)
		isActive.Store(false)
		var text strings.Builder
		text.WriteString(name)
		for i, v := range read() {
			if i < len(before) && (name == "a1" || i < 2 || i == 6) {
				fmt.Fprintf(&text, " %s %.3g", names[i], (v-before[i])/4)
			}
		}
		for _, s := range stages {
			if v := slices.Clone(s.values[:min(s.count.Load(), 200000)]); len(v) > 0 {
				slices.Sort(v)
				if s.name[0] == 'L' {
					fmt.Fprintf(&text, " %dx", len(v))
				}
				fmt.Fprintf(&text, " %s %d/%d/%d", s.name, v[len(v)/2], v[len(v)*9/10], v[len(v)*99/100])
			}
		}
		if file, err := os.OpenFile("/tmp/fxp.out", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644); err == nil {
			file.WriteString(text.String() + "\n")
			file.Close()
		}
		if GetInt("XHEAP", 0) > 0 && name == "a1" {
			file, _ := os.Create("/tmp/fxp.heap")
			pprof.Lookup("heap").WriteTo(file, 0)
			file.Close()
		}
		if GetInt("XBLOCK", 0) > 0 && name == "a1" {
			file, _ := os.Create("/tmp/fxp.block")
			pprof.Lookup("block").WriteTo(file, 0)
			file.Close()
		}
	}()
}

var flags struct {
	_     [64]byte
	value atomic.Uint32
	_     [64]byte
}

func init() { flags.value.Store(uint32(GetInt("XON", 0))) }

func On(bit int) bool { return flags.value.Load()&(1<<bit) != 0 }

// toggle selects random switches for each slot, and logs the turns and the CPU time in it.
func toggle(name string) {
	mask, seconds := uint32(GetInt("XRAND", 0)), GetInt("XSECS", 30)
	if mask == 0 || name == "gen" {
		return
	}
	var text strings.Builder
	sample := func() (time.Time, int64, int64) {
		var u syscall.Rusage
		syscall.Getrusage(0, &u)
		return time.Now(), Counters()[6], u.Stime.Nano() + u.Utime.Nano()
	}
	for end := time.Now().Add(time.Duration(seconds) * time.Second); time.Now().Before(end); {
		value := rand.Uint32()&mask | uint32(GetInt("XON", 0))
		flags.value.Store(value)
		time.Sleep(5 * time.Millisecond)
		t0, n0, c0 := sample()
		time.Sleep(45 * time.Millisecond)
		t1, n1, c1 := sample()
		fmt.Fprintln(&text, name, value, t1.Sub(t0).Nanoseconds(), n1-n0, c1-c0)
	}
	os.WriteFile("/tmp/fxp.slots."+name, []byte(text.String()), 0o644)
}

var isLong = GetInt("XLONG", 0) > 0
var longStages = []*Stage{NewStage("Lmoved"), NewStage("Lslept"), NewStage("Lpreempt"), NewStage("Lfault"), NewStage("Lother")}

func TimeTurn(run func()) {
	if !isLong {
		run()
		return
	}
	var a, b syscall.Rusage
	id := syscall.Gettid()
	syscall.Getrusage(1, &a)
	start := time.Now()
	run()
	if d := time.Since(start); d > 700*time.Microsecond {
		syscall.Getrusage(1, &b)
		for i, is := range []bool{id != syscall.Gettid(), b.Nvcsw > a.Nvcsw, b.Nivcsw > a.Nivcsw, b.Minflt > a.Minflt, true} {
			if is {
				longStages[i].Observe(d)
				return
			}
		}
	}
}
