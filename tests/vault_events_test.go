package tests

import (
	"bufio"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault"
)

type eventOutput struct {
	CommitTime       time.Time `json:"commit_time"`
	Principal        string    `json:"principal"`
	PrincipalAccount string    `json:"principal_account"`
	Operation        string    `json:"operation"`
	Change           string    `json:"change"`
	Account          string    `json:"account"`
	TokenID          string    `json:"token_id"`
	ReplacedTokenID  string    `json:"replaced_token_id"`
	Prefix           string    `json:"prefix"`
	ChangedFields    []string  `json:"changed_fields"`
	AddedScopes      []string  `json:"added_scopes"`
	RemovedScopes    []string  `json:"removed_scopes"`
	Cursor           string    `json:"cursor"`
}

func decodeLines[Line any](t *testing.T, text string) (lines []Line) {
	for encoded := range strings.Lines(text) {
		var line Line
		require.NoError(t, json.Unmarshal([]byte(encoded), &line), encoded)
		lines = append(lines, line)
	}
	return lines
}

func (r commandRunner) listEvents(flags ...string) []eventOutput {
	stdout, _ := r.runText(exitSuccess, append([]string{"--timeout", "1m", "vault", "events"}, flags...)...)
	return decodeLines[eventOutput](r.t, stdout)
}

func TestEventsDescribeEachKindOfWrite(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	writer, write := c.createWriter("admin/writer")
	target := write(client.CreateAccount{Name: "pay/a", Scopes: []string{"read"}}).CommitTime
	write(client.UpdateAccount{Name: "pay/a", Scopes: &[]string{"root"}}, client.UpdateAccount{Name: "pay/a", Disabled: new(true), Document: new([]byte("d"))},
		client.UpdateAccount{Name: "pay/a", Disabled: new(false)})
	first := write(client.IssueToken{Account: "pay/a"}).TokenID
	second := c.commitWrite(client.RotateToken{TokenID: first}).TokenID
	write(client.UpdateToken{TokenID: second, Document: []byte("d")}, client.DeleteToken{TokenID: second})
	c.commitWrite(client.RevokeToken{TokenID: second})
	write(client.CreateAccount{Name: "payroll"}, client.DeleteAccount{Name: "pay/a"})
	c.waitForArchive(time.Now())
	c.restorePrefix("pay/", target)
	c.commitWrite(client.RevokePrefix{Prefix: "pa"})

	var actual []string
	events := c.vaultRunner.listEvents("--prefix", "pay/")
	for _, event := range events {
		require.Equal(t, event.Principal == writer, event.PrincipalAccount == "admin/writer")
		line := fmt.Sprint(event.Operation, " ", event.Change, " ", event.Account+event.Prefix, " ", event.TokenID, " ", event.ReplacedTokenID,
			event.ChangedFields, event.AddedScopes, event.RemovedScopes)
		actual = append(actual, strings.Join(strings.Fields(strings.NewReplacer(first, "T1", second, "T2", "[]", "").Replace(line)), " "))
	}
	require.Equal(t, []string{
		"create_account created pay/a [scopes] [read]",
		"update_account updated pay/a [scopes] [root] [read]",
		"update_account updated pay/a [disabled document]",
		"update_account updated pay/a [disabled]",
		"issue_token created pay/a T1",
		"rotate_token created pay/a T2 T1",
		"update_token updated pay/a T2 [document]",
		"delete_token deleted pay/a T2",
		"revoke_token revoked pay/a T2",
		"delete_account deleted pay/a",
		"restore deleted pay/a T1",
		"restore created pay/a [scopes] [read]",
		"revoke_prefix revoked pa",
		"revoke_prefix revoked pa",
	}, actual)

	require.Equal(t, events[3:], c.vaultRunner.listEvents("--prefix", "pay/", "--cursor", events[2].Cursor))
	require.Equal(t, events[4:6], c.vaultRunner.listEvents("--from", formatTime(events[4].CommitTime), "--to", formatTime(events[5].CommitTime)))
	require.Equal(t, events[4:5], c.vaultRunner.listEvents("--principal", writer, "--operation", "issue_token"))
	for _, flags := range [][]string{{"--principal", first}, {"--operation", "delete"}, {"--cursor", "7"}, {"--from", "1m ago", "--to", "2m ago"}} {
		c.vaultRunner.runText(exitUsage, append([]string{"vault", "events"}, flags...)...)
	}
}

func TestFollowedEventsSurviveTheLossOfACopy(t *testing.T) {
	const roundSize = 3000
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	command := c.vaultRunner.buildCommand("--timeout", "1m", "vault", "events", "--follow", "--operation", "create_account")
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	lines, seen := bufio.NewScanner(stdout), map[string]bool{}
	for round, node := range c.listVaultNodes()[:2] {
		c.writeInBulk(roundSize, func(index int) client.Operation {
			return client.CreateAccount{Name: formatBulkName(round*roundSize + index)}
		})
		for len(seen) < (round+1)*roundSize {
			require.True(t, lines.Scan())
			event := decodeLines[eventOutput](t, lines.Text())[0]
			require.True(t, event.Operation == "create_account" && !seen[event.Account], lines.Text())
			seen[event.Account] = true
		}
		require.NoError(t, c.KillNodes(node))
	}
}

func TestAuditorReadsEventsAndChangesNothing(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: "pay/a"})
	profile, err := config.LoadProfile(c.VaultClientConfigFile())
	require.NoError(t, err)
	directory := t.TempDir()
	profile.CertificateFile, profile.KeyFile = filepath.Join(directory, "siem.crt"), filepath.Join(directory, "siem.key")
	c.runner.runText(exitSuccess, "vault", "certificate", "issue", "siem", "--auditor", "--dir", c.Directory(),
		"--certificate-file", profile.CertificateFile, "--key-file", profile.KeyFile)
	require.NoError(t, config.Write(filepath.Join(directory, "siem.toml"), profile))
	auditor := c.vaultRunner
	auditor.environment = []string{"TESSALY_VAULT_CONFIG=" + filepath.Join(directory, "siem.toml")}
	require.Len(t, auditor.listEvents("--prefix", "pay/"), 1)
	auditor.runText(exitDenied, "restore", "approve", c.openRestore("pay/", time.Now()))

	credentials, err := pki.Load(profile.TLSFiles(pki.DomainVault))
	require.NoError(t, err)
	connection, err := vault.Dial(credentials, "", profile.Endpoints[0].Address)
	require.NoError(t, err)
	defer connection.Close()
	var allowed []string
	for _, method := range listVaultMethods() {
		if err := connection.Invoke(c.ctx, method, &emptypb.Empty{}, &emptypb.Empty{}); status.Code(err) != codes.PermissionDenied {
			allowed = append(allowed, filepath.Base(method))
		}
	}
	slices.Sort(allowed)
	require.Equal(t, []string{"FindEarlierWrites", "FindPrincipalAccounts", "GetEventHorizon", "GetKeyHistory", "GetStatus", "GetTimeline", "ListEvents"}, allowed)
}
