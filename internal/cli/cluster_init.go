package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/provision"
)

const (
	// defaultPort is a node's gRPC port. The HTTP and node ports are the next two.
	defaultPort = 7400

	nodeSpecificationHelp = `A node is described as name=NAME,zone=ZONE,host=HOST, optionally followed by roles=gateway or roles=store
(default both) and port=PORT (default 7400). It serves gRPC on PORT, HTTPS on PORT+1 and other nodes on PORT+2.
listen=GRPC_IP+HTTP_IP+NODE_IP binds them to other interfaces than the host's.`
)

// nodeFlags are the flags that describe new nodes.
type nodeFlags struct {
	directory             string
	specifications        []string
	dataRoot, runtimeRoot string
	cluster               provision.Cluster
}

func (f *nodeFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.directory, "dir", "", "`directory` of the CA and the nodes' files")
	flags.StringArrayVar(&f.specifications, "node", nil, "`description` of one node (repeatable)")
	flags.StringVar(&f.dataRoot, "data-root", "/var/lib/tessaly", "`directory` under which each node keeps its data")
	flags.StringVar(&f.runtimeRoot, "runtime-root", "/run/tessaly", "`directory`, never backed up, under which each node keeps its runtime files")
	flags.StringArrayVar(&f.cluster.Hosts, "host", nil, "further DNS `name` or address for the certificates, such as a load balancer's (repeatable)")
	flags.StringVar(&f.cluster.VaultCAFile, "vault-ca-file", "", "the vault's CA certificate `file`; stores then keep their log for the vault")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	cobra.CheckErr(command.MarkFlagRequired("node"))
}

func (f *nodeFlags) parseNodes() (err error) {
	if f.dataRoot, err = filepath.Abs(f.dataRoot); err != nil {
		return err
	}
	if f.runtimeRoot, err = filepath.Abs(f.runtimeRoot); err != nil {
		return err
	}
	for _, specification := range f.specifications {
		node, err := f.parseNode(specification)
		if err != nil {
			return newUsageError("--node %s: %w", specification, err)
		}
		f.cluster.Nodes = append(f.cluster.Nodes, node)
	}
	return nil
}

func (f *nodeFlags) parseNode(specification string) (config.Node, error) {
	node := config.DefaultNode()
	values := map[string]string{"name": "", "zone": "", "host": "", "roles": "", "port": "", "listen": ""}
	for pair := range strings.SplitSeq(specification, ",") {
		key, value, _ := strings.Cut(pair, "=")
		if previous, isKnown := values[key]; !isKnown || previous != "" || value == "" {
			return node, fmt.Errorf("%q, expected one KEY=VALUE for each of name, zone and host, and optionally roles, port and listen", pair)
		}
		values[key] = value
	}
	host := values["host"]
	if net.ParseIP(host) == nil && (host == "" || strings.ContainsAny(host, ":/[] ")) {
		return node, fmt.Errorf("host=%q, expected a DNS name or an IP address, without a port", host)
	}
	port, err := strconv.Atoi(cmp.Or(values["port"], strconv.Itoa(defaultPort)))
	if err != nil || port < 1 || port > math.MaxUint16-2 {
		return node, fmt.Errorf("port=%q, expected 1 to %d", values["port"], math.MaxUint16-2)
	}
	node.Name, node.Zone = values["name"], values["zone"]
	if values["roles"] != "" {
		node.Roles = strings.Split(values["roles"], "+")
	}
	node.DataDirectory, node.RuntimeDirectory = filepath.Join(f.dataRoot, node.Name), filepath.Join(f.runtimeRoot, node.Name)
	node.Listen = buildAddresses(host, port)
	if net.ParseIP(host) == nil && host != "localhost" {
		// A machine often resolves its own name to a loopback address.
		node.Listen, node.Advertise = buildAddresses("", port), node.Listen
	}
	if values["listen"] != "" {
		hosts := strings.Split(values["listen"], "+")
		if len(hosts) != 3 || slices.ContainsFunc(hosts, func(host string) bool { return net.ParseIP(host) == nil }) {
			return node, fmt.Errorf("listen=%q, expected GRPC_IP+HTTP_IP+NODE_IP", values["listen"])
		}
		node.Advertise, f.cluster.ExplicitListeners = buildAddresses(host, port), append(f.cluster.ExplicitListeners, node.Name)
		node.Listen = config.Addresses{
			GRPCAddress: buildAddresses(hosts[0], port).GRPCAddress, HTTPAddress: buildAddresses(hosts[1], port).HTTPAddress, NodeAddress: buildAddresses(hosts[2], port).NodeAddress,
		}
	}
	return node, nil
}

func buildAddresses(host string, port int) config.Addresses {
	joinPort := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
	return config.Addresses{GRPCAddress: joinPort(0), HTTPAddress: joinPort(1), NodeAddress: joinPort(2)}
}

// provisionOutput is the JSON result of init and prepare-node.
type provisionOutput struct {
	ClusterID   string                  `json:"cluster_id"`
	CAFile      string                  `json:"ca_file"`
	CAKeyFile   string                  `json:"ca_key_file"`
	ProfileFile string                  `json:"profile_file"`
	Nodes       []provisionedNodeOutput `json:"nodes"`
}

type provisionedNodeOutput struct {
	Name        string `json:"name"`
	Directory   string `json:"directory"`
	ConfigFile  string `json:"config_file"`
	NodeAddress string `json:"node_address"`
}

func (f *nodeFlags) printResult(app *application, clusterID, nextStep, note string) error {
	directory := provision.Directory(f.directory)
	result := provisionOutput{ClusterID: clusterID, CAFile: directory.CAFile(), CAKeyFile: directory.CAKeyFile(), ProfileFile: directory.ProfileFile()}
	var rows [][]string
	for _, node := range f.cluster.Nodes {
		written := provisionedNodeOutput{node.Name, directory.NodeDirectory(node.Name), directory.NodeConfigFile(node.Name), node.AdvertisedAddresses().NodeAddress}
		result.Nodes = append(result.Nodes, written)
		rows = append(rows, []string{written.Name, written.NodeAddress, written.Directory})
	}
	return app.printResult(result, func(output io.Writer) {
		printFields(output, field{"cluster", clusterID}, field{"CA key", result.CAKeyFile + " (keep it off the nodes)"})
		fmt.Fprintln(output)
		printTable(output, []string{"NODE", "NODE ADDRESS", "DIRECTORY"}, rows)
		fmt.Fprintf(output, "\nCopy each directory to its machine and run 'tessaly serve --config DIRECTORY/node.toml' there.\nThen run '%s --config %s'.\n%s",
			nextStep, result.ProfileFile, note)
	})
}

func newClusterInitCommand(app *application) *cobra.Command {
	var flags nodeFlags
	var noVault bool
	command := &cobra.Command{
		Use:   "init --dir DIR (--vault-ca-file FILE | --no-vault) --node DESCRIPTION...",
		Short: "Write the CA, certificates and configuration files of a new cluster",
		Long: `Write a CA, an operator's profile (DIR/client.toml), and a directory for each node with its certificate and
configuration. Stores must be in at least three zones. The command uses no network.

` + nodeSpecificationHelp,
		Example: `  tessaly cluster init --dir prod --cluster-id "$CLUSTER_ID" --vault-ca-file vault/vault-ca.crt \
    --node name=a1,zone=a,host=10.0.1.1 \
    --node name=b1,zone=b,host=10.0.2.1 --node name=c1,zone=c,host=10.0.3.1`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := flags.parseNodes(); err != nil {
				return err
			}
			if err := validateInitialLayout(flags.cluster.Nodes); err != nil {
				return withExitCode(exitUsage, err)
			}
			if noVault == (flags.cluster.VaultCAFile != "") {
				return newUsageError("expected either --vault-ca-file, from 'tessaly vault init', or --no-vault, for a cluster that can never be restored or rebuilt")
			}
			authority, err := provision.InitializeCluster(provision.Directory(flags.directory), flags.cluster)
			if err != nil {
				return classifyProvisionError(err)
			}
			var note string
			if flags.cluster.ID != "" {
				note = "To replace a lost cluster, run 'tessaly recovery rebuild' instead of the bootstrap.\n"
			}
			return flags.printResult(app, authority.ClusterID, "tessaly cluster bootstrap", note)
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&noVault, "no-vault", false, "run without a vault, and so without restores")
	command.Flags().StringVar(&flags.cluster.ID, "cluster-id", "", "`ID` of the cluster (default random): the vault's, or that of a cluster whose CA or nodes this replaces")
	return command
}

// validateInitialLayout applies the bootstrap's rule before any file is copied to a machine.
func validateInitialLayout(nodes []config.Node) error {
	members := make([]*nodepb.Node, len(nodes))
	for index, node := range nodes {
		members[index] = &nodepb.Node{Name: node.Name, Zone: node.Zone, Gateway: node.HasRole(config.RoleGateway)}
		if node.HasRole(config.RoleStore) {
			members[index].StoreId = uint64(index) + 1
		}
	}
	return placement.ValidateLayout(members, placement.DefaultShardCount)
}

func classifyProvisionError(err error) error {
	if errors.Is(err, provision.ErrInvalidNode) {
		return withExitCode(exitUsage, err)
	}
	return err
}

func newPrepareNodeCommand(app *application) *cobra.Command {
	var flags nodeFlags
	command := &cobra.Command{
		Use:   "prepare-node --dir DIR --node DESCRIPTION...",
		Short: "Write the certificate and configuration of a further node",
		Long: `Write the directory of a node that will join the cluster that 'tessaly cluster init' wrote to DIR. The
command uses no network. The node inherits lease durations, token lifetime and other cluster-wide settings
from the files in DIR/nodes, which must agree on them.

` + nodeSpecificationHelp,
		Example: `  tessaly cluster prepare-node --dir prod --node name=a2,zone=a,host=10.0.1.2`,
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := flags.parseNodes(); err != nil {
				return err
			}
			authority, err := provision.PrepareNodes(provision.Directory(flags.directory), flags.cluster)
			if err != nil {
				return classifyProvisionError(err)
			}
			return flags.printResult(app, authority.ClusterID, "tessaly cluster add-node NODE --address NODE_ADDRESS", "")
		},
	}
	flags.register(command)
	return command
}
