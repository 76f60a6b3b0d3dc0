package sandbox

import (
	_ "embed" // For runtimeSource.
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed runtime.go.txt
var runtimeSource string

// Patch replaces the only occurrence of Original in File. An empty Original appends Replacement.
type Patch struct{ File, Original, Replacement string }

func insertAfter(file, original, addition string) Patch {
	return Patch{file, original, original + " " + addition}
}

// standardLibraryPatches connect the standard library to runtime.go.txt and to this package. The paths are relative
// to GOROOT/src. No patch adds a line, so stack traces match the original files.
var standardLibraryPatches = []Patch{
	// Goroutines and timers belong to processes.
	insertAfter("runtime/runtime2.go", "bubble  *synctestBubble", "; process uint32; mutexCount int32"),
	insertAfter("runtime/proc.go", "newg.bubble = callergp.bubble", "; newg.process = callergp.process; newg.mutexCount = 0"),
	{"runtime/time.go", "\tisFake bool ", "\tprocess uint32; isFake bool "},
	insertAfter("runtime/time.go", "t.init(goroutineReady, gp)", "; simulationAddTimer(t)"),
	insertAfter("runtime/time.go", `t.trace("new")`, "; simulationAddTimer(&t.timer)"),
	insertAfter("runtime/time.go", "gp.bubble = bubble", "; gp.process = t.process"),

	// The seed chooses the next goroutine, and nothing preempts it.
	insertAfter("runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "if gp.bubble != nil { simulationEnqueue(gp); return }"),
	insertAfter("runtime/proc.go", "func globrunqput(gp *g) {", "if gp.bubble != nil { simulationEnqueue(gp); return }"),
	insertAfter("runtime/proc.go", "func runqempty(pp *p) bool {", "if simulation.runnableCount > 0 { return false }"),
	{"runtime/proc.go", "\t// local runq\n", "\tif gp := simulationDequeue(); gp != nil { return gp, false, false }\n"},
	insertAfter("runtime/proc.go", "func retake(now int64) uint32 {", "if true { return 0 }"),

	// Locking a mutex stands for the points at which a real goroutine is descheduled.
	insertAfter("sync/mutex.go", "func (m *Mutex) Lock() {", "simulationDeschedule(); simulationCountMutex(1)"),
	{"sync/mutex.go", "return m.mu.TryLock()", "if !m.mu.TryLock() { return false }; simulationCountMutex(1); return true"},
	insertAfter("sync/mutex.go", "func (m *Mutex) Unlock() {", "simulationCountMutex(-1)"),
	insertAfter("sync/rwmutex.go", "func (rw *RWMutex) RLock() {", "simulationDeschedule(); simulationCountMutex(1)"),
	insertAfter("sync/rwmutex.go", "func (rw *RWMutex) RUnlock() {", "simulationCountMutex(-1)"),
	{"sync/mutex.go", "", "func simulationDeschedule(); func simulationCountMutex(delta int32)"},

	// Time advances while goroutines wait for a mutex, or for a channel that a package has created during its initialization.
	insertAfter("runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true, "+
			"waitReasonSyncWaitGroupWait: true, waitReasonChanReceive: true, waitReasonChanSend: true, waitReasonSelect: true,"),

	// The seed chooses among ready channels and simultaneous timers, orders maps, and feeds math/rand.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	insertAfter("runtime/rand.go", "func rand() uint64 {", "if gp := getg(); gp.bubble != nil && gp.m.locks == 0 { return simulationRand() }"),
	{"runtime/select.go", "cheaprandn(", "simulationRandN("},
	{"runtime/time.go", "t.rand = cheaprand()", ""},

	// The order of a map whose keys are pointers does not depend on their addresses.
	insertAfter("runtime/alg.go", "func alginit() {", "if true { for i := range hashkey { hashkey[i] = uintptr(bootstrapRand()) }; return }"),
	insertAfter("runtime/hash64.go", "func memhash64Fallback(p unsafe.Pointer, seed uintptr) uintptr {",
		"key := simulationReplacePointer(uintptr(readUnaligned64(p))); p = noescape(unsafe.Pointer(&key))"),

	// Each process has its own wall clock and monotonic clock. Package initializers read a constant time.
	insertAfter("runtime/time.go", "func time_runtimeNow() (sec int64, nsec int32, mono int64) {",
		"if gp := getg(); gp.bubble != nil { process := &simulation.processes[gp.process]; wall := gp.bubble.now + process.wallOffset; "+
			"return wall / 1e9, int32(wall % 1e9), gp.bubble.now + process.monotonicOffset }; if true { return 0, 0, 1 }"),
	insertAfter("runtime/sema.go", "func internal_sync_nanotime() int64 {", "if getg().bubble != nil { return simulationGetTime() }"),
	insertAfter("syscall/syscall_linux.go", "func RawSyscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {",
		"if trap == SYS_CLOCK_GETTIME && a1 != 0 && simulationReadClock(a2) { return 0, 0, 0 }"),
	{"syscall/syscall_linux.go", "", "func simulationReadClock(result uintptr) bool"},

	// Nothing describes the real machine. Even the length of such a value in a message changes the schedule.
	insertAfter("os/file.go", "func ReadFile(name string) ([]byte, error) {", "if text, isFixed := simulationFiles[name]; isFixed { return []byte(text), nil }"),
	insertAfter("os/file.go", "func OpenFile(name string, flag int, perm FileMode) (*File, error) {",
		`if len(name) > 5 && (name[:6] == "/proc/" || name[:5] == "/sys/") { return nil, ErrNotExist }`),
	{"os/file.go", "", `var simulationFiles = map[string]string{
		"/proc/meminfo": "MemTotal: 16777216 kB\n", "/proc/sys/kernel/random/boot_id": "5f0c7a9e-3b1d-4c62-8e47-a1d2b3c4e5f6\n"}`},
	insertAfter("os/sys.go", "func Hostname() (name string, err error) {", `if true { return "simulation", nil }`),
	insertAfter("syscall/syscall_linux.go", "func Getrlimit(resource int, rlim *Rlimit) (err error) {",
		"if resource == RLIMIT_NOFILE { *rlim = Rlimit{Cur: 1 << 16, Max: 1 << 16}; return nil }"),
	insertAfter("syscall/syscall_linux.go", "func RawSyscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {",
		"if trap == SYS_GETRUSAGE { return 0, 0, ENOSYS };"),
	{"runtime/debug.go", "return int(numCPUStartup)", "return 1"},
	{"runtime/proc.go", "sched.timeToRun.record(gp.runnableTime)", ""},

	// No socket is opened, and no thread waits for one or for a kernel timer or a pipe.
	insertAfter("syscall/syscall_linux.go", "func RawSyscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {",
		"if trap == SYS_EPOLL_CREATE1 || trap == SYS_TIMERFD_CREATE || trap == SYS_PIPE2 { return 0, 0, ENOSYS };"),
	insertAfter("net/dial.go", "func (d *Dialer) DialContext(ctx context.Context, network, address string) (Conn, error) {",
		"if true { return simulationDial(ctx, address) }"),
	insertAfter("net/dial.go", "func (lc *ListenConfig) Listen(ctx context.Context, network, address string) (Listener, error) {",
		"if true { return simulationListen(address) }"),
	insertAfter("net/dial.go", "\t\"context\"", `; _ "unsafe"`),
	{"net/dial.go", "", `
//go:linkname simulationDial
func simulationDial(ctx context.Context, address string) (Conn, error)

//go:linkname simulationListen
func simulationListen(address string) (Listener, error)`},
}

// WriteOverlay writes to outputDirectory the argument of the go command's -overlay flag, and returns its path. The
// overlay patches the standard library in goRoot, and applies extraPatches, whose paths are absolute.
func WriteOverlay(outputDirectory, goRoot string, extraPatches []Patch) (string, error) {
	sources := map[string]string{filepath.Join(goRoot, "src/runtime/simulation.go"): runtimeSource}
	return writePatchedSources(outputDirectory, filepath.Join(goRoot, "src"), sources, slices.Concat(standardLibraryPatches, extraPatches))
}

// WritePlainOverlay is WriteOverlay with the unchanged standard library, for patches with paths relative to sourceDirectory.
func WritePlainOverlay(outputDirectory, sourceDirectory string, patches []Patch) (string, error) {
	return writePatchedSources(outputDirectory, sourceDirectory, map[string]string{}, patches)
}

func writePatchedSources(outputDirectory, sourceDirectory string, sources map[string]string, patches []Patch) (string, error) {
	for _, patch := range patches {
		if !filepath.IsAbs(patch.File) {
			patch.File = filepath.Join(sourceDirectory, patch.File)
		}
		if err := patch.apply(sources); err != nil {
			return "", err
		}
	}
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprint(len(replacements), "-", filepath.Base(path)))
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}

// apply changes sources[p.File], which it reads first if necessary.
func (p Patch) apply(sources map[string]string) error {
	if sources[p.File] == "" {
		source, err := os.ReadFile(p.File)
		if err != nil {
			return err
		}
		sources[p.File] = string(source)
	}
	if p.Original == "" {
		sources[p.File] += "\n" + p.Replacement + "\n"
		return nil
	}
	if count := strings.Count(sources[p.File], p.Original); count != 1 {
		return fmt.Errorf("patch %s: %q has occurrence_count=%d, expected 1", p.File, p.Original, count)
	}
	sources[p.File] = strings.Replace(sources[p.File], p.Original, p.Replacement, 1)
	return nil
}
