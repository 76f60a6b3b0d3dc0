package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/memory"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

// Run runs one benchmark. Once the load has started it returns a report, also with an error or after an interrupt.
// Wrong answers and mismatches are not an error; the report counts them.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	defer memory.TuneHeap(max(options.estimateHeadroomBytes(), minHeadroomBytes))()
	target, closeTarget, err := openSelectedTarget(ctx, &options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, closeTarget()) }()
	if err := target.openVault(ctx, &options); err != nil {
		return nil, err
	}

	if options.StateFile != "" {
		model, err := loadgen.AcquireModel(options.StateFile)
		if err != nil {
			return nil, err
		}
		report, err = measureModel(ctx, &options, target, model)
		return report, errors.Join(err, model.Save(options.StateFile))
	}
	startTime := time.Now()
	model, err := target.Preload(ctx, &options)
	if err != nil {
		return nil, err
	}
	preloadDuration := time.Since(startTime)
	if err := target.waitForCompactions(ctx, preloadDuration); err != nil {
		return nil, err
	}
	if report, err = measureModel(ctx, &options, target, model); report != nil {
		report.PreloadSeconds = divide(float64(preloadDuration), float64(time.Second))
	}
	return report, err
}

// LoadReport is the result of Load.
type LoadReport struct {
	Prefix         string  `json:"prefix"`
	AccountCount   int     `json:"account_count"`
	TokenCount     int     `json:"token_count"`
	PreloadSeconds float64 `json:"preload_seconds"`
}

// Load preloads a dataset into an existing cluster and describes it in options.StateFile, for later runs.
func Load(ctx context.Context, options Options) (*LoadReport, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	// An unwritable path must fail before the preload, and an existing file may describe another dataset.
	placeholder, err := os.OpenFile(options.StateFile, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, fmt.Errorf("%w: create state file: %w", ErrInvalidOptions, err)
	}
	if err := errors.Join(placeholder.Close(), os.Remove(options.StateFile)); err != nil {
		return nil, err
	}
	target, err := OpenTarget(ctx, *options.Profile)
	if err != nil {
		return nil, err
	}
	defer target.Close()
	startTime := time.Now()
	model, err := target.Preload(ctx, &options)
	if err != nil {
		return nil, err
	}
	dataset := model.Dataset()
	return &LoadReport{
		Prefix: dataset.Prefix, AccountCount: dataset.AccountCount, TokenCount: dataset.TokenCount,
		PreloadSeconds: divide(float64(time.Since(startTime)), float64(time.Second)),
	}, model.Save(options.StateFile)
}

// openSelectedTarget starts a temporary cluster unless options select an existing one.
func openSelectedTarget(ctx context.Context, options *Options) (target *Target, closeTarget func() error, err error) {
	if options.Profile != nil {
		if target, err = OpenTarget(ctx, *options.Profile); err != nil {
			return nil, nil, err
		}
		target.profileFile = options.ProfileFile
		return target, target.Close, nil
	}
	clusterOptions := options.Cluster
	clusterOptions.EnableLeases, clusterOptions.Progress = options.Callers.Path == PathLease, options.Progress
	clusterOptions.ConfigureWithBinary = clusterOptions.Binary != ""
	clusterOptions.Environment = options.buildNodeEnvironment()
	// A local cluster's own default is smaller than that of production.
	clusterOptions.ConfigOverrides = map[string]any{"heap_headroom": config.DefaultNode().HeapHeadroom.String()}
	maps.Copy(clusterOptions.ConfigOverrides, options.Cluster.ConfigOverrides)
	cluster, err := devcluster.UpTemporary(ctx, clusterOptions)
	if err != nil {
		return nil, nil, fmt.Errorf("start local cluster: %w", err)
	}
	if target, err = OpenLocalTarget(ctx, cluster); err != nil {
		return nil, nil, errors.Join(err, cluster.Destroy())
	}
	return target, func() error { return errors.Join(target.Close(), cluster.Destroy()) }, nil
}

func measureModel(ctx context.Context, options *Options, target *Target, model *loadgen.Model) (report *Report, err error) {
	m := &measurement{options: options, target: target}
	operator, err := client.New(buildClientOptions(target.profile, "", target.endpoints...))
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	if options.Restore != nil {
		m.restore, err = prepareRestore(ctx, options, target, operator, model.Dataset())
	} else if options.ImportTokenCount > 0 {
		m.bulkImport, err = prepareImport(ctx, options, target, operator, model.Dataset())
	}
	if err != nil {
		return nil, err
	}
	callerOptions := options.Callers
	callerOptions.checkRate = options.computeShare(options.Workload.CheckRate)
	callerOptions.hasDedicatedCores = options.dedicatesCoresToLoops(len(listAvailableCores()))
	if callerOptions.Protocol == ProtocolFleet {
		callerOptions.ConnectionCount = cmp.Or(callerOptions.ConnectionCount, fleetConnectionCount)
	}
	callerOptions.ConnectionCount = options.computeShare(callerOptions.ConnectionCount)
	callers, err := target.OpenCallers(ctx, model.Dataset(), callerOptions)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, callers.Close()) }()
	restoreAffinity, err := target.confineProcesses(options, callers)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, restoreAffinity()) }()

	// The connections are open, so the heap grows from here on only by garbage.
	memory.PrefaultHeap(options.estimateHeadroomBytes())
	m.callers = callers
	defer func() {
		if report != nil {
			report.Incomplete = err != nil
		}
	}()
	if report, err = m.run(ctx, model); err != nil {
		return report, err
	}
	if m.restore != nil {
		if err := m.restore.verify(ctx); err != nil {
			return report, err
		}
		if err := m.restore.measureDisk(ctx); err != nil {
			return report, err
		}
	}
	if m.bulkImport != nil {
		options.printProgress("checking a sample of the imported secrets")
		if err := m.bulkImport.migration.Verify(ctx, operator); err != nil {
			return report, err
		}
	}
	if report.MemoryFigures, err = target.readMemory(ctx, callers); err != nil {
		return report, err
	}
	if options.ColdStart {
		name := callers.getLastGateway().Name
		options.printProgress("restarting %s", name)
		report.ColdStart, err = target.measureColdStart(ctx, name)
	}
	return report, err
}
