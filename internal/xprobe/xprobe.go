package xprobe

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"runtime/trace"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

type hist [96]atomic.Int64

var hists sync.Map
var once sync.Once
var Rate func() float64

func Env(name string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return d
}

func bucket(d time.Duration) int { return min(max(int(4*math.Log2(max(float64(d)/1000, 1))), 0), 95) }

func Record(name string, d time.Duration, n int) {
	h, ok := hists.Load(name)
	if !ok {
		h, _ = hists.LoadOrStore(name, new(hist))
	}
	h.(*hist)[bucket(d)].Add(int64(n))
}

func Since(name string, t time.Time) { Record(name, time.Since(t), 1) }

func Start() { once.Do(func() { go run() }) }

func run() {
	dir := os.Getenv("XDIR")
	if dir == "" {
		return
	}
	f, _ := os.Create(filepath.Join(dir, fmt.Sprint("n", os.Getpid())))
	s := []metrics.Sample{{Name: "/sched/latencies:seconds"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/mark/dedicated:cpu-seconds"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/sched/pauses/total/gc:seconds"}}
	var prev [2][]uint64
	traced := false
	for range time.Tick(250 * time.Millisecond) {
		if p := Env("XPROCS", 0); p > 0 {
			runtime.GOMAXPROCS(p)
		}
		if _, err := os.Stat(filepath.Join(dir, "bulk")); err == nil && !traced && Env("XTRACE", 0) > 0 {
			traced = true
			go func() {
				time.Sleep(time.Duration(Env("XTRACE", 0)) * time.Second)
				t, _ := os.Create(filepath.Join(dir, fmt.Sprint("trace", os.Getpid())))
				_ = trace.Start(t)
				time.Sleep(2 * time.Second)
				trace.Stop()
			}()
		}
		metrics.Read(s)
		hs := map[string]map[int]int64{}
		hists.Range(func(k, v any) bool {
			m := map[int]int64{}
			for i := range v.(*hist) {
				if c := v.(*hist)[i].Swap(0); c > 0 {
					m[i] = c
				}
			}
			hs[k.(string)] = m
			return true
		})
		for j, name := range []string{"sched", "stw"} {
			h, m := s[5*j].Value.Float64Histogram(), map[int]int64{}
			for i, c := range h.Counts {
				if prev[j] != nil && c > prev[j][i] {
					m[bucket(time.Duration(max(h.Buckets[i], 0)*1e9))] += int64(c - prev[j][i])
				}
			}
			prev[j], hs[name] = append(prev[j][:0], h.Counts...), m
		}
		var cpu, wait int64
		files, _ := filepath.Glob("/proc/self/task/*/schedstat")
		for _, n := range files {
			b, _ := os.ReadFile(n)
			var x, y int64
			fmt.Sscan(string(b), &x, &y)
			cpu, wait = cpu+x, wait+y
		}
		b, _ := json.Marshal(map[string]any{"t": float64(time.Now().UnixNano()) / 1e9, "h": hs, "rate": Rate(), "c": map[string]any{"cpu": float64(cpu) / 1e9, "rq": float64(wait) / 1e9, "gc": s[1].Value.Uint64(), "mark": s[2].Value.Float64(), "allocMB": s[3].Value.Uint64() >> 20}, "live": s[4].Value.Uint64() >> 20})
		f.Write(append(b, '\n'))
	}
}

func Mark(name string) {
	if dir := os.Getenv("XDIR"); dir != "" {
		os.WriteFile(filepath.Join(dir, name), []byte(fmt.Sprint(float64(time.Now().UnixNano())/1e9)), 0o644)
	}
}
