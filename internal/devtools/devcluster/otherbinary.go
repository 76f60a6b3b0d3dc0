package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/pelletier/go-toml/v2"
)

// upWithBinary runs `dev up` of options.Binary, and opens the result. It relies only on that command's flags, on
// cluster.json and on the link proxy's control messages.
func upWithBinary(ctx context.Context, options *Options) (*Cluster, error) {
	binary, err := resolveBinary(options.Binary)
	if err != nil {
		return nil, err
	}
	arguments, err := options.buildUpArguments()
	if err != nil {
		return nil, err
	}
	options.reportProgress("Starting a cluster in %s with %s", options.Directory, binary)
	command := exec.CommandContext(ctx, binary, arguments...)
	// The nodes inherit the environment. SIGTERM lets the command stop those that it has started.
	command.Env = append(os.Environ(), options.Environment...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	var stderr bytes.Buffer
	command.Stderr = &stderr
	runErr := command.Run()
	c, err := Open(options.Directory)
	if runErr != nil {
		if err == nil {
			// The command may have succeeded just as ctx ended.
			runErr = errors.Join(runErr, c.Down())
		}
		return nil, fmt.Errorf("run %s dev up: %w\n%s", binary, runErr, &stderr)
	}
	if err != nil {
		return nil, err
	}
	c.isDetached = options.Detached
	return c, c.updateManifest(func(manifest *Manifest) error {
		manifest.Environment, manifest.HasLeases = options.Environment, manifest.HasLeases || options.EnableLeases
		return nil
	})
}

func (o *Options) buildUpArguments() ([]string, error) {
	arguments := []string{
		"dev", "up", "--dir=" + o.Directory, "--zone-rtt=" + o.ZoneRTT.String(),
		fmt.Sprint("--gateways-per-zone=", o.GatewaysPerZone), fmt.Sprint("--shards=", o.ShardCount),
		fmt.Sprint("--no-vault=", o.DisableVault), fmt.Sprint("--no-leases=", !o.EnableLeases),
	}
	if o.NodesPerZone != 0 {
		arguments = append(arguments, fmt.Sprint("--nodes-per-zone=", o.NodesPerZone))
	}
	if o.VotersPerZone > 1 {
		arguments = append(arguments, fmt.Sprint("--voters-per-zone=", o.VotersPerZone))
	}
	for key, value := range o.ConfigOverrides {
		text, err := toml.Marshal(map[string]any{"value": value})
		if err != nil {
			return nil, fmt.Errorf("%w: configuration key %q: %w", ErrInvalidArgument, key, err)
		}
		arguments = append(arguments, "--set="+key+"="+strings.TrimSpace(strings.TrimPrefix(string(text), "value = ")))
	}
	return arguments, nil
}
