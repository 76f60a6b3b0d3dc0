package index

import (
	"encoding/binary"
	"strings"

	"github.com/tessaly/registry/internal/registry"
)

// profileReference is the index of a profile. Zero is the empty profile, which is not counted.
type profileReference uint32

// profile is the part of a token or account that many records share. Its slices are never modified, so
// a caller may keep them after the profile is freed.
type profile struct {
	scopes         []string
	audiences      []string
	limits         registry.RateLimits
	referenceCount uint32
	key            string
}

// estimateHeapBytes counts each string twice, because the key repeats it, with its header and the allocator's rounding.
func (p *profile) estimateHeapBytes() int {
	const mapEntryBytes, stringOverheadBytes = 64, 24
	return mapEntryBytes + len(p.key)*9/4 + stringOverheadBytes*(len(p.scopes)+len(p.audiences))
}

// profileTable stores each distinct profile once.
type profileTable struct {
	profiles   []profile
	references map[string]profileReference
	freeList   []profileReference
	keyBuffer  []byte
	// heapBytes is the sum of estimateHeapBytes over the profiles in use.
	heapBytes int
}

func newProfileTable() profileTable {
	return profileTable{profiles: make([]profile, 1), references: make(map[string]profileReference)}
}

// acquire returns a counted reference to the profile. It copies what it keeps.
func (t *profileTable) acquire(scopes, audiences []string, limits registry.RateLimits) profileReference {
	if len(scopes) == 0 && len(audiences) == 0 && limits == (registry.RateLimits{}) {
		return 0
	}
	t.keyBuffer = binary.AppendUvarint(binary.AppendUvarint(t.keyBuffer[:0], uint64(limits.RevocationsPerMinute)), limits.WriteBytesPerMinute)
	t.keyBuffer = appendStrings(appendStrings(t.keyBuffer, scopes), audiences)
	reference, found := t.references[string(t.keyBuffer)]
	if !found {
		reference = t.add(profile{
			scopes:    cloneStrings(scopes),
			audiences: cloneStrings(audiences),
			limits:    limits,
			key:       string(t.keyBuffer),
		})
	}
	t.profiles[reference].referenceCount++
	return reference
}

func (t *profileTable) add(added profile) profileReference {
	reference := profileReference(len(t.profiles))
	if last := len(t.freeList) - 1; last >= 0 {
		reference, t.freeList = t.freeList[last], t.freeList[:last]
		t.profiles[reference] = added
	} else {
		t.profiles = append(t.profiles, added)
	}
	t.references[added.key] = reference
	t.heapBytes += added.estimateHeapBytes()
	return reference
}

func (t *profileTable) release(reference profileReference) {
	if reference == 0 {
		return
	}
	released := &t.profiles[reference]
	if released.referenceCount--; released.referenceCount == 0 {
		delete(t.references, released.key)
		t.heapBytes -= released.estimateHeapBytes()
		*released = profile{}
		t.freeList = append(t.freeList, reference)
	}
}

func (t *profileTable) computeSize() int { return sizeOf(t.profiles) + t.heapBytes }

func appendStrings(key []byte, values []string) []byte {
	key = binary.AppendUvarint(key, uint64(len(values)))
	for _, value := range values {
		key = append(binary.AppendUvarint(key, uint64(len(value))), value...)
	}
	return key
}

func cloneStrings(values []string) []string {
	clones := make([]string, len(values))
	for index, value := range values {
		clones[index] = strings.Clone(value)
	}
	return clones
}
