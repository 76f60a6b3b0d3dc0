// Command tessaly runs, operates and queries a Tessaly Registry cluster.
package main

import (
	"os"

	"github.com/tessaly/registry/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
