//go:build integration

package tests

import (
	"bufio"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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

	console := c.runner.buildCommand("--timeout", "1m", "console")
	stdout, err := console.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, console.Start())
	defer func() { _, _ = console.Process.Kill(), console.Wait() }()
	url, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	chromium, err := exec.LookPath("chromium")
	require.NoError(t, err)
	script, err := os.Open("testdata/console_drill.mjs")
	require.NoError(t, err)
	defer script.Close()
	browser := exec.CommandContext(c.ctx, "node", "--input-type=module")
	browser.Dir, browser.Stdin = "../tools/typescript", script
	browser.Env = append(os.Environ(), "CHROMIUM="+chromium, "CONSOLE_URL="+strings.TrimSpace(url), "HOSTILE_SCOPE="+hostileScope,
		"SCREENSHOT_FILE="+cmp.Or(os.Getenv("TESSALY_SCREENSHOT_FILE"), filepath.Join(t.TempDir(), "console.png")))
	output, err := browser.CombinedOutput()
	require.NoError(t, err, "%s", output)

	require.Len(t, c.listAccountNames("pay/"), accountCount)
	c.requireValid(kept.Token)
	c.requireInvalid(issued.Token, client.InvalidRevoked)
	c.runner.runText(exitUsage, "console", "--listen", "0.0.0.0:0")
}
