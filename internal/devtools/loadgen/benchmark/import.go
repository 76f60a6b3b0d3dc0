package benchmark

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

// ImportFigures describes a run of `tessaly token import` under the load.
type ImportFigures struct {
	ImportSeconds    float64 `json:"import_seconds"`
	ImportsPerSecond float64 `json:"imports_per_second"`
	// ImportCommandCPUSeconds is the user and system time of the command.
	ImportCommandCPUSeconds float64 `json:"import_command_cpu_seconds"`
	// ImportTraffic describes the requests of every second that overlaps the import.
	ImportTraffic TrafficFigures `json:"import_traffic"`
}

// importRun is one bulk import. Offsets count from the start of the load.
type importRun struct {
	options     *Options
	profileFile string
	migration   *loadgen.Migration

	startOffset, endOffset, cpuTime time.Duration
}

// prepareImport creates the accounts, with as many tokens each as the standard load has.
func prepareImport(ctx context.Context, options *Options, target *Target, operator *client.Client, dataset loadgen.Dataset) (*importRun, error) {
	standard := StandardOptions().Dataset
	dataset.Prefix, dataset.SecretKey = fmt.Sprintf("%simport/%08x/", dataset.Prefix, rand.Uint32()), loadgen.GenerateSecretKey()
	dataset.TokenCount, dataset.AccountCount = options.ImportTokenCount, divideRoundingUp(options.ImportTokenCount, standard.TokenCount/standard.AccountCount)
	r := &importRun{options: options, profileFile: options.ProfileFile, migration: loadgen.NewMigration(dataset)}
	if target.cluster != nil {
		r.profileFile = target.cluster.ClientConfigFile()
	}
	options.printProgress("loading %d accounts under %s", dataset.AccountCount, dataset.Prefix)
	return r, r.migration.CreateAccounts(ctx, operator)
}

// run pipes the file to the command, which is a process of its own on the generator's cores.
func (r *importRun) run(ctx context.Context, origin time.Time) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(r.migration.WriteCSV(writer)) }()
	command := exec.CommandContext(ctx, executable, "token", "import", "-", "--config", r.profileFile)
	command.Stdin, command.Stderr = reader, r.options.Progress
	r.options.printProgress("importing %d tokens", r.options.ImportTokenCount)
	r.startOffset = time.Since(origin)
	if output, err := command.Output(); err != nil {
		return errors.Join(fmt.Errorf("run token import: %w", err), errors.New(string(output)))
	}
	r.endOffset, r.cpuTime = time.Since(origin), command.ProcessState.UserTime()+command.ProcessState.SystemTime()
	return nil
}

// computeFigures returns nil for an unfinished import.
func (r *importRun) computeFigures(series loadgen.Series) *ImportFigures {
	if r.endOffset == 0 {
		return nil
	}
	duration := r.endOffset - r.startOffset
	return &ImportFigures{
		ImportSeconds: convertToSeconds(duration), ImportsPerSecond: divide(float64(r.options.ImportTokenCount), duration.Seconds()),
		ImportCommandCPUSeconds: convertToSeconds(r.cpuTime), ImportTraffic: computeOverlappingFigures(series, r.startOffset, r.endOffset),
	}
}
