package poller

import (
	"reflect"
	"slices"
	"strings"
	"unsafe"
)

const (
	cacheLineBytes = 64
	// maxBufferBytes is the part of a buffer that a small message uses.
	maxBufferBytes = 3 * cacheLineBytes
)

// WorkingSet lists the cache lines that serving a connection touches. Among thousands of connections they have left the
// processor's caches by the next message, and the reader would miss them one after another. A runner first loads them in
// a loop, where the misses overlap. journal/fleet-serving.md has the measurements.
//
// The set keeps its objects alive, and has no effect on them. The zero value is empty.
type WorkingSet struct{ lines []*byte }

// Add adds the object that root points to, and the objects and slices on each path from it. A path is a list of field names
// joined by dots, which may be those of another package. The caller must be allowed to read those fields concurrently. Add returns
// false if a path does not exist, for example after an upgrade of that package.
func (s *WorkingSet) Add(root any, paths ...string) (isComplete bool) {
	start := s.addTarget(reflect.ValueOf(root))
	isComplete = true
	for _, path := range paths {
		value := start
		for name := range strings.SplitSeq(path, ".") {
			value = s.addTarget(s.findField(value, name))
		}
		isComplete = isComplete && value.IsValid()
	}
	return isComplete
}

// findField also looks into a first field that is an embedded interface, as in a wrapper of a net.Conn.
func (s *WorkingSet) findField(value reflect.Value, name string) reflect.Value {
	for value.Kind() == reflect.Struct && value.NumField() > 0 {
		if field := value.FieldByName(name); field.IsValid() || !value.Type().Field(0).Anonymous {
			return field
		}
		value = s.addTarget(value.Field(0))
	}
	return reflect.Value{}
}

// addTarget adds the memory that value refers to, and dereferences a pointer.
func (s *WorkingSet) addTarget(value reflect.Value) reflect.Value {
	if value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && !value.IsNil():
		s.addRange(value.UnsafePointer(), value.Type().Elem().Size())
		return value.Elem()
	case kind == reflect.Slice:
		s.addRange(value.UnsafePointer(), min(uintptr(value.Cap())*value.Type().Elem().Size(), maxBufferBytes))
	}
	return value
}

func (s *WorkingSet) addRange(start unsafe.Pointer, size uintptr) {
	for offset := uintptr(0); offset < size; offset += cacheLineBytes - (uintptr(start)+offset)%cacheLineBytes {
		if line := (*byte)(unsafe.Add(start, offset)); !slices.Contains(s.lines, line) {
			s.lines = append(s.lines, line)
		}
	}
}

// load reads memory that other goroutines may be writing. The result is meaningless, and keeps the compiler from removing the loads.
//
//go:norace
//go:noinline
func (s *WorkingSet) load() (sum byte) {
	for _, line := range s.lines {
		sum += *line
	}
	return sum
}
