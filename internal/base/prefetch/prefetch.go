// Package prefetch asks the processor to load memory into its cache, and does not wait for it. Cache misses that would follow
// each other then overlap. A request is only a hint: it reads nothing that the program can see, and any address is allowed.
// journal/prefetching-connections.md has the measurements.
package prefetch

import (
	"reflect"
	"strings"
	"unsafe"
)

const (
	cacheLineBytes = 64
	// maxRangeBytes bounds one request. A longer sequence of accesses starts the processor's own prefetcher.
	maxRangeBytes = 16 * cacheLineBytes
	// maxBufferBytes is the part of a slice that a small message uses.
	maxBufferBytes = 4 * cacheLineBytes
)

// Range is consecutive cache lines: the address of the first, plus their number. It does not keep them allocated. The zero
// value is empty.
type Range uintptr

func newRange(start unsafe.Pointer, byteCount uintptr) Range {
	if start == nil || byteCount == 0 {
		return 0
	}
	offset := uintptr(start) % cacheLineBytes
	return Range(uintptr(start) - offset + (offset+min(byteCount, maxRangeBytes)+cacheLineBytes-1)/cacheLineBytes)
}

// LocateObject returns the memory of an object, which may be nil.
func LocateObject[Object any](object *Object) Range {
	return newRange(unsafe.Pointer(object), unsafe.Sizeof(*object)) //nolint:gosec // Nothing is accessed.
}

// LocateElements returns the memory of list's first elements.
func LocateElements[Element any](list []Element) Range {
	first := unsafe.SliceData(list)                                                                       //nolint:gosec // Nothing is accessed.
	return newRange(unsafe.Pointer(first), min(uintptr(len(list))*unsafe.Sizeof(*first), maxBufferBytes)) //nolint:gosec // Nothing is accessed.
}

// LocateString returns the memory of text's first bytes.
func LocateString(text string) Range {
	return LocateElements(unsafe.Slice(unsafe.StringData(text), len(text))) //nolint:gosec // Nothing is accessed.
}

// LocateField returns the object or slice to which a field of root refers. path is a list of field names joined by dots, which may
// be those of another package, and the caller must be allowed to read them. The result is empty if there is no such field.
func LocateField(root any, path string) Range {
	value := reflect.ValueOf(root)
	for name := range strings.SplitSeq(path, ".") {
		if value = reflect.Indirect(value); value.Kind() != reflect.Struct {
			return 0
		}
		if value = value.FieldByName(name); value.Kind() == reflect.Interface {
			value = value.Elem()
		}
	}
	if value.Kind() == reflect.Pointer {
		return newRange(value.UnsafePointer(), value.Type().Elem().Size())
	} else if value.Kind() == reflect.Slice {
		return newRange(value.UnsafePointer(), min(uintptr(value.Cap())*value.Type().Elem().Size(), maxBufferBytes))
	}
	return 0
}
