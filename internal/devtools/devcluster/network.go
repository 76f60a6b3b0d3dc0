package devcluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/devtools/devcluster/linkproxy"
	"github.com/tessaly/registry/internal/devtools/loopback"
)

// MaxDelay limits the zone round trip and a node's extra delay.
const MaxDelay = time.Minute

// NetworkFaults lists the faults in effect on the links between nodes.
type NetworkFaults struct {
	Cuts []Cut `json:"cuts,omitempty"`
	// NodeDelays maps a node's name to the delay that is added to the bytes it sends and receives.
	NodeDelays map[string]time.Duration `json:"node_delays_nanoseconds,omitempty"`
}

// Cut withholds the bytes that any of Sources sends to any of Destinations.
type Cut struct {
	Sources      []string `json:"sources"`
	Destinations []string `json:"destinations"`
}

// Isolate cuts the links between target and all other nodes, in addition to earlier cuts. A target is
// a zone, a node's name, or "vault" for all vault nodes. Callers still reach every node.
func (c *Cluster) Isolate(target string) error {
	return c.updateNetwork(func(manifest *Manifest) error {
		inside, outside, err := manifest.resolveTarget(target)
		if err != nil {
			return err
		}
		manifest.Network.Cuts = append(manifest.Network.Cuts, Cut{inside, outside}, Cut{outside, inside})
		return nil
	})
}

// CutOneWay withholds what the target source sends to the target destination. Open connections still
// carry bytes in the other direction, but no new one can be established.
func (c *Cluster) CutOneWay(source, destination string) error {
	return c.updateNetwork(func(manifest *Manifest) error { return manifest.addCut(source, destination) })
}

// CutBothWays cuts the links between two targets. Both still reach all other nodes.
func (c *Cluster) CutBothWays(first, second string) error {
	return c.updateNetwork(func(manifest *Manifest) error {
		if err := manifest.addCut(first, second); err != nil {
			return err
		}
		return manifest.addCut(second, first)
	})
}

func (m *Manifest) addCut(source, destination string) error {
	sources, _, err := m.resolveTarget(source)
	if err != nil {
		return err
	}
	destinations, _, err := m.resolveTarget(destination)
	if err != nil {
		return err
	}
	if len(sources) == 1 && slices.Equal(sources, destinations) {
		return fmt.Errorf("%w: both targets select only node=%s, expected two nodes", ErrInvalidArgument, sources[0])
	}
	m.Network.Cuts = append(m.Network.Cuts, Cut{sources, destinations})
	return nil
}

// SetNetworkDelay adds delay to each direction of every link of target's nodes. Zero removes it.
func (c *Cluster) SetNetworkDelay(target string, delay time.Duration) error {
	if delay < 0 || delay > MaxDelay {
		return fmt.Errorf("%w: delay=%s, expected 0 to %s", ErrInvalidArgument, delay, MaxDelay)
	}
	return c.updateNetwork(func(manifest *Manifest) error {
		names, _, err := manifest.resolveTarget(target)
		if err != nil {
			return err
		}
		if manifest.Network.NodeDelays == nil {
			manifest.Network.NodeDelays = map[string]time.Duration{}
		}
		for _, name := range names {
			if manifest.Network.NodeDelays[name] = delay; delay == 0 {
				delete(manifest.Network.NodeDelays, name)
			}
		}
		return nil
	})
}

// Heal removes all cuts and extra network delays. Withheld bytes are then delivered.
func (c *Cluster) Heal() error {
	return c.updateNetwork(func(manifest *Manifest) error {
		manifest.Network = NetworkFaults{}
		return nil
	})
}

func (c *Cluster) updateNetwork(update func(*Manifest) error) error {
	return c.updateManifest(func(manifest *Manifest) error {
		if err := c.requireUp(manifest); err != nil {
			return err
		}
		if err := update(manifest); err != nil {
			return err
		}
		return linkproxy.SendSettings(manifest.ProxyAddress, manifest.computeLinkSettings())
	})
}

func (c *Cluster) requireUp(manifest *Manifest) error {
	if manifest.ProxyPID == 0 {
		return fmt.Errorf("%w: the cluster in directory=%s is down; start it with `tessaly dev up`", ErrInvalidArgument, c.directory)
	}
	return nil
}

// resolveTarget splits the nodes' names into those that target selects and the others.
func (m *Manifest) resolveTarget(target string) (inside, outside []string, err error) {
	for _, node := range m.Nodes {
		if target == node.Name || target == node.Zone || (target == string(RoleVault) && node.HasRole(RoleVault)) {
			inside = append(inside, node.Name)
		} else {
			outside = append(outside, node.Name)
		}
	}
	if len(inside) == 0 {
		return nil, nil, fmt.Errorf("%w: target=%q selects no node; the zones are %v and the nodes are %v",
			ErrInvalidArgument, target, Zones, outside)
	}
	return inside, outside, nil
}

// computeLinkSettings returns the condition of every direction between two different nodes.
func (m *Manifest) computeLinkSettings() []linkproxy.Setting {
	var settings []linkproxy.Setting
	for _, source := range m.Nodes {
		for _, destination := range m.Nodes {
			if source.Name == destination.Name {
				continue
			}
			setting := linkproxy.Setting{Direction: linkproxy.Direction{Source: source.Name, Destination: destination.Name}}
			setting.Delay = m.Network.NodeDelays[source.Name] + m.Network.NodeDelays[destination.Name]
			if source.Zone != destination.Zone {
				setting.Delay += m.ZoneRTT / 2
			}
			setting.Blocked = slices.ContainsFunc(m.Network.Cuts, func(cut Cut) bool {
				return slices.Contains(cut.Sources, source.Name) && slices.Contains(cut.Destinations, destination.Name)
			})
			settings = append(settings, setting)
		}
	}
	return settings
}

func (c *Cluster) getProxyDirectory() string { return filepath.Join(c.directory, "proxy") }

// dialAddresses maps a node's name to the addresses at which it reaches the others, by their names.
type dialAddresses map[string]map[string]string

// reserveNodeAddresses sets the node's addresses. The link proxy inherits the reservations, so the ports also stay
// reserved while the node is down.
func reserveNodeAddresses(reservations *loopback.Reservations, node *Node) error {
	err := errors.Join(reservations.ReserveAddress(&node.GRPCAddress), reservations.ReserveAddress(&node.HTTPAddress))
	if node.HasRole(RoleVault) {
		node.NodeAddress = node.GRPCAddress
		return err
	}
	return errors.Join(err, reservations.ReserveAddress(&node.NodeAddress))
}

// startProxy starts the link proxy, which inherits the reservations, with no network fault in effect.
func (c *Cluster) startProxy(manifest *Manifest, reservations *loopback.Reservations) (dialAddresses, error) {
	manifest.Network = NetworkFaults{}
	settings := manifest.computeLinkSettings()
	routes := make([]linkproxy.Route, len(settings))
	for index, setting := range settings {
		destination, err := manifest.findNode(setting.Destination)
		if err != nil {
			return nil, err
		}
		routes[index] = linkproxy.Route{Direction: setting.Direction, DestinationAddress: destination.NodeAddress}
	}
	addresses, err := c.startProxyProcess(manifest, routes, reservations)
	if err != nil {
		return nil, err
	}
	manifest.ProxyAddress = addresses.ControlAddress
	result := dialAddresses{}
	for index, route := range routes {
		if result[route.Source] == nil {
			result[route.Source] = map[string]string{}
		}
		result[route.Source][route.Destination] = addresses.ListenAddresses[index]
	}
	return result, linkproxy.SendSettings(manifest.ProxyAddress, settings)
}

func (c *Cluster) startProxyProcess(manifest *Manifest, routes []linkproxy.Route, reservations *loopback.Reservations) (*linkproxy.Addresses, error) {
	input, err := json.Marshal(routes)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(c.getProxyDirectory(), 0o700); err != nil {
		return nil, err
	}
	outputReader, outputWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer outputReader.Close()
	command := exec.Command(manifest.Binary, "dev", "proxy")
	command.Stdin, command.Stdout = bytes.NewReader(input), outputWriter
	if loopback.CanListenWhileReserved {
		command.ExtraFiles = reservations.Sockets()
	}
	manifest.ProxyPID, err = c.startProcess(command, c.getProxyDirectory())
	_ = outputWriter.Close()
	if err != nil {
		return nil, err
	}
	addresses := &linkproxy.Addresses{}
	if err := json.NewDecoder(outputReader).Decode(addresses); err != nil {
		return nil, fmt.Errorf("start link proxy: %w\n%s", err, readLogTail(filepath.Join(c.getProxyDirectory(), logFileName)))
	}
	return addresses, nil
}
