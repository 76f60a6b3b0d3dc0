package benchmark

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

// progressLinePeriod separates the progress lines that replace the bar outside a terminal.
const progressLinePeriod = 5 * time.Second

// Preload writes this worker's share of options.Dataset with the profile's identity. In an existing
// cluster the dataset's prefix is random, so that it collides with no earlier run. Its tokens are always random.
func (t *Target) Preload(ctx context.Context, options *Options) (*loadgen.Model, error) {
	dataset := loadgen.Dataset{
		Kind:         options.Dataset.Kind,
		Prefix:       "bench/",
		Seed:         options.Dataset.Seed + uint64(options.WorkerIndex)<<32,
		AccountCount: options.computeShare(options.Dataset.AccountCount),
		TokenCount:   options.computeShare(options.Dataset.TokenCount),
		IsImported:   options.Dataset.IsImported,
		Expiry:       token.ExpiryAt(time.Now().Add(loadgen.DatasetLifetime)),
		SecretKey:    loadgen.GenerateSecretKey(),
	}
	if t.cluster == nil {
		dataset.Prefix = fmt.Sprintf("bench/%08x/%d/", rand.Uint32(), options.WorkerIndex)
	}
	gateways, err := t.selectGateways(options.Callers)
	if err != nil {
		return nil, err
	}
	preloadOptions := loadgen.PreloadOptions{DocumentBytes: options.Dataset.DocumentBytes}
	for _, gateway := range gateways {
		writer, err := client.New(buildClientOptions(t.profile, gateway.Zone, gateway))
		if err != nil {
			return nil, err
		}
		defer writer.Close()
		preloadOptions.Writers = append(preloadOptions.Writers, func(ctx context.Context, operations []client.Operation) error {
			return loadgen.WriteOperations(ctx, writer, operations...)
		})
	}
	options.printProgress("loading %d accounts and %d tokens under %s", dataset.AccountCount, dataset.TokenCount, dataset.Prefix)
	if options.IsTerminal {
		bar := newProgressBar(options.Progress, dataset.CountPreloadOperations())
		defer bar.Close()
		preloadOptions.ReportProgress = func(count int) { _ = bar.Add(count) }
	} else {
		preloadOptions.ReportProgress = newProgressPrinter(options, dataset.CountPreloadOperations())
	}
	return loadgen.Preload(ctx, dataset, preloadOptions)
}

func newProgressBar(output io.Writer, total int) *progressbar.ProgressBar {
	return progressbar.NewOptions(total,
		progressbar.OptionSetWriter(output),
		progressbar.OptionShowCount(),
		progressbar.OptionShowIts(),
		progressbar.OptionSetItsString("writes"),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionFullWidth(),
		progressbar.OptionClearOnFinish(),
	)
}

func newProgressPrinter(options *Options, total int) func(count int) {
	var mutex sync.Mutex
	doneCount, startTime, printTime := 0, time.Now(), time.Now()
	return func(count int) {
		mutex.Lock()
		defer mutex.Unlock()
		if doneCount += count; doneCount == total || time.Since(printTime) >= progressLinePeriod {
			printTime = time.Now()
			options.printProgress("loaded %d of %d (%d%%), %.0f writes/s",
				doneCount, total, 100*doneCount/total, float64(doneCount)/time.Since(startTime).Seconds())
		}
	}
}
