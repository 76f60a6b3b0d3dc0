package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	// A command line starts a line or a code span, or follows a pipe or a substitution.
	commandLinePattern = regexp.MustCompile("(?m)(?:^\\s*(?:\\$ )?|`|\\| |\\$\\()tessaly ([^`|#\n]+)")
	flagPattern        = regexp.MustCompile(`(?:^|[\s\[(])--([a-z][a-z0-9-]*)`)
	wordPattern        = regexp.MustCompile(`^[a-z][a-z-]*$`)
)

// TestDocumentedCommandsAndFlagsExist covers the command lines of the documentation that no test runs.
func TestDocumentedCommandsAndFlagsExist(t *testing.T) {
	pages, err := filepath.Glob("../../docs/*.md")
	require.NoError(t, err)
	root := newRootCommand(new(application))
	root.InitDefaultCompletionCmd()
	root.InitDefaultVersionFlag()
	var lineCount int
	for _, page := range append(pages, "../../README.md") {
		content, err := os.ReadFile(page)
		require.NoError(t, err)
		for _, match := range commandLinePattern.FindAllStringSubmatch(strings.ReplaceAll(string(content), "\\\n", ""), -1) {
			line := match[1]
			command, arguments, _ := root.Find(strings.Fields(line))
			if command.HasSubCommands() && len(arguments) > 0 {
				assert.NotRegexp(t, wordPattern, arguments[0], "page=%s: unknown command in %q", page, line)
			}
			command.InitDefaultHelpFlag()
			for _, flag := range flagPattern.FindAllStringSubmatch(line, -1) {
				assert.NotNil(t, command.Flag(flag[1]), "page=%s: unknown flag --%s in %q", page, flag[1], line)
			}
			lineCount++
		}
	}
	require.Greater(t, lineCount, 50)
}
