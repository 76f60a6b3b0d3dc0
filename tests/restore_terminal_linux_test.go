package tests

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// openPseudoterminal returns a terminal that reads what is written to controller.
func openPseudoterminal(t *testing.T) (controller, terminal *os.File) {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = controller.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = terminal.Close() })
	return controller, terminal
}

func TestRunAsksAgainAfterWritesSinceItsPlan(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	target := c.commitWrite(client.CreateAccount{Name: "shop/old"}).CommitTime
	controller, terminal := openPseudoterminal(t)
	command := c.runner.buildCommand("restore", "run", "--timeout", "1m", "--prefix", "shop/", "--to", formatTime(target))
	command.Stdin = terminal
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	messages := bufio.NewReader(stderr)
	readThroughQuestion := func() (text string) {
		for !strings.HasSuffix(text, "[y/N]") {
			part, err := messages.ReadString(']')
			text += part
			require.NoError(t, err, text)
		}
		return text
	}

	require.NotContains(t, readThroughQuestion(), "1 to remove")
	c.commitWrite(client.CreateAccount{Name: "shop/new"})
	_, err = controller.WriteString("y\n")
	require.NoError(t, err)
	require.Contains(t, readThroughQuestion(), "1 to remove")
	_, err = controller.WriteString("n\n")
	require.NoError(t, err)
	require.Error(t, command.Wait())
	require.Equal(t, []string{"shop/new", "shop/old"}, c.listAccountNames("shop/"))
	// The declined job is cancelled, so it does not overlap this one.
	c.openRestore("shop/", target)
}
