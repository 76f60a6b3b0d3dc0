package issuerkeys

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/base/atomicfile"
	"github.com/tessaly/registry/internal/core/token"
)

const fileFormatVersion = 1

// keyFile is the last successful fetch of one source.
type keyFile struct {
	FormatVersion  int        `json:"format_version"`
	Issuer         string     `json:"issuer"`
	CACertificates string     `json:"ca_certificates"`
	FetchTime      time.Time  `json:"fetch_time"`
	RuleIDs        []token.ID `json:"rule_ids"`
	KeySet         []byte     `json:"key_set"`
}

func (c *Cache) locateFile(source Source) string {
	return filepath.Join(c.options.Directory, fmt.Sprintf("%x.json", sha256.Sum256([]byte(source.Issuer+"\n"+source.CACertificates))))
}

// loadFiles deletes every file that it cannot use, such as the temporary one of an interrupted write.
func (c *Cache) loadFiles() {
	files, err := os.ReadDir(c.options.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.options.Logger.Warn("cannot read the stored keys of issuers", "error", err)
	}
	for _, file := range files {
		path := filepath.Join(c.options.Directory, file.Name())
		if err := c.loadFile(path); err != nil {
			c.options.Logger.Warn("discarded the stored keys of an issuer", "file", path, "error", errors.Join(err, os.Remove(path)))
		}
	}
}

func (c *Cache) loadFile(path string) error {
	var file keyFile
	encoded, err := os.ReadFile(path)
	if err := cmp.Or(err, json.Unmarshal(encoded, &file)); err != nil {
		return err
	}
	source := Source{Issuer: file.Issuer, CACertificates: file.CACertificates}
	if file.FormatVersion != fileFormatVersion || path != c.locateFile(source) {
		return fmt.Errorf("format_version=%d, expected %d in the file %s", file.FormatVersion, fileFormatVersion, c.locateFile(source))
	}
	parsed, err := parseKeySet(file.KeySet)
	if err != nil {
		return err
	}
	loaded := &fetchedKeys{
		encoded: file.KeySet, keys: parsed.keys, ruleIDs: make(map[token.ID]bool),
		startTime: instant{wall: file.FetchTime, monotonic: time.Now()},
	}
	for _, id := range file.RuleIDs {
		loaded.ruleIDs[id] = true
	}
	entry := c.getEntryLocked(source)
	entry.fetched, entry.ruleIDs = loaded, maps.Clone(loaded.ruleIDs)
	return nil
}

// updateFile stores the source's current keys. It deletes the file if there are none or the write fails, so that no restart returns
// to keys that the issuer has withdrawn.
func (c *Cache) updateFile(source Source) {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	var fetched *fetchedKeys
	c.mutex.Lock()
	if entry := c.entries[source]; entry != nil {
		fetched = entry.fetched
	}
	c.mutex.Unlock()
	var err error
	if fetched != nil {
		if err = c.writeFile(source, fetched); err == nil {
			return
		}
	}
	if removalErr := atomicfile.Remove(c.locateFile(source)); !errors.Is(removalErr, fs.ErrNotExist) {
		err = errors.Join(err, removalErr)
	}
	if err != nil {
		c.options.Logger.Warn("cannot update the stored keys of an issuer", "issuer", source.Issuer, "error", err)
	}
}

func (c *Cache) writeFile(source Source, fetched *fetchedKeys) error {
	encoded, err := json.Marshal(keyFile{
		FormatVersion: fileFormatVersion, Issuer: source.Issuer, CACertificates: source.CACertificates,
		FetchTime: fetched.startTime.wall, RuleIDs: slices.Collect(maps.Keys(fetched.ruleIDs)), KeySet: fetched.encoded,
	})
	if err != nil {
		return err
	}
	if err := os.Mkdir(c.options.Directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return atomicfile.Write(c.locateFile(source), encoded, 0o600)
}
