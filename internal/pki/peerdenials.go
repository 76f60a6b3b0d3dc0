package pki

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
)

// A node also rejects what the deny lists of its peers do, so that a denial does not depend on one node's file. It passes on only
// its own entries, so an entry ends once no file has it. See journal/bug-denied-certificate-kept-its-access.md.

// SharedDenyList is the content of one node's deny list file. It must not be modified.
type SharedDenyList struct {
	// Hash is zero if there is no entry.
	Hash    uint64
	Entries []string
}

func newSharedDenyList(list denyList) SharedDenyList {
	if len(list) == 0 {
		return SharedDenyList{}
	}
	entries := slices.Sorted(maps.Keys(list))
	digest := sha256.Sum256([]byte(strings.Join(entries, "\n")))
	return SharedDenyList{Hash: binary.BigEndian.Uint64(digest[:]), Entries: entries}
}

// GetOwnDenyList returns the entries of this process's file.
func (c *Credentials) GetOwnDenyList() SharedDenyList { return c.current.Load().ownDenyList }

// GetPeerDenyListHash returns the hash of the last SetPeerDenyList for the peer, or zero.
func (c *Credentials) GetPeerDenyListHash(name string) uint64 {
	c.peerMutex.Lock()
	defer c.peerMutex.Unlock()
	return c.peerDenyLists[name].Hash
}

// SetPeerDenyList replaces the entries that come from the peer. They are in effect when it returns.
func (c *Credentials) SetPeerDenyList(name string, list SharedDenyList) {
	c.peerMutex.Lock()
	defer c.peerMutex.Unlock()
	if c.peerDenyLists[name].Hash == list.Hash {
		return
	}
	c.peerDenyLists[name] = list
	var entries []string
	for _, shared := range c.peerDenyLists {
		entries = append(entries, shared.Entries...)
	}
	slices.Sort(entries)
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	contents := c.current.Load().contents
	contents.peerDenyList = strings.Join(slices.Compact(entries), "\n")
	_, _ = c.adoptContents(contents) // The files have been parsed before.
}

// ListMissingDenyEntries returns the sorted entries that only peers have.
func (c *Credentials) ListMissingDenyEntries() []string {
	current := c.current.Load()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(current.denied)), func(entry string) bool {
		_, isOwn := slices.BinarySearch(current.ownDenyList.Entries, entry)
		return isOwn
	})
}
