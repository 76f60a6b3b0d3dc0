package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

const (
	// restoredDocumentBytes is the mean size of the documents of RestoreOptions.Bytes.
	restoredDocumentBytes = 12 << 10
	restorePollPeriod     = 20 * time.Millisecond
	// writesPerRestoredByte counts every copy of a restored byte: in each of three zones, the Raft log, the state
	// database and the vault.
	writesPerRestoredByte = 3 * 3
)

// RestoreOptions describes the damage that a restore undoes.
type RestoreOptions struct {
	// Bytes, unless zero, is the total size of the documents to overwrite. Otherwise DeletedAccountCount accounts
	// are deleted at DeleteRate per second, under the load.
	Bytes int64
	// OverwriteUnderLoad overwrites the documents after the warm-up, instead of before the load starts.
	OverwriteUnderLoad bool
	// OverwriteDocumentBytes is the mean size of the document that replaces each one.
	OverwriteDocumentBytes int
	// DeletedDocumentBytes is the mean size of the documents of the deleted accounts and their tokens. If it is
	// nil, they have the preload's size in a uniform dataset, and the standard size in a varied one.
	DeletedDocumentBytes *int
	DeletedAccountCount  int
	DeleteRate           int
	// DiskDirectory is where the disk's write limit is measured. The default is the directory of the benchmark's
	// own cluster. For an existing cluster there is none, and the limit is not measured.
	DiskDirectory string
}

// StandardRestoreOptions returns the mass deletion that the registry is specified for.
func StandardRestoreOptions() *RestoreOptions {
	return &RestoreOptions{OverwriteDocumentBytes: restoredDocumentBytes, DeletedAccountCount: 300_000, DeleteRate: 50_000}
}

func (o *RestoreOptions) validate() error {
	const maxBytes = 2 * restoredDocumentBytes * loadgen.MaxAccountCount
	switch {
	case o.Bytes < 0 || o.Bytes > maxBytes:
		return fmt.Errorf("bytes=%d, expected 0 to %d", o.Bytes, int64(maxBytes))
	case o.OverwriteDocumentBytes < 0 || o.OverwriteDocumentBytes > loadgen.MaxDocumentBytes:
		return fmt.Errorf("overwrite_document_bytes=%d, expected 0 to %d", o.OverwriteDocumentBytes, loadgen.MaxDocumentBytes)
	case o.DeletedDocumentBytes != nil && (*o.DeletedDocumentBytes < 0 || *o.DeletedDocumentBytes > loadgen.MaxDocumentBytes):
		return fmt.Errorf("deleted_document_bytes=%d, expected 0 to %d", *o.DeletedDocumentBytes, loadgen.MaxDocumentBytes)
	case o.DeletedAccountCount < 1 || o.DeletedAccountCount > loadgen.MaxAccountCount:
		return fmt.Errorf("deleted_accounts=%d, expected 1 to %d", o.DeletedAccountCount, loadgen.MaxAccountCount)
	case o.DeleteRate < 1:
		return fmt.Errorf("delete_rate=%d, expected 1 or more", o.DeleteRate)
	}
	return nil
}

// RestoreFigures describes a restore and the damage before it.
type RestoreFigures struct {
	// RestoreSeconds counts from the request for the plan until the job has finished on every shard. PlanSeconds is
	// the first part of it.
	RestoreSeconds float64 `json:"restore_seconds"`
	PlanSeconds    float64 `json:"plan_seconds"`
	// RestoreArchivedSeconds counts from the same start until the vault has archived the restore's own writes.
	RestoreArchivedSeconds float64 `json:"restore_archived_seconds"`
	RestoredBytes          uint64  `json:"restored_bytes"`
	RestoredBytesPerSecond float64 `json:"restored_bytes_per_second"`
	RestoredAccountCount   uint64  `json:"restored_account_count"`
	// RestoreTraffic describes the requests of every second that overlaps the restore.
	RestoreTraffic TrafficFigures `json:"restore_traffic"`

	// These are set if accounts were deleted.
	DeletesPerSecond float64         `json:"deletes_per_second,omitempty"`
	DeleteTraffic    *TrafficFigures `json:"delete_traffic,omitempty"`

	// OverwriteTraffic is set if documents were overwritten under the load.
	OverwriteTraffic *TrafficFigures `json:"overwrite_traffic,omitempty"`

	// These are set if the disk was measured. DiskLimitRatio is RestoredBytesPerSecond, times WritesPerRestoredByte,
	// over DiskBytesPerSecond.
	DiskBytesPerSecond    float64 `json:"disk_write_bytes_per_second,omitempty"`
	WritesPerRestoredByte int     `json:"writes_per_restored_byte,omitempty"`
	DiskLimitRatio        float64 `json:"disk_limit_ratio,omitempty"`

	// RevokedCheckCount counts the answers, during the restore, for tokens that were revoked after the target time.
	RevokedCheckCount int `json:"revoked_check_count"`
	loadgen.Mismatches
}

// restoreRun is one incident and its restore. Offsets count from the start of the load.
type restoreRun struct {
	options  *Options
	target   *Target
	operator *client.Client
	prefix   string
	incident *loadgen.Incident

	figures                              RestoreFigures
	damageOffset, startOffset, endOffset time.Duration
}

// prepareRestore writes the records, and overwrites them if the options say so. It returns once the vault has
// archived that, so that the restore does not compete with a catch-up.
func prepareRestore(ctx context.Context, options *Options, target *Target, operator *client.Client, dataset loadgen.Dataset) (*restoreRun, error) {
	// A dataset from a state file may have seen earlier incidents.
	r := &restoreRun{options: options, target: target, operator: operator, prefix: fmt.Sprintf("%sincident/%08x/", dataset.Prefix, rand.Uint32())}
	records := loadgen.IncidentOptions{
		Kind: dataset.Kind, Prefix: r.prefix, Seed: dataset.Seed, AccountCount: options.Restore.DeletedAccountCount, DocumentBytes: restoredDocumentBytes,
	}
	switch damage := options.Restore; {
	case damage.Bytes > 0:
		records.AccountCount = records.CountAccountsForBytes(damage.Bytes)
	case damage.DeletedDocumentBytes != nil:
		records.DocumentBytes = *damage.DeletedDocumentBytes
	case dataset.Kind != loadgen.DatasetVaried:
		records.DocumentBytes = options.Dataset.DocumentBytes
	}
	if err := r.measureDisk(ctx); err != nil {
		return nil, err
	}
	options.printProgress("loading %d accounts and %d tokens under %s", records.AccountCount, records.CountTokens(), r.prefix)
	r.incident = loadgen.NewIncident(operator, records)
	if err := r.incident.Prepare(ctx); err != nil {
		return nil, err
	}
	if options.Restore.Bytes > 0 && !options.Restore.OverwriteUnderLoad {
		if err := r.overwriteDocuments(ctx); err != nil {
			return nil, err
		}
	}
	return r, target.waitForArchive(ctx, r.incident.LastCommitTime())
}

func (r *restoreRun) overwriteDocuments(ctx context.Context) error {
	r.options.printProgress("overwriting the documents under %s", r.prefix)
	return r.incident.OverwriteDocuments(ctx, r.options.Restore.OverwriteDocumentBytes)
}

// run does the damage, unless prepareRestore has done it, and restores the range.
func (r *restoreRun) run(ctx context.Context, origin time.Time) error {
	r.damageOffset = time.Since(origin)
	switch damage := r.options.Restore; {
	case damage.OverwriteUnderLoad:
		if err := r.overwriteDocuments(ctx); err != nil {
			return err
		}
	case damage.Bytes == 0:
		r.options.printProgress("deleting %d accounts at %d/s", damage.DeletedAccountCount, damage.DeleteRate)
		duration, err := r.incident.DeleteAccounts(ctx, damage.DeleteRate)
		if err != nil {
			return err
		}
		r.figures.DeletesPerSecond = divide(float64(damage.DeletedAccountCount), duration.Seconds())
	}
	watchContext, stopWatch := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { r.figures.RevokedCheckCount = r.incident.WatchRevokedTokens(watchContext) })
	defer watcher.Wait()
	defer stopWatch()

	r.options.printProgress("restoring %s to %s", r.prefix, r.incident.TargetTime().Format(time.RFC3339Nano))
	r.startOffset = time.Since(origin)
	job, err := r.restoreRange(ctx)
	if err != nil {
		return err
	}
	r.endOffset = time.Since(origin)
	r.figures.RestoredBytes = job.GetReport().GetRestoredBytes()
	r.figures.RestoredAccountCount = job.GetReport().GetAccountsRecreated() + job.GetReport().GetAccountsReverted()
	err = r.target.waitForArchive(ctx, job.GetCloseTime().AsTime())
	r.figures.RestoreArchivedSeconds = convertToSeconds(time.Since(origin) - r.startOffset)
	return err
}

// restoreRange takes the steps of `tessaly restore run`, and returns the finished job.
func (r *restoreRun) restoreRange(ctx context.Context) (*client.RestoreStatus, error) {
	restore := client.Restore{Range: client.KeyRange{Prefix: r.prefix}, TargetTime: r.incident.TargetTime()}
	startTime, jobID := time.Now(), client.GenerateRestoreJobID()
	plan, err := r.target.vault.PlanRestore(ctx, restore.BuildSpecification())
	if err != nil {
		return nil, fmt.Errorf("plan restore: %w", err)
	}
	r.figures.PlanSeconds = convertToSeconds(time.Since(startTime))
	job, err := r.operator.OpenRestore(ctx, jobID, restore)
	if err == nil {
		err = r.target.vault.ApproveRestore(ctx, jobID, restore.BuildSpecification(), plan)
	}
	for err == nil && job.GetCloseTime() == nil {
		if err = loadgen.SleepUntil(ctx, time.Now().Add(restorePollPeriod)); err == nil {
			job, err = r.operator.GetRestore(ctx, jobID)
		}
	}
	if err != nil {
		// An existing cluster must not keep the job's fence, also after an interrupt.
		cancelContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), client.DefaultRequestTimeout)
		defer cancel()
		_, cancelErr := r.operator.CancelRestore(cancelContext, jobID)
		return nil, fmt.Errorf("restore job=%s: %w", jobID, errors.Join(err, cancelErr))
	}
	if job.GetState() != tessalyv1.RestoreState_RESTORE_STATE_FINISHED {
		return nil, fmt.Errorf("restore job=%s: state=%s, expected finished: %s", jobID, job.GetState(), job.GetCancelReason())
	}
	return job, nil
}

// completeFigures returns the figures, which verify and measureDisk add to. An unfinished restore has no times.
func (r *restoreRun) completeFigures(series loadgen.Series) *RestoreFigures {
	r.figures.Mismatches = r.incident.Mismatches()
	if r.endOffset == 0 {
		return &r.figures
	}
	duration := r.endOffset - r.startOffset
	r.figures.RestoreSeconds = convertToSeconds(duration)
	r.figures.RestoredBytesPerSecond = divide(float64(r.figures.RestoredBytes), duration.Seconds())
	r.figures.RestoreTraffic = computeOverlappingFigures(series, r.startOffset, r.endOffset)
	if r.options.Restore.Bytes == 0 {
		r.figures.DeleteTraffic = new(computeOverlappingFigures(series, r.damageOffset, r.startOffset))
	} else if r.options.Restore.OverwriteUnderLoad {
		r.figures.OverwriteTraffic = new(computeOverlappingFigures(series, r.damageOffset, r.startOffset))
	}
	return &r.figures
}

// verify compares the restored range with the expectation.
func (r *restoreRun) verify(ctx context.Context) (err error) {
	r.options.printProgress("comparing every restored record")
	r.figures.Mismatches, err = r.incident.Verify(ctx)
	return err
}

// measureDisk sets the disk's figures for a restore of documents. It runs before the documents are written and
// after they are verified, and keeps the higher limit, because compactions and other tenants can only lower one.
func (r *restoreRun) measureDisk(ctx context.Context) error {
	directory := r.options.Restore.DiskDirectory
	if r.target.cluster != nil {
		directory = cmp.Or(directory, r.target.cluster.Directory())
	}
	if directory == "" || r.options.Restore.Bytes == 0 || r.options.Restore.OverwriteUnderLoad {
		return nil
	}
	r.options.printProgress("measuring the sequential write limit of %s", directory)
	limit, err := measureWriteLimit(ctx, directory, writesPerRestoredByte*r.options.Restore.Bytes)
	if err != nil {
		return fmt.Errorf("measure the disk: %w", err)
	}
	r.figures.DiskBytesPerSecond, r.figures.WritesPerRestoredByte = max(r.figures.DiskBytesPerSecond, limit), writesPerRestoredByte
	r.figures.DiskLimitRatio = divide(writesPerRestoredByte*r.figures.RestoredBytesPerSecond, r.figures.DiskBytesPerSecond)
	return nil
}
