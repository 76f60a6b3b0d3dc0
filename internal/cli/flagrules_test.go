package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryIntegerFlagWithALeadingZeroIsDecimal(t *testing.T) {
	var names []string
	for commands := []*cobra.Command{newRootCommand(new(application))}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].Flags().VisitAll(func(flag *pflag.Flag) {
			if strings.Contains(flag.Value.Type(), "int") {
				require.NoError(t, flag.Value.Set("010"), flag.Name)
				require.Equal(t, "10", strings.Trim(flag.Value.String(), "[]"), flag.Name)
				names = append(names, flag.Name)
			}
		})
	}
	require.Contains(t, names, "expected-revision")
}

func TestAccountImportRefusesInputWithoutAccounts(t *testing.T) {
	mock := startMockRegistry(t)
	for _, input := range []string{"", "\uFEFF\r\n\r\n"} {
		_, stderr := mock.runCommand(t, exitUsage, input, "account import -")
		require.Contains(t, stderr, "the input has no account")
	}
}

func TestHelpShowsOneDefaultPerFlag(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand(new(application))}; len(commands) > 0; {
		assert.NotRegexp(t, `\(default(.*\(default| \))`, commands[0].LocalFlags().FlagUsages(), commands[0].CommandPath())
		commands = append(commands[1:], commands[0].Commands()...)
	}
}
