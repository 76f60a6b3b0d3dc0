package x

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"runtime/trace"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// XV lists variants, each a set of letters. They take turns for XP seconds each.
var variants = strings.Split(os.Getenv("XV"), ",")
var current atomic.Uint64

func init() {
	period := int64(max(Int("XP", 1), 1))
	set := func() {
		var m uint64
		for _, c := range variants[time.Now().Unix()/period%int64(len(variants))] {
			m |= 1 << (c - 'a')
		}
		current.Store(m)
	}
	set()
	if len(variants) > 1 {
		go func() {
			for {
				time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
				set()
				if len(os.Args) > 1 && os.Args[1] == "serve" {
					if On(109) != wide {
						if wide = !wide; wide {
							runtime.GOMAXPROCS(2 * runtime.GOMAXPROCS(0))
						} else {
							runtime.SetDefaultGOMAXPROCS()
						}
					}
				}
				stat()
			}
		}()
	}
}
func On(c byte) bool { return current.Load()>>(c-'a')&1 != 0 }
func Int(name string, fallback int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return fallback
}

var skip = []string{"grpcserver.Server", "poller.Poller", "poller.runner", "tls.Config", "connlimit.Limiter", "gateway.Gateway", "x509.", "context.", "grpcserver.method", "net.TCPAddr", "time.Location", "pki.Credentials", "list.", "sync.Cond", "nonblocking.", "budget.", "grpcserver.readerThread", "registry.Access", "tls.cipherSuite", "protoimpl", "impl."}
var printed atomic.Int32

func Collect(roots ...any) (lines []unsafe.Pointer) {
	seen := map[uintptr]bool{}
	visited := map[unsafe.Pointer]reflect.Type{}
	var names []string
	add := func(p unsafe.Pointer, size uintptr, name string) {
		n := len(lines)
		for o := uintptr(0); o < size; o = (uintptr(p)+o+64)&^63 - uintptr(p) {
			if l := (uintptr(p) + o) / 64; !seen[l] {
				seen[l] = true
				lines = append(lines, unsafe.Add(p, o))
			}
		}
		if len(lines) > n {
			names = append(names, fmt.Sprint(name, ":", len(lines)-n))
		}
	}
	var walk func(v reflect.Value, name string)
	walk = func(v reflect.Value, name string) {
		switch v.Kind() {
		case reflect.Pointer:
			if v.IsNil() || visited[v.UnsafePointer()] == v.Type() {
				return
			}
			t := v.Type().Elem().String()
			for _, s := range skip {
				if strings.HasPrefix(t, s) {
					return
				}
			}
			visited[v.UnsafePointer()] = v.Type()
			add(v.UnsafePointer(), min(v.Type().Elem().Size(), 1024), t)
			walk(v.Elem(), name)
		case reflect.Interface:
			if !v.IsNil() {
				walk(v.Elem(), name)
			}
		case reflect.Struct:
			for i := range v.NumField() {
				walk(v.Field(i), v.Type().Field(i).Name)
			}
		case reflect.Slice:
			if v.Cap() > 0 && (name == "buf" || name == "readBuf" || name == "unstarted" || name == "Tokens" || name == "Scopes" || v.Type().Elem().Kind() != reflect.Uint8 && name != "warm") {
				add(v.UnsafePointer(), min(uintptr(v.Cap())*v.Type().Elem().Size(), 192), name)
			}
		case reflect.Map:
			if !v.IsNil() {
				add(v.UnsafePointer(), 48, name)
				if g := *(*unsafe.Pointer)(unsafe.Add(v.UnsafePointer(), 16)); g != nil {
					add(g, 32, "group")
				}
				for it := v.MapRange(); it.Next(); {
					walk(it.Value(), name)
				}
			}
		case reflect.Func:
			if v.CanAddr() {
				if p := *(*unsafe.Pointer)(unsafe.Pointer(v.UnsafeAddr())); p != nil {
					add(p, 8, name)
				}
			}
		}
	}
	for _, root := range roots {
		walk(reflect.ValueOf(root), "")
	}
	if os.Getenv("XLOG") != "" && printed.Add(1) < 5 {
		f, _ := os.OpenFile("/tmp/xwalk", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0600)
		fmt.Fprintln(f, len(lines), names)
	}
	return lines
}

var Count atomic.Int64
var wide bool
var busy int
var lastCPU int64
var lastGC uint64

func stat() {
	var u syscall.Rusage
	syscall.Getrusage(0, &u)
	cpu := u.Utime.Nano() + u.Stime.Nano()
	s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(s)
	if n := Count.Swap(0); n > 0 {
		if n > 5000 && os.Getenv("XHEAP") != "" {
			if busy++; busy == 3 || busy == 8 {
				runtime.GC()
				f, _ := os.Create(fmt.Sprint("/tmp/xheap", busy))
				pprof.Lookup("allocs").WriteTo(f, 0)
			}
		}
		if n > 10000 && os.Getenv("XTRACE") != "" {
			if busy++; busy == 4 {
				f, _ := os.Create("/tmp/xtrace")
				trace.Start(f)
			} else if busy == 8 {
				trace.Stop()
			}
		}
		f, _ := os.OpenFile("/tmp/xstat", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0600)
		t := time.Now().Unix() - 1
		fmt.Fprintln(f, t, "_"+variants[t/int64(max(Int("XP", 1), 1))%int64(len(variants))], cpu-lastCPU, n, s[0].Value.Uint64()-lastGC)
		f.Close()
	}
	lastCPU, lastGC = cpu, s[0].Value.Uint64()
}

var Client = Int("XCLIENT", 0) == 1
