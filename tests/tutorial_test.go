//go:build integration

package tests

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	consoleBlockPattern = regexp.MustCompile("(?s)```console\n(.*?)```")
	// variableTextPattern matches token IDs and times.
	variableTextPattern = regexp.MustCompile(`tid1_\w+|\d{4}-\d\d-\d\dT[\d:.]+Z`)
)

// TestTutorial runs the tutorial's commands, and expects the lines that it shows in their order.
func TestTutorial(t *testing.T) {
	page, err := os.ReadFile("../docs/tutorial.md")
	require.NoError(t, err)
	var commands, expectedLines []string
	for _, block := range consoleBlockPattern.FindAllStringSubmatch(string(page), -1) {
		for line := range strings.Lines(block[1]) {
			if command, found := strings.CutPrefix(line, "$ "); found {
				commands = append(commands, command)
			} else if line != "...\n" {
				expectedLines = append(expectedLines, variableTextPattern.ReplaceAllString(line, ""))
			}
		}
	}
	require.Greater(t, len(expectedLines), 20)

	output := runDocumentedScript(t, fmt.Sprintf("tessaly() { command tessaly --timeout %s \"$@\"; }\n", testTimeout)+strings.Join(commands, ""))
	remainder := "\n" + variableTextPattern.ReplaceAllString(output, "")
	for _, line := range expectedLines {
		index := strings.Index(remainder, "\n"+line)
		require.GreaterOrEqual(t, index, 0, "line=%q is missing from:\n%s", line, output)
		remainder = remainder[index+len(line):]
	}
}
