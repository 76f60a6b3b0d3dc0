package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/atomicfile"
	"github.com/tessaly/registry/internal/base/durable"
	"github.com/tessaly/registry/internal/cli/importfile"
)

// secretLine is one line of the file of new secrets.
type secretLine struct {
	Account    string `json:"account"`
	OldTokenID string `json:"old_token_id"`
	TokenID    string `json:"token_id"`
	Token      string `json:"token"`
}

// secretFile holds each new secret durably before its token is issued, so that none is lost or issued twice.
type secretFile struct {
	file *os.File
	// newIDs maps the ID of a revoked token to that of its replacement.
	newIDs map[string]string
	// earlierAccounts has the accounts of the lines of earlier runs.
	earlierAccounts map[string]bool
	unsynced        bytes.Buffer
	// rejectedIDs holds the replacements that were never issued, and whose lifetime the cluster may not allow.
	rejectedIDs map[string]bool
}

func openSecretFile(path string) (*secretFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	if err := lockFile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	secrets := &secretFile{file: file, newIDs: map[string]string{}, earlierAccounts: map[string]bool{}, rejectedIDs: map[string]bool{}}
	if err := errors.Join(secrets.load(), durable.SyncDirectory(vfs.Default, filepath.Dir(path))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return secrets, nil
}

// lockFile takes an exclusive lock that lasts until file is closed. Two runs would each generate a replacement.
func lockFile(file *os.File) error {
	inUse := fmt.Errorf("another reissue is using %s; end it, or wait for it", file.Name())
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return inUse
	} else if err != nil {
		return fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	// The previous holder's removeRejected may have replaced the file since it was opened.
	opened, openedErr := file.Stat()
	current, err := os.Stat(file.Name())
	if err = errors.Join(openedErr, err); err == nil && !os.SameFile(opened, current) {
		return inUse
	}
	return err
}

// load reads the lines of earlier runs, and drops a last one that a crash has cut short.
func (s *secretFile) load() error {
	if info, err := s.file.Stat(); err != nil {
		return err
	} else if !info.Mode().IsRegular() || info.Mode().Perm()&0o077 != 0 {
		return fmt.Errorf("%s has mode=%s, expected a regular file that only its owner can access", s.file.Name(), info.Mode())
	}
	lines, size := importfile.NewLineReader(s.file), 0
	for lines.Scan() {
		var line secretLine
		text := lines.GetLine()
		err := json.Unmarshal(text, &line)
		if start := []byte(`{"account":`); !bytes.HasSuffix(text, []byte("\n")) && err != nil && (bytes.HasPrefix(text, start) || bytes.HasPrefix(start, text)) {
			return s.file.Truncate(int64(size))
		}
		if id, idErr := client.ComputeTokenID(line.Token); err != nil || idErr != nil || id != line.TokenID {
			return fmt.Errorf("%s: line %d is not from an earlier reissue", s.file.Name(), lines.Number)
		}
		s.earlierAccounts[line.Account] = true
		if s.newIDs[line.OldTokenID], size = line.TokenID, size+len(text); !bytes.HasSuffix(text, []byte("\n")) {
			s.unsynced.WriteByte('\n')
		}
	}
	return lines.GetError()
}

// findOrGenerate returns the ID of a token's replacement. It may be issued only after the next sync.
func (s *secretFile) findOrGenerate(account, oldID string, expireTime time.Time) string {
	if s.newIDs[oldID] == "" {
		line := secretLine{Account: account, OldTokenID: oldID}
		line.Token, line.TokenID = client.GenerateToken(account, expireTime)
		_ = json.NewEncoder(&s.unsynced).Encode(line) // Strings always have an encoding.
		s.newIDs[oldID] = line.TokenID
	}
	return s.newIDs[oldID]
}

func (s *secretFile) sync() error {
	_, err := s.unsynced.WriteTo(s.file)
	return errors.Join(err, s.file.Sync())
}

// removeRejected replaces the file with one that lacks rejectedIDs, so that a later run generates them with its own --max-ttl.
// Nothing may be appended afterwards.
func (s *secretFile) removeRejected() error {
	if len(s.rejectedIDs) == 0 {
		return nil
	}
	path, err := filepath.EvalSymlinks(s.file.Name())
	if err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var kept []byte
	for text := range bytes.Lines(content) {
		var line secretLine
		if json.Unmarshal(text, &line) != nil || !s.rejectedIDs[line.TokenID] {
			kept = append(kept, text...)
		}
	}
	return atomicfile.Write(path, kept, 0o600)
}
