//go:build integration

package tests

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// TESSALY_SCREENSHOT_FILE keeps the screenshot, which docs/images/console.png is.
func TestTheftAndRunawayJobAreUndoneInTheConsole(t *testing.T) {
	const accountCount, stolenCount, hostileScope = 60, 10, "<img/src=x>"
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 3})
	_, writeAsThief := c.createWriter("admin/provisioner")
	_, writeAsJob := c.createWriter("admin/cleanup")
	_, writeAsTeam := c.createWriter("admin/team")
	formatName := func(index int) string { return fmt.Sprint("pay/", index) }
	c.writeInBulk(accountCount, func(index int) client.Operation { return client.CreateAccount{Name: formatName(index)} })
	kept := writeAsTeam(client.IssueToken{Account: formatName(0)})
	var issued client.WriteResult
	for index := range stolenCount {
		scopes := []string{"ledger:admin"}
		if index == stolenCount-1 {
			scopes = append(scopes, hostileScope)
		}
		writeAsThief(client.UpdateAccount{Name: formatName(index), Scopes: &scopes})
		issued = writeAsThief(client.IssueToken{Account: formatName(index)})
		writeAsTeam(client.IssueToken{Account: formatName(index)})
		// The chart needs several seconds.
		time.Sleep(500 * time.Millisecond)
	}
	writeAsTeam(client.IssueToken{Account: formatName(0)})
	for index := accountCount / 2; index < accountCount; index++ {
		writeAsJob(client.DeleteAccount{Name: formatName(index)})
	}
	c.waitForArchive(time.Now())

	c.runBrowserScenario("console_drill.mjs", nil, "CONSOLE_URL="+c.runner.startConsole(), "HOSTILE_SCOPE="+hostileScope,
		"SCREENSHOT_FILE="+cmp.Or(os.Getenv("TESSALY_SCREENSHOT_FILE"), filepath.Join(t.TempDir(), "console.png")))

	require.Len(t, c.listAccountNames("pay/"), accountCount)
	c.requireValid(kept.Token)
	c.requireInvalid(issued.Token, client.InvalidRevoked)
	c.runner.runText(exitUsage, "console", "--listen", "0.0.0.0:0")
}

func TestConsoleApprovesTheJobThatItShows(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	c.writeInBulk(250, func(index int) client.Operation { return client.CreateAccount{Name: fmt.Sprintf("many/%03d", index)} })
	target := c.commitWrite(client.CreateAccount{Name: "shop/old", Scopes: []string{"kms:decrypt"}}).CommitTime
	c.commitWrite(client.UpdateAccount{Name: "shop/old", Scopes: &[]string{"read"}})
	c.commitWrite(client.CreateAccount{Name: "team/new"})
	c.commitWrite(client.CreateAccount{Name: "other/new"})
	thief, writeAsThief := c.createWriter("admin/thief")
	afterTheft := writeAsThief(client.CreateAccount{Name: "stolen/a", Scopes: []string{"root"}}).CommitTime
	c.commitWrite(client.UpdateAccount{Name: "stolen/a", Scopes: &[]string{"read"}})
	writeAsThief(client.UpdateAccount{Name: "stolen/a", Disabled: new(true)})

	c.runBrowserScenario("console_restore.mjs", map[string]func(){
		"write-before-opening": func() { c.commitWrite(client.CreateAccount{Name: "shop/before"}) },
		"write-after-opening": func() {
			c.commitWrite(client.IssueToken{Account: "shop/before"})
			c.waitForArchive(c.commitWrite(client.CreateAccount{Name: "shop/after"}).CommitTime)
		},
	}, "CONSOLE_URL="+c.runner.startConsole(), "LIVE_CONSOLE_URL="+c.liveRunner.startConsole(), "VAULT_CONSOLE_URL="+c.vaultRunner.startConsole(),
		"TARGET_TIME="+formatTime(target), "THIEF="+thief, "AFTER_THEFT_TIME="+formatTime(afterTheft))

	require.Equal(t, []string{"shop/after", "shop/old"}, c.listAccountNames("shop/"))
	require.Empty(t, c.listAccountNames("team/"))
	require.Len(t, c.listAccountNames("other/"), 1)
}

func TestConsoleRevokesThePrincipalThatItNames(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	thief, writeAsThief := c.createWriter("admin/thief")
	_, writeAsTeam := c.createWriter("admin/team")
	c.commitWrite(client.CreateAccount{Name: "pay/api"})
	c.commitWrite(client.CreateAccount{Name: "pay/deleted"})
	kept, early := writeAsTeam(client.IssueToken{Account: "pay/api"}), writeAsThief(client.IssueToken{Account: "pay/api"})
	writeAsThief(client.DeleteAccount{Name: "pay/deleted"})
	late := writeAsThief(client.IssueToken{Account: "pay/api", ClientSecret: true})
	c.waitForArchive(late.CommitTime)

	c.runBrowserScenario("console_revocation.mjs", map[string]func(){
		"stop-vault": func() { require.NoError(t, c.KillNodes(c.listVaultNodes()...)) },
		"start-vault": func() {
			c.startNodes(c.listVaultNodes()...)
			c.waitForCompleteHistory(time.Now())
		},
	}, "CONSOLE_URL="+c.runner.startConsole(), "THIEF="+thief, "MISTYPED_PRINCIPAL="+mistypePrincipal(thief))

	c.requireValid(kept.Token)
	c.requireInvalid(early.Token, client.InvalidRevoked)
	c.requireInvalid(late.Token, client.InvalidRevoked)
}

// startConsole returns the URL of a console with the runner's profiles, which runs until the test ends.
func (r commandRunner) startConsole() string {
	console := r.buildCommand("--timeout", "1m", "console")
	stdout, err := console.StdoutPipe()
	require.NoError(r.t, err)
	require.NoError(r.t, console.Start())
	r.t.Cleanup(func() { _, _ = console.Process.Kill(), console.Wait() })
	url, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(r.t, err)
	return strings.TrimSpace(url)
}

// runBrowserScenario runs a script of testdata in Chromium, and on the test's goroutine each of steps that the script requests.
func (c *restoreCluster) runBrowserScenario(fileName string, steps map[string]func(), environment ...string) {
	chromium, err := exec.LookPath("chromium")
	require.NoError(c.t, err)
	var script []byte
	for _, name := range []string{"console_browser.mjs", fileName} {
		content, err := os.ReadFile(filepath.Join("testdata", name))
		require.NoError(c.t, err)
		script = append(script, content...)
	}
	stepNames, stepEnds := make(chan string), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		stepNames <- path.Base(request.URL.Path)
		<-stepEnds
	}))
	defer server.Close()
	defer close(stepEnds)
	var output bytes.Buffer
	browser := exec.CommandContext(c.ctx, "node", "--input-type=module")
	browser.Dir, browser.Stdin, browser.Stdout, browser.Stderr = "../tools/typescript", bytes.NewReader(script), &output, &output
	browser.Env = slices.Concat(os.Environ(), environment, []string{"CHROMIUM=" + chromium, "STEP_URL=" + server.URL})
	exits := make(chan error, 1)
	go func() { exits <- browser.Run() }()
	for {
		select {
		case name := <-stepNames:
			steps[name]()
			stepEnds <- struct{}{}
		case err := <-exits:
			require.NoError(c.t, err, "%s", &output)
			return
		}
	}
}
