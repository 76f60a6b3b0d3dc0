package devcluster

import (
	"os"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tessaly/registry/internal/provision"
)

// SetStartClockOffset makes a stopped gateway or store start with a wall clock that is wrong by offset, in whole seconds,
// until zero is set or the cluster is shut down. It adds no other key, so the node may run another version.
func (c *Cluster) SetStartClockOffset(name string, offset time.Duration) error {
	return c.updateStoppedNode(name, func(*Node) error {
		path := provision.Directory(c.directory).NodeConfigFile(name)
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var document map[string]any
		if err := toml.Unmarshal(content, &document); err != nil {
			return err
		}
		testing, _ := document["testing"].(map[string]any)
		if testing == nil {
			testing = map[string]any{}
		}
		if document["testing"], testing["clock_offset_seconds"] = testing, int64(offset/time.Second); offset == 0 {
			delete(testing, "clock_offset_seconds")
		}
		if content, err = toml.Marshal(document); err != nil {
			return err
		}
		return os.WriteFile(path, content, 0o600)
	})
}
