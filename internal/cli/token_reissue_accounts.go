package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/durable"
)

// accountLogSuffix follows the name of the file of new secrets.
const accountLogSuffix = ".accounts"

// accountLog lists each revoked UID before a reissue replaces it, so that a later run can tell that replacement from an account
// which someone else has created.
type accountLog struct {
	path string
	// earlierUIDs has those of earlier runs.
	earlierUIDs map[string]bool
}

func loadAccountLog(path string) (*accountLog, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	log := &accountLog{path: path, earlierUIDs: map[string]bool{}}
	for uid := range strings.FieldsSeq(string(content)) {
		log.earlierUIDs[uid] = true
	}
	return log, nil
}

// appendUID is durable, and safe for concurrent use. The line end comes first, because a crash may have cut the last line short.
func (l *accountLog) appendUID(uid string) error {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString("\n" + uid)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(vfs.Default, filepath.Dir(l.path)))
}
