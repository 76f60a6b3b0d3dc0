package cli

import (
	"archive/zip"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/buildinfo"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/pki"
)

// maxBundleFileBytes bounds one response of a node.
const maxBundleFileBytes = 256 << 20

// supportBundle collects files into an archive. It is safe for concurrent use.
type supportBundle struct {
	mutex   sync.Mutex
	archive *zip.Writer
	// writeErr is the archive's first error.
	writeErr error
	problems []string
}

func newSupportBundleCommand(app *application) *cobra.Command {
	var cpuDuration time.Duration
	command := &cobra.Command{
		Use:   "support-bundle FILE",
		Short: "Collect every node's status, metrics and profiles into a ZIP file",
		Long: `Write to FILE, which must be new, the cluster's status, and each node's metrics and profiles of CPU, heap and
goroutines. With a vault profile, it adds the vault's status. The file has the names of nodes and principals, but no
token, key, document or log. A node that does not answer is listed in problems.txt.`,
		Example: `  tessaly cluster support-bundle support.zip`,
		Args:    requireArgument("FILE"),
		RunE: func(command *cobra.Command, args []string) error {
			if cpuDuration < time.Second || cpuDuration > time.Minute {
				return newUsageError("--cpu-duration=%s, expected 1s to 1m", cpuDuration)
			}
			file, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			bundle := &supportBundle{archive: zip.NewWriter(file)}
			err = bundle.collectFiles(command.Context(), app, cpuDuration)
			if err = errors.Join(err, bundle.writeErr, bundle.archive.Close(), file.Close()); err != nil {
				return errors.Join(err, os.Remove(args[0]))
			}
			return app.printResult(map[string]any{"file": args[0], "problems": replaceNil(bundle.problems)}, func(output io.Writer) {
				printFields(output, field{"file", args[0]})
				printRestoreList(output, []string{"NOT COLLECTED"}, 0, convertAll(bundle.problems, newSingleCellRow))
			})
		},
	}
	command.Flags().DurationVar(&cpuDuration, "cpu-duration", 5*time.Second, "length of the CPU profiles")
	return command
}

func (b *supportBundle) collectFiles(ctx context.Context, app *application, cpuDuration time.Duration) error {
	credentials, err := app.loadOperatorCredentials()
	if err != nil {
		return err
	}
	var status *tessalyv1.ClusterStatus
	if err := app.pollClusterStatus(ctx, func(answer *tessalyv1.ClusterStatus) string {
		status = answer
		return ""
	}); err != nil {
		return err
	}
	b.addJSON("cluster-status.json", newClusterStatusOutput(status))
	b.addFile("version.txt", []byte(buildinfo.GetVersion()+"\n"), nil)
	ctx, cancel := context.WithTimeout(ctx, cpuDuration+app.timeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range status.GetNodes() {
		calls.Go(func() { b.collectNodeFiles(ctx, credentials, node, cpuDuration) })
	}
	if cmp.Or(app.vaultConfigPath, os.Getenv(vaultProfileVariable)) != "" {
		calls.Go(func() { b.collectVaultStatus(ctx, app) })
	}
	calls.Wait()
	slices.Sort(b.problems)
	b.addFile("problems.txt", []byte(strings.Join(b.problems, "\n")), nil)
	return nil
}

// loadOperatorCredentials fails unless the profile has an operator certificate.
func (app *application) loadOperatorCredentials() (*pki.Credentials, error) {
	if _, err := app.loadClientOptions(); err != nil {
		return nil, err
	}
	profile, err := config.LoadProfile(app.getProfilePath())
	if err != nil {
		return nil, withExitCode(exitUsage, err)
	}
	credentials, err := pki.Load(profile.TLSFiles(pki.DomainLive))
	if err != nil || credentials.Identity().Role != pki.RoleOperator {
		return nil, withExitCode(exitDenied, errors.New("this command requires a profile with an operator certificate"))
	}
	return credentials, nil
}

func (b *supportBundle) collectNodeFiles(ctx context.Context, credentials *pki.Credentials, node *tessalyv1.NodeStatus, cpuDuration time.Duration) {
	if err := pki.ValidateName("node name", node.GetName()); err != nil {
		b.addFile("nodes", nil, err)
		return
	}
	transport := &http.Transport{TLSClientConfig: credentials.MemberClientConfig(node.GetName(), func() bool { return true })}
	defer transport.CloseIdleConnections()
	for _, source := range []struct{ name, path string }{
		{"metrics.txt", "/metrics"},
		{"goroutines.txt", "/debug/pprof/goroutine?debug=1"},
		{"heap.pprof", "/debug/pprof/heap"},
		{"cpu.pprof", fmt.Sprintf("/debug/pprof/profile?seconds=%d", cpuDuration/time.Second)},
	} {
		content, err := fetchBody(ctx, transport, "https://"+node.GetHttpAddress()+source.path)
		b.addFile("nodes/"+node.GetName()+"/"+source.name, content, err)
	}
}

func fetchBody(ctx context.Context, transport http.RoundTripper, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status=%d, expected %d", response.StatusCode, http.StatusOK)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxBundleFileBytes))
}

func (b *supportBundle) collectVaultStatus(ctx context.Context, app *application) {
	vault, err := app.openVaultClient("")
	if err != nil {
		b.addFile("vault-status.json", nil, err)
		return
	}
	defer vault.Close()
	results := callVaultCopies(ctx, vault, getVaultStatus)
	for _, result := range results {
		if result.err != nil {
			b.addFile("vault copy "+result.copyName, nil, result.err)
		}
	}
	b.addJSON("vault-status.json", convertAll(results, newVaultCopyOutput))
}

func (b *supportBundle) addJSON(name string, document any) {
	content, err := json.MarshalIndent(document, "", "  ")
	b.addFile(name, content, err)
}

// addFile records collectErr instead of the file, unless that is nil.
func (b *supportBundle) addFile(name string, content []byte, collectErr error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if collectErr != nil {
		b.problems = append(b.problems, fmt.Sprintf("%s: %v", name, collectErr))
		return
	}
	file, err := b.archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Now()})
	if err == nil {
		_, err = file.Write(content)
	}
	b.writeErr = cmp.Or(b.writeErr, err)
}
