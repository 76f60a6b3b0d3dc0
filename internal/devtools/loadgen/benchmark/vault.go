package benchmark

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

const (
	// vaultPollPeriod does not divide the vault's flush interval, so that samples fall on all of its phases.
	vaultPollPeriod    = 97 * time.Millisecond
	vaultStatusTimeout = 2 * time.Second
	// caughtUpLag is the lag at or below which a copy has caught up.
	caughtUpLag = 2 * time.Second
)

// Vault is the vault operator's client.
type Vault interface {
	// GetStatuses returns the statuses of the copies that answered, and the errors of the others.
	GetStatuses(ctx context.Context) ([]*vaultv1.GetStatusResponse, error)
	PlanRestore(ctx context.Context, specification *tessalyv1.RestoreSpecification) (*vaultv1.RestorePlan, error)
	ApproveRestore(ctx context.Context, jobID string, specification *tessalyv1.RestoreSpecification, plan *vaultv1.RestorePlan) error
	Close() error
}

// openVault connects to the vault, if the cluster has one and options give access to it. It fails unless a copy
// answers, so that a wrong profile is noticed before the preload.
func (t *Target) openVault(ctx context.Context, options *Options) (err error) {
	profileFile := options.VaultProfileFile
	if t.cluster != nil && !options.Cluster.DisableVault {
		profileFile = t.cluster.VaultClientConfigFile()
	}
	if profileFile == "" || options.OpenVault == nil {
		return nil
	}
	if t.vault, err = options.OpenVault(profileFile); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	if statuses, err := t.vault.GetStatuses(ctx); len(statuses) == 0 {
		return err
	}
	return nil
}

// pollVault passes the statuses of the copies that answer to isDone, until that returns true or ctx ends.
// isComplete is false if a copy did not answer.
func (t *Target) pollVault(ctx context.Context, isDone func(statuses []*vaultv1.GetStatusResponse, isComplete bool) bool) error {
	for {
		pollTime := time.Now()
		callContext, cancel := context.WithTimeout(ctx, vaultStatusTimeout)
		statuses, statusErr := t.vault.GetStatuses(callContext)
		cancel()
		if isDone(statuses, statusErr == nil) {
			return nil
		}
		if err := loadgen.SleepUntil(ctx, pollTime.Add(vaultPollPeriod)); err != nil {
			return errors.Join(err, statusErr)
		}
	}
}

// waitForArchive waits until every copy that answers has archived every shard through commitTime.
func (t *Target) waitForArchive(ctx context.Context, commitTime time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, MaxDuration)
	defer cancel()
	err := t.pollVault(ctx, func(statuses []*vaultv1.GetStatusResponse, _ bool) bool {
		return len(statuses) > 0 && !slices.ContainsFunc(statuses, func(status *vaultv1.GetStatusResponse) bool {
			return status.GetArchivedThrough().AsTime().Before(commitTime)
		})
	})
	if err != nil {
		return fmt.Errorf("wait for the vault to archive commit_time=%s: %w", commitTime.Format(time.RFC3339Nano), err)
	}
	return nil
}

// VaultLagFigures describes the age of what each copy's slowest shard has archived.
type VaultLagFigures struct {
	VaultLagP50 float64 `json:"vault_lag_p50_seconds"`
	VaultLagP99 float64 `json:"vault_lag_p99_seconds"`
	VaultLagMax float64 `json:"vault_lag_max_seconds"`
}

// lagSample is one copy's lag at an offset from the start of the load.
type lagSample struct {
	offset, lag time.Duration
}

// startLagSampler appends to m.lagSamples until the returned function is called.
func (m *measurement) startLagSampler(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() {
		// The only error is the end of ctx.
		_ = m.target.pollVault(ctx, func(statuses []*vaultv1.GetStatusResponse, _ bool) bool {
			for _, status := range statuses {
				if status.GetLag() != nil {
					m.lagSamples = append(m.lagSamples, lagSample{time.Since(m.load.StartTime()), status.GetLag().AsDuration()})
				}
			}
			return false
		})
	})
	return func() {
		cancel()
		sampler.Wait()
	}
}

func selectLags(samples []lagSample, interval period) (lags []float64) {
	for _, sample := range samples {
		if interval.start <= sample.offset && sample.offset < interval.end {
			lags = append(lags, convertToSeconds(sample.lag))
		}
	}
	return lags
}

// computeVaultLagFigures returns nil if there is no sample.
func computeVaultLagFigures(lags []float64) *VaultLagFigures {
	if len(lags) == 0 {
		return nil
	}
	sorted := slices.Sorted(slices.Values(lags))
	getQuantile := func(fraction float64) float64 { return sorted[int(math.Ceil(fraction*float64(len(sorted))))-1] }
	return &VaultLagFigures{VaultLagP50: getQuantile(0.5), VaultLagP99: getQuantile(0.99), VaultLagMax: getQuantile(1)}
}

func convertToSeconds(duration time.Duration) float64 {
	return divide(float64(duration), float64(time.Second))
}

// VaultOutageFigures describes FaultIsolateVault and the catch-up after it.
type VaultOutageFigures struct {
	OutageSeconds float64 `json:"outage_seconds"`
	// GapReportedSeconds counts from the cut until every copy reported an open gap on every shard. It is null if
	// that did not happen during the outage.
	GapReportedSeconds *float64 `json:"gap_reported_seconds"`
	// CatchUpSeconds counts from the end of the outage until no copy has a lag above 2 s or a gap that can be filled.
	CatchUpSeconds float64 `json:"catch_up_seconds"`
	// PermanentGapCount is the largest number of permanent gaps of any copy after the catch-up.
	PermanentGapCount int `json:"permanent_gap_count"`
	// Outage and CatchUp describe the requests of every second that overlaps those periods.
	Outage  TrafficFigures `json:"outage"`
	CatchUp TrafficFigures `json:"catch_up"`
}

// vaultOutage holds offsets from the start of the load.
type vaultOutage struct {
	figures                               VaultOutageFigures
	cutOffset, healOffset, caughtUpOffset time.Duration
}

// observeVaultOutage starts when the vault has been cut off. It heals the network after options.FaultDuration, and
// returns once the vault has caught up.
func (t *Target) observeVaultOutage(ctx context.Context, options *Options, origin time.Time) (*vaultOutage, error) {
	outage := &vaultOutage{cutOffset: time.Since(origin)}
	healTime := time.Now().Add(options.FaultDuration)
	options.printProgress("the vault is cut off for %s", options.FaultDuration)
	outageContext, cancel := context.WithDeadline(ctx, healTime)
	defer cancel()
	if t.pollVault(outageContext, func(statuses []*vaultv1.GetStatusResponse, isComplete bool) bool {
		return isComplete && !slices.ContainsFunc(statuses, hasShardWithoutOpenGap)
	}) == nil {
		outage.figures.GapReportedSeconds = new(convertToSeconds(time.Since(origin) - outage.cutOffset))
	}
	if err := loadgen.SleepUntil(ctx, healTime); err != nil {
		return nil, err
	}
	if err := t.cluster.Heal(); err != nil {
		return nil, err
	}
	outage.healOffset = time.Since(origin)
	options.printProgress("waiting for the vault to catch up")
	if err := t.pollVault(ctx, func(statuses []*vaultv1.GetStatusResponse, isComplete bool) bool {
		for _, status := range statuses {
			if status.GetArchivedThrough().AsTime().Before(healTime) || status.GetLag().AsDuration() > caughtUpLag ||
				slices.ContainsFunc(status.GetGaps(), func(gap *vaultv1.Gap) bool { return !gap.GetPermanent() }) {
				return false
			}
			outage.figures.PermanentGapCount = max(outage.figures.PermanentGapCount, len(status.GetGaps()))
		}
		return isComplete
	}); err != nil {
		return nil, fmt.Errorf("wait for the vault to catch up: %w", err)
	}
	outage.caughtUpOffset = time.Since(origin)
	return outage, nil
}

func hasShardWithoutOpenGap(status *vaultv1.GetStatusResponse) bool {
	hasOpenGap := make([]bool, status.GetShardCount())
	for _, gap := range status.GetGaps() {
		if gap.GetLastSequence() == 0 && gap.GetShard() < status.GetShardCount() {
			hasOpenGap[gap.GetShard()] = true
		}
	}
	return slices.Contains(hasOpenGap, false)
}

func (o *vaultOutage) completeFigures(series loadgen.Series) *VaultOutageFigures {
	o.figures.OutageSeconds, o.figures.CatchUpSeconds = convertToSeconds(o.healOffset-o.cutOffset), convertToSeconds(o.caughtUpOffset-o.healOffset)
	o.figures.Outage = computeOverlappingFigures(series, o.cutOffset, o.healOffset)
	o.figures.CatchUp = computeOverlappingFigures(series, o.healOffset, o.caughtUpOffset)
	return &o.figures
}

// computeOverlappingFigures summarizes every second that overlaps the offsets from start to end.
func computeOverlappingFigures(series loadgen.Series, start, end time.Duration) TrafficFigures {
	return ComputeTrafficFigures(series.Slice(start, roundUpToSecond(end)))
}
