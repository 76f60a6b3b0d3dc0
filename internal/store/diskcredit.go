package store

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// diskSampleInterval is the period at which a store measures its disk, also while idle, because its peers take its
	// report to be no older. diskSampleCount samples are kept.
	diskSampleInterval = 250 * time.Millisecond
	diskSampleCount    = 32
	// An entry takes minAmplification times its size, in the log and in the state. A store assumes up to maxAmplification if
	// its disk has lost that much for each byte of at least minObservedBytes, as it does if it shares the disk.
	minAmplification, maxAmplification = 2, 12
	minObservedBytes                   = 32 << 20
	// exhaustedLimit is the limit of a disk that was already at its floor when it was measured.
	exhaustedLimit = math.MinInt64
)

// diskCredit reserves the voters' disk space for a write before it is proposed. Their reports are a moment old, in which a flood
// could pass store.minimum_free_space and reach the end of the disk. So a leader charges everything that has committed since a
// report, or is on its way, to the space in that report. See journal/bug-flood-filled-a-disk-between-samples.md.
type diskCredit struct {
	// committedBytes is the size of the entries that all replicas have committed since the store was opened.
	committedBytes atomic.Int64
	// report is the result of ReportDisk.
	report atomic.Pointer[nodepb.DiskReport]
	// ownLimits are those of the store's own disk. They apply to a replica that is newer than the last sample.
	ownLimits atomic.Pointer[creditLimits]
	// samples is in time order. It belongs to runDiskSampling.
	samples []diskSample
}

type diskSample struct {
	time                           time.Duration
	committedBytes, availableBytes int64
}

// creditLimits is what a shard's leader may admit. It is immutable.
type creditLimits struct {
	// committedBytes is indexed by DiskUse. It has the value of diskCredit.committedBytes at which a quorum's disks would
	// reach the floor of that use.
	committedBytes [DiskUseNoReserve + 1]int64
	// leaderCount stores may admit writes for the same disks.
	leaderCount int64
}

// floorDivisors divide store.minimum_free_space into the space that a DiskUse never takes. DiskUseWholeReserve has no floor.
var floorDivisors = map[DiskUse]int64{DiskUseWholeReserve: 0, DiskUseMostOfReserve: 8, DiskUseHalfReserve: 4, DiskUseNoReserve: 2}

// ReportDisk returns ProbeResponse.Disk, which must not be modified. It performs no I/O.
func (s *Store) ReportDisk() *nodepb.DiskReport { return s.credit.report.Load() }

// runDiskSampling updates the store's report and its replicas' limits until the store stops.
func (s *Store) runDiskSampling() {
	for interval := time.Duration(0); s.waitForInterval(interval); {
		sample := diskSample{time: s.options.Clock.Monotonic(), committedBytes: s.credit.committedBytes.Load()}
		interval = diskSampleInterval
		acceptedBytes, queuedBytes := s.host.CountLogWriteBytes()
		_, _ = s.measureDisk() // Maintenance reports the error.
		if s.GetFreeBytes() == math.MaxInt64 {
			interval = maintenanceInterval
			continue
		}
		s.updateLogLimit(acceptedBytes - queuedBytes)
		// The backlog gives way to writes.
		sample.availableBytes = s.GetUnreservedBytes() + s.savedLog.countBytes()
		s.credit.samples = append(s.credit.samples[max(len(s.credit.samples)+1-diskSampleCount, 0):], sample)
		s.credit.report.Store(&nodepb.DiskReport{AvailableBytes: sample.availableBytes, ReserveBytes: s.options.ReserveBytes, IsLogWaiting: s.isLogWaiting()})
		s.updateCreditLimits(sample)
	}
}

func (c *diskCredit) estimateAmplification() float64 {
	oldest, newest := c.samples[0], c.samples[len(c.samples)-1]
	committedBytes := newest.committedBytes - oldest.committedBytes
	if committedBytes < minObservedBytes {
		return minAmplification
	}
	return min(max(float64(oldest.availableBytes-newest.availableBytes)/float64(committedBytes), minAmplification), maxAmplification)
}

// findCommittedBytes returns a value that committedBytes had at or before instant, or the oldest known one.
func (c *diskCredit) findCommittedBytes(instant time.Duration) int64 {
	index, _ := slices.BinarySearchFunc(c.samples, instant+1, func(sample diskSample, instant time.Duration) int { return cmp.Compare(sample.time, instant) })
	return c.samples[max(index-1, 0)].committedBytes
}

func (s *Store) updateCreditLimits(own diskSample) {
	amplification := s.credit.estimateAmplification()
	computeLimit := func(report *nodepb.DiskReport, committedBytes int64, use DiskUse) int64 {
		if report.GetIsLogWaiting() {
			return exhaustedLimit
		} else if use == DiskUseWholeReserve {
			return unlimitedBytes
		}
		spareBytes := report.GetAvailableBytes() - max(report.GetReserveBytes()/floorDivisors[use], computeFullDiskBytes(report.GetReserveBytes()))
		if spareBytes <= 0 {
			return exhaustedLimit
		}
		return committedBytes + int64(float64(spareBytes)/amplification)
	}
	topology, limitsByStore, storeCount := s.options.Topology.Get(), map[uint64]map[DiskUse]int64{}, int64(0)
	for _, node := range topology.GetNodes() {
		storeID := node.GetStoreId()
		if storeID == 0 {
			continue
		}
		storeCount++
		report, committedBytes := s.ReportDisk(), own.committedBytes
		if storeID != s.id {
			response, probeTime := s.options.GetPeerReport(storeID)
			if response == nil {
				continue
			}
			report, committedBytes = response.GetDisk(), s.credit.findCommittedBytes(probeTime-diskSampleInterval)
		}
		limitsByStore[storeID] = map[DiskUse]int64{}
		for use := range floorDivisors {
			if limitsByStore[storeID][use] = unlimitedBytes; report != nil {
				limitsByStore[storeID][use] = computeLimit(report, committedBytes, use)
			}
		}
	}
	ownLimits := &creditLimits{leaderCount: max(storeCount, 1)}
	for use := range floorDivisors {
		ownLimits.committedBytes[use] = computeLimit(s.ReportDisk(), own.committedBytes, use)
	}
	s.credit.ownLimits.Store(ownLimits)
	replicas, placements := s.listReplicas(), topology.GetShards()
	for _, replica := range replicas {
		if int(replica.shard) >= len(placements) {
			continue
		}
		limits := &creditLimits{leaderCount: min(storeCount, int64(len(replicas)))}
		for use := range floorDivisors {
			limit, hasMajority := selectQuorumLimit(placements[replica.shard].GetStoreIds(), limitsByStore, use)
			if !hasMajority {
				limit = ownLimits.committedBytes[use]
			}
			limits.committedBytes[use] = limit
		}
		replica.retention.creditLimits.Store(limits)
	}
}

// selectQuorumLimit returns the highest limit that a majority of the voters has, if a majority has answered.
func selectQuorumLimit(voters []uint64, limitsByStore map[uint64]map[DiskUse]int64, use DiskUse) (limit int64, hasMajority bool) {
	var limits []int64
	for _, storeID := range voters {
		if limit, hasAnswered := limitsByStore[storeID][use]; hasAnswered {
			limits = append(limits, limit)
		}
	}
	slices.Sort(limits)
	if index := len(limits) - (len(voters)/2 + 1); index >= 0 {
		return limits[index], true
	}
	return 0, false
}

// checkDiskCredit refuses a submission of ownBytes, which s.admittedBytes includes, if the earlier ones may take the remaining space.
func (s *Store) checkDiskCredit(shard uint32, use DiskUse, ownBytes int64) error {
	found := s.getReplica(shard)
	if found == nil {
		return nil
	}
	limits := cmp.Or(found.retention.creditLimits.Load(), s.credit.ownLimits.Load())
	if limits == nil || s.credit.committedBytes.Load()+limits.leaderCount*(s.admittedBytes.Load()-ownBytes) < limits.committedBytes[use] {
		return nil
	}
	if limits.committedBytes[use] == exhaustedLimit {
		return newSpaceShortageError(shard)
	}
	return status.Errorf(codes.ResourceExhausted, "shard=%d has writes in progress that may take its stores below store.minimum_free_space", shard)
}
