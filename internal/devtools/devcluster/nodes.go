package devcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/tessaly/registry/internal/provision"
	"github.com/tessaly/registry/internal/vault/setup"
)

// logTailBytes is how much of a log file an error message includes.
const logTailBytes = 4 << 10

// StartNode starts a stopped node and returns without waiting for it. It does nothing to a running one, but waits for one that is exiting.
func (c *Cluster) StartNode(name string) error {
	return c.updateNode(name, func(manifest *Manifest, node *Node) error {
		if err := c.requireUp(manifest); err != nil {
			return err
		}
		if node.PID != 0 {
			if hasExited, err := waitIfExiting(c.getNodeDirectory(name), node.PID); !hasExited {
				return err
			}
			node.PID, node.Paused = 0, false
		}
		return c.startNode(manifest, node)
	})
}

func (c *Cluster) startNode(manifest *Manifest, node *Node) (err error) {
	if node.PID != 0 {
		return nil
	}
	directory := c.getNodeDirectory(node.Name)
	arguments := []string{"serve", "--config", provision.Directory(c.directory).NodeConfigFile(node.Name)}
	if node.HasRole(RoleVault) {
		arguments = []string{"vault", "serve", "--config", setup.Directory(c.directory).NodeConfigFile(node.Name)}
	} else if err := c.createRuntimeDirectory(manifest, node.Name); err != nil {
		return err
	}
	command := exec.Command(manifest.Binary, arguments...)
	command.Env = manifest.buildEnvironment(node)
	node.Crashed = false
	node.PID, err = c.startProcess(command, directory)
	return err
}

// KillNodes sends SIGKILL to all the named nodes, and then waits for their exits.
func (c *Cluster) KillNodes(names ...string) error {
	return c.updateManifest(func(manifest *Manifest) error { return c.stopNodes(manifest, names, syscall.SIGKILL) })
}

// StopNodes is KillNodes with SIGTERM, which lets a gateway return its leases.
func (c *Cluster) StopNodes(names ...string) error {
	return c.updateManifest(func(manifest *Manifest) error { return c.stopNodes(manifest, names, syscall.SIGTERM) })
}

// stopNodes sends signal to the named nodes, and kills those that still run after shutdownTimeout.
func (c *Cluster) stopNodes(manifest *Manifest, names []string, signal syscall.Signal) (err error) {
	nodes := make([]*Node, len(names))
	for index, name := range names {
		if nodes[index], err = manifest.findNode(name); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		err = errors.Join(err, signalProcess(c.getNodeDirectory(node.Name), node.PID, signal))
		if node.Paused {
			err = errors.Join(err, signalProcess(c.getNodeDirectory(node.Name), node.PID, syscall.SIGCONT))
		}
	}
	deadline := time.Now().Add(shutdownTimeout)
	for _, node := range nodes {
		if directory := c.getNodeDirectory(node.Name); !waitForExit(directory, time.Until(deadline)) {
			if killErr := killProcess(directory, node.PID); killErr != nil {
				err = errors.Join(err, killErr)
				continue
			}
		}
		node.PID, node.Paused = 0, false
	}
	return err
}

// PauseNode suspends a node with SIGSTOP. Its connections stay open, and its clocks keep running.
func (c *Cluster) PauseNode(name string) error { return c.suspendOrResume(name, syscall.SIGSTOP) }

// ResumeNode continues a paused node.
func (c *Cluster) ResumeNode(name string) error { return c.suspendOrResume(name, syscall.SIGCONT) }

func (c *Cluster) suspendOrResume(name string, signal syscall.Signal) error {
	return c.updateNode(name, func(_ *Manifest, node *Node) error {
		if node.PID == 0 {
			return fmt.Errorf("%w: node=%s is not running", ErrInvalidArgument, name)
		}
		node.Paused = signal == syscall.SIGSTOP
		return signalProcess(c.getNodeDirectory(name), node.PID, signal)
	})
}

// Down shuts down every node and then the link proxy. The data stays, and a later Up uses it.
func (c *Cluster) Down() error {
	return c.updateManifest(func(manifest *Manifest) error { return c.stopProcesses(manifest, syscall.SIGTERM) })
}

// Destroy kills every process and removes the cluster's directory.
func (c *Cluster) Destroy() error {
	if err := c.updateManifest(func(manifest *Manifest) error { return c.stopProcesses(manifest, syscall.SIGKILL) }); err != nil {
		return err
	}
	return os.RemoveAll(c.directory)
}

func (c *Cluster) stopProcesses(manifest *Manifest, signal syscall.Signal) error {
	nodesErr := c.stopNodes(manifest, ListNames(manifest.Nodes), signal)
	for _, node := range manifest.Nodes {
		if node.PID == 0 {
			nodesErr = errors.Join(nodesErr, c.removeRuntimeDirectory(manifest, node.Name))
		}
	}
	if err := killProcess(c.getProxyDirectory(), manifest.ProxyPID); err != nil {
		return errors.Join(nodesErr, err)
	}
	manifest.ProxyPID, manifest.ProxyAddress, manifest.Network = 0, "", NetworkFaults{}
	return nodesErr
}

// readLogTail returns the end of a log file, for an error message.
func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // A shorter file is read from its start.
	content, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	return "end of " + path + ":\n" + strings.TrimSpace(string(content))
}
