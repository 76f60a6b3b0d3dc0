//go:build simulation

package simulation_test

import (
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/tessaly/registry/internal/devtools/simulation"
	"github.com/tessaly/registry/internal/devtools/simulation/sandbox"
)

var (
	seedFlag      = flag.Uint64("seed", 0, "the seed")
	faultsFlag    = flag.String("faults", "", "the names of the faults, separated by commas")
	directoryFlag = flag.String("directory", "", "an empty directory")
	verboseFlag   = flag.Bool("verbose", false, "print the logs and the history")
)

// TestSeed is the main function of the program that buildSimulator builds. It is a test because only a test can seed
// crypto/rand.
func TestSeed(t *testing.T) {
	cryptotest.SetGlobalRandom(t, *seedFlag)
	options := simulation.Options{Directory: *directoryFlag, Faults: strings.FieldsFunc(*faultsFlag, func(r rune) bool { return r == ',' }), Log: io.Discard}
	if *verboseFlag {
		options.Log = os.Stdout
	}
	sandbox.Run(*seedFlag, func() int {
		report, err := simulation.Run(options)
		if err != nil {
			fmt.Println("could not start the cluster:", err)
			return 1
		}
		if *verboseFlag {
			for _, event := range report.History.Events {
				fmt.Println(event)
			}
		}
		fmt.Println(report)
		return min(len(report.Failures), 1)
	})
}
