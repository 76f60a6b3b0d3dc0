package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/setup"
)

func newVaultInitCommand(app *application) *cobra.Command {
	var directory string
	var deployment setup.Deployment
	var nodes, seeds []string
	var stores map[string]string
	command := &cobra.Command{
		Use:   "init --dir DIR --cluster-id ID --node DESCRIPTION... --seed HOST:PORT...",
		Short: "Create the vault's CA, keys and configuration files",
		Long: `Write a new vault CA, a keyring for each copy, a directory for each node, and the first vault operator's
profile. The nodes of one zone form one copy.

A node is described as name=NAME,zone=ZONE,host=HOST, optionally followed by port=PORT (default 7400). It serves
gRPC on PORT, and probes and metrics on PORT+1.

Run this where no operator of the live cluster has access. Give the stores only DIR/vault-ca.crt.`,
		Example: `  tessaly vault init --dir vault --cluster-id "$CLUSTER_ID" --live-ca prod/ca.crt \
    --node name=vault-a,zone=a,host=10.0.1.9 --node name=vault-b,zone=b,host=10.0.2.9 \
    --node name=vault-c,zone=c,host=10.0.3.9 \
    --seed stores.example.com:7402`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) (err error) {
			if deployment.Nodes, err = parseVaultNodes(nodes, seeds, stores); err != nil {
				return err
			}
			output := setup.Directory(directory)
			if err := setup.Initialize(output, deployment); err != nil {
				return err
			}
			files := convertAll(deployment.Nodes, func(node setup.Config) string { return output.NodeConfigFile(node.Name) })
			return app.printResult(map[string]any{"ca_file": output.CAFile(), "profile_file": output.ProfileFile(), "node_config_files": files}, func(writer io.Writer) {
				printFields(writer, field{"vault CA", output.CAFile()}, field{"operator profile", output.ProfileFile()}, field{"nodes", formatList(files)})
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "output `directory`")
	flags.StringVar(&deployment.ClusterID, "cluster-id", "", "the `ID` of the live cluster")
	flags.StringVar(&deployment.LiveCAFile, "live-ca", "", "the live CA's certificate `file`; without it, copy that file to each node as live-ca.crt")
	flags.StringArrayVar(&nodes, "node", nil, "`description` of one vault node; repeatable")
	flags.StringArrayVar(&seeds, "seed", nil, "node `address` of any stores, such as one DNS name for all; repeatable")
	flags.StringToStringVar(&stores, "store", nil, "a store and the node address to dial it at, as `NAME=HOST:PORT`; repeatable")
	requireVaultFlags(command, "dir", "cluster-id", "node")
	return command
}

func parseVaultNodes(descriptions, seeds []string, stores map[string]string) ([]setup.Config, error) {
	members, nodes := make([]setup.Member, len(descriptions)), make([]setup.Config, len(descriptions))
	for index, description := range descriptions {
		described, err := new(nodeFlags).parseNode(description)
		if err != nil || strings.Contains(description, "roles=") {
			return nil, newUsageError("--node=%q, expected name=NAME,zone=ZONE,host=HOST and optionally port=PORT", description)
		}
		members[index] = setup.Member{Name: described.Name, Zone: described.Zone, Address: described.AdvertisedAddresses().GRPCAddress}
		nodes[index] = setup.DefaultConfig()
		nodes[index].Name, nodes[index].Nodes, nodes[index].Seeds, nodes[index].Stores = described.Name, members, seeds, stores
		nodes[index].Listen = setup.Listen{GRPCAddress: described.Listen.GRPCAddress, HTTPAddress: described.Listen.HTTPAddress}
	}
	for index := range nodes {
		if err := nodes[index].Validate(); err != nil {
			return nil, withExitCode(exitUsage, err)
		}
	}
	return nodes, nil
}

func newVaultKeyCommand(app *application) *cobra.Command {
	rotate := &cobra.Command{
		Use:   "rotate --config FILE",
		Short: "Add new primary encryption and signing keys to a node's keyring",
		Long: `Earlier keys stay, so all history stays readable. The node uses the new keys after a restart. Before that,
export the keyring for escrow and copy the file to the other nodes of the copy.`,
		Example: `  tessaly vault key rotate --config /etc/tessaly/vault.toml`,
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return app.writeKeyring(func(keys *keyring.Keyring, keysFile string) (*keyring.Keyring, string, error) {
				rotated, err := keys.Rotate()
				if err != nil {
					return nil, "", err
				}
				return rotated, keysFile, rotated.Replace(keysFile)
			})
		},
	}
	export := &cobra.Command{
		Use:   "export --config FILE OUTPUT_FILE",
		Short: "Write a node's keyring to a new file, for escrow",
		Long: `The file holds every secret key of the copy, unencrypted. With it and the object store, the history can be
verified and a node rebuilt; without it, the history is lost. Keep it outside the registry and the vault's machines.`,
		Example: `  tessaly vault key export --config /etc/tessaly/vault.toml /mnt/escrow/vault-a.json`,
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			return app.writeKeyring(func(keys *keyring.Keyring, _ string) (*keyring.Keyring, string, error) {
				return keys, args[0], keys.Create(args[0])
			})
		},
	}
	return newCommandGroup("key", "Generate, rotate and export keyrings", newVaultKeyGenerateCommand(app), rotate, export)
}

// writeKeyring passes the keyring of the node in --config to write, and prints what that wrote.
func (app *application) writeKeyring(write func(keys *keyring.Keyring, keysFile string) (written *keyring.Keyring, path string, err error)) error {
	configuration, err := app.loadVaultNodeConfig()
	if err != nil {
		return err
	}
	keys, err := keyring.Load(configuration.KeysFile)
	if err != nil {
		return err
	}
	keys, path, err := write(keys, configuration.KeysFile)
	if err != nil {
		return err
	}
	encryptionID, signingID := keys.GetPrimaryKeyIDs()
	return app.printResult(map[string]any{"keys_file": path, "encryption_key_id": encryptionID, "signing_key_id": signingID}, func(output io.Writer) {
		printFields(output, field{"keys file", path}, field{"encryption key", fmt.Sprint(encryptionID)}, field{"signing key", fmt.Sprint(signingID)})
	})
}

func newVaultCertificateCommand(app *application) *cobra.Command {
	var directory, certificateFile, keyFile string
	var isAuditor bool
	request := pki.Request{Identity: pki.Identity{Role: pki.RoleVaultOperator}}
	issue := &cobra.Command{
		Use:   "issue NAME --dir DIR --certificate-file FILE --key-file FILE",
		Short: "Issue a certificate to a vault operator, an auditor or a vault node",
		Example: `  tessaly vault certificate issue second-operator --dir vault --certificate-file second.crt --key-file second.key
  tessaly vault certificate issue vault-a --copy a --host 10.0.1.9 --dir vault --certificate-file node.crt --key-file node.key`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			authority, err := pki.LoadAuthority(setup.Directory(directory).CAFile(), setup.Directory(directory).CAKeyFile())
			if err != nil {
				return err
			}
			if request.Identity.Name = args[0]; request.Identity.Copy != "" {
				request.Identity.Role = pki.RoleVaultNode
			} else if isAuditor {
				request.Identity.Role = pki.RoleVaultAuditor
			}
			pair, err := authority.Issue(request)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			if err := app.writeKeyPair(command.Context(), pair, certificateFile, keyFile, setup.Directory(directory)); err != nil {
				return err
			}
			serial, expiry := pki.FormatSerial(pair.Certificate), timestamp(pair.Certificate.NotAfter)
			return app.printResult(map[string]any{"identity": request.Identity.String(), "serial": serial, "expire_time": expiry}, func(output io.Writer) {
				printFields(output, field{"identity", request.Identity.String()}, field{"serial", serial}, field{"expires", expiry.String()})
			})
		},
	}
	flags := issue.Flags()
	flags.StringVar(&directory, "dir", "", "the `directory` that 'tessaly vault init' wrote")
	flags.StringVar(&certificateFile, "certificate-file", "", "output `file` for the certificate")
	flags.StringVar(&keyFile, "key-file", "", "output `file` for the private key")
	flags.StringVar(&request.Identity.Copy, "copy", "", "issue to a node of the copy in this `zone`")
	flags.StringArrayVar(&request.Hosts, "host", nil, "a DNS name or IP `address` of the node; repeatable")
	flags.DurationVar(&request.Lifetime, "lifetime", pki.DefaultLifetime, "validity period")
	flags.BoolVar(&isAuditor, "auditor", false, "issue to an auditor, who can read events, histories and the status, and change nothing")
	issue.MarkFlagsMutuallyExclusive("auditor", "copy")
	requireVaultFlags(issue, "dir", "certificate-file", "key-file")
	return newCommandGroup("certificate", "Issue certificates of the vault CA", issue)
}

func requireVaultFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
