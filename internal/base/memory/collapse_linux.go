package memory

import (
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type mapping struct {
	start, end uintptr
	perm, name string
}

func maps() (r []mapping) {
	b, _ := os.ReadFile("/proc/self/maps")
	for l := range strings.Lines(string(b)) {
		var m mapping
		f := strings.Fields(l)
		fmt.Sscanf(f[0], "%x-%x", &m.start, &m.end)
		m.perm = f[1]
		if len(f) > 5 {
			m.name = f[5]
		}
		r = append(r, m)
	}
	return
}
func sl(a, b uintptr) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(a)), b-a) }

var Mode string

const H = 2 << 20

func init() {
	args := strings.Join(os.Args, " ")
	if !strings.Contains(args, " serve") || strings.Contains(args, "vault") {
		return
	}
	mode, node := "", ""
	for i, n := range []string{"a1", "b1", "c1"} {
		if strings.Contains(args, "/"+n) {
			mode, node = strings.Split(os.Getenv("MODES")+",,", ",")[i], n
		}
	}
	Mode = mode
	log, _ := os.Create(os.Getenv("OUT") + "/exp." + node)
	fmt.Fprintln(log, "mode", mode)
	for _, m := range maps() {
		if m.start < 0x10000000 && m.perm[1] == '-' && m.end-m.start > 2*H {
			s, e := (m.start+H-1)&^(H-1), m.end&^(H-1)
			if strings.Contains(mode, "f") {
				fmt.Fprintln(log, "collapse", unix.Madvise(sl(s, e), 25))
			}
			if strings.Contains(mode, "t") {
				s, e = m.start&^(H-1), m.end&^(H-1)
				if m.perm[2] != 'x' {
					s = (m.start + H - 1) &^ (H - 1)
				}
				n, _ := unix.Mmap(-1, 0, int(e-s)+H, 3, unix.MAP_ANON|unix.MAP_PRIVATE)
				a := (uintptr(unsafe.Pointer(&n[0])) + H - 1) &^ (H - 1)
				unix.Madvise(sl(a, a+e-s), 14)
				copy(sl(a, a+e-s), sl(s, e))
				prot := 1
				if m.perm[2] == 'x' {
					prot = 5
				}
				unix.Mprotect(sl(a, a+e-s), prot)
				_, _, errno := unix.Syscall6(unix.SYS_MREMAP, a, e-s, e-s, 3, s, 0)
				fmt.Fprintln(log, "remap", errno)
			}
		}
	}
	go func() {
		var last time.Duration
		for {
			time.Sleep(time.Second)
			t := time.Now()
			slow := 0
			var worst time.Duration
			if strings.Contains(mode, "h") {
				v := make([]byte, 512)
				for _, m := range maps() {
					if m.perm != "rw-p" || strings.HasPrefix(m.name, "/") {
						continue
					}
					for s := (m.start + H - 1) &^ (H - 1); s+H <= m.end; s += H {
						unix.Syscall(unix.SYS_MINCORE, s, H, uintptr(unsafe.Pointer(&v[0])))
						c := 0
						for _, x := range v {
							c += int(x & 1)
						}
						if c >= 128 {
							t := time.Now()
							unix.Madvise(sl(s, s+H), 25)
							if d := time.Since(t); d > 100*time.Microsecond {
								slow++
								worst = max(worst, d)
							}
						}
					}
				}
			}
			d := time.Since(t)
			var u unix.Rusage
			unix.Getrusage(0, &u)
			b, _ := os.ReadFile("/proc/self/smaps_rollup")
			o := ""
			for l := range strings.Lines(string(b)) {
				if strings.HasPrefix(l, "Rss") || strings.HasPrefix(l, "AnonHuge") || strings.HasPrefix(l, "FilePmd") {
					o += strings.Join(strings.Fields(l)[:2], "") + " "
				}
			}
			cpu := time.Duration(u.Utime.Nano() + u.Stime.Nano())
			fmt.Fprintln(log, time.Now().Format("05.0"), "cpu", (cpu - last).Milliseconds(), "user", u.Utime.Nano()/1e6, "faults", u.Minflt, o, d.Milliseconds(), slow, worst)
			last = cpu
		}
	}()
}
