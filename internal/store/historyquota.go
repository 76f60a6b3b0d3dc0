package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// sustainedFillTime is the time in which the sustainable rate fills an empty vault. It is half of the shortest
	// retention, so a vault of half the required size still refuses no steady load.
	sustainedFillTime = 7 * 24 * time.Hour
	// minSustainableRate, in bytes per second, also applies until a vault node has reported its space.
	minSustainableRate = 256
	// No principal is refused whose excess is below minRefusedExcessBytes, or below toleratedBurst of the sustainable rate.
	minRefusedExcessBytes = 4 << 20
	toleratedBurst        = 30 * time.Second
	// A principal is refused once its overdraft is an overdraftDivisor-th of the remaining space.
	overdraftDivisor = 8
	// Once the refused principals have taken scarceSpaceFactor times the remaining space, any other may exceed the sustainable
	// rate by a scarceOverdraftDivisor-th of it. At exhaustedSpaceFactor times, no large operation is admitted.
	scarceSpaceFactor      = 2
	scarceOverdraftDivisor = 16
	exhaustedSpaceFactor   = 6
	// The last scarceBacklogDivisor-th of the backlog is kept for small operations, and for principals that have written little.
	scarceBacklogDivisor = 16
)

// historyQuota keeps one principal from using up the vault's space or the backlog budget, after which the history of
// all principals would have a gap. A principal's excess is what it has written beyond the sustainable rate, and may be
// as large as what remains for the others. See journal/bug-one-writer-filled-the-vault.md.
//
// Every replica counts the committed entries, so an election resets nothing. The zero value is ready to use, and it
// is safe for concurrent use.
type historyQuota struct {
	mutex      sync.Mutex
	principals map[string]*historyUsage
	// groupsByToken has the key in principals to which an admin token's entries are charged, for as long as that key exists.
	groupsByToken map[string]string
	state         historyState
	// hasSpace is set once state.space holds a report, which may be an old one.
	hasSpace   bool
	updateTime time.Duration
	// refusedBytes is the sum of the excess of the principals for which isRefused holds, as of updateTime.
	refusedBytes int64
	// savedCount is the number of principals in the file. It belongs to the maintenance goroutine.
	savedCount int
}

// historyState is a store's knowledge of the vault.
type historyState struct {
	space archiveSpace
	// isReported means that space is recent.
	isReported   bool
	replicaCount int
	// pendingBytes is the size of the store's entries that have yet to take a part of space.
	pendingBytes int64
	// unarchivedBytes is the size of the store's entries that no copy has. The store keeps at most backlogLimitBytes.
	unarchivedBytes, backlogLimitBytes int64
}

type historyUsage struct {
	excessBytes int64
	// overdraftBytes is the part of the excess that was written since that reached the remaining space. Another
	// principal's writes lower that space, and must not suffice to refuse this one.
	overdraftBytes int64
	// isFillingVault is set while the principal is refused for the vault's space. Its excess does not decay meanwhile.
	isFillingVault bool
}

// computeTokenGroup returns logentry.Entry.TokenGroup. It is zero for a certificate.
func computeTokenGroup(principal *nodepb.Principal) uint64 {
	if principal.GetAccount() == "" {
		return 0
	}
	scopes := slices.DeleteFunc(slices.Clone(principal.GetScopes()), func(scope string) bool { return !validity.IsReservedScope(scope) })
	digest := sha256.Sum256([]byte(principal.GetAccount() + "\x00" + strings.Join(scopes, "\x00")))
	return binary.BigEndian.Uint64(digest[:])
}

// formatChargedPrincipal returns one name for all tokens of a group, so that a renewed token gets no new allowance.
func formatChargedPrincipal(principal string, tokenGroup uint64) string {
	if tokenGroup == 0 {
		return principal
	}
	return "token:" + strconv.FormatUint(tokenGroup, 16)
}

// selectChargedPrincipal is formatChargedPrincipal, except that a token keeps its group if it removes a scope from its own account.
func (q *historyQuota) selectChargedPrincipal(principal string, tokenGroup uint64) string {
	if tokenGroup == 0 {
		return principal
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	group, hasGroup := q.groupsByToken[principal]
	if !hasGroup || q.principals[group] == nil {
		if q.groupsByToken == nil {
			q.groupsByToken = make(map[string]string)
		}
		// The name may alias an entry.
		group = formatChargedPrincipal(principal, tokenGroup)
		q.groupsByToken[strings.Clone(principal)] = group
	}
	return group
}

// recordEntries charges committed entries to their principals, and returns their size.
func (q *historyQuota) recordEntries(entries []*logentry.Entry) (totalBytes int64) {
	for _, entry := range entries {
		byteCount := int64(entry.SizeVT())
		q.addBytes(q.selectChargedPrincipal(entry.GetPrincipal(), entry.GetTokenGroup()), byteCount)
		totalBytes += byteCount
	}
	return totalBytes
}

func (q *historyQuota) addBytes(principal string, byteCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	usage := q.principals[principal]
	if usage == nil {
		if q.principals == nil {
			q.principals = make(map[string]*historyUsage)
		}
		usage = new(historyUsage)
		// The name aliases its entry.
		q.principals[strings.Clone(principal)] = usage
	}
	usage.excessBytes += byteCount
	usage.overdraftBytes += byteCount
	q.state.pendingBytes += byteCount
	q.state.unarchivedBytes += byteCount
	q.classifyUsage(usage)
}

func (s historyState) computeRemainingBytes() int64 {
	return max(s.space.usableBytes-s.pendingBytes, 0)
}

func (s historyState) computeSustainableBytes(duration time.Duration) int64 {
	bytesPerSecond := max(float64(s.space.totalBytesPerShard)*float64(s.replicaCount)/sustainedFillTime.Seconds(), minSustainableRate)
	return int64(bytesPerSecond * duration.Seconds())
}

// isRefused is false for an operator, a restore and the shard itself, whose ordinary writes continue.
func (u *historyUsage) isRefused(principal string) bool {
	kind, _, _ := strings.Cut(principal, ":")
	return u.isFillingVault && (kind == "token" || kind == "client" || kind == "federation")
}

// isRefusedExcessAbove reports whether the refused principals have taken factor times the remaining space. It requires q.mutex.
func (q *historyQuota) isRefusedExcessAbove(factor int64) bool {
	return q.state.space.usableBytes > 0 && q.refusedBytes/factor > q.state.computeRemainingBytes()
}

// isTooScarceForLargeOperations also holds for an excess below minRefusedExcessBytes. It requires q.mutex.
func (q *historyQuota) isTooScarceForLargeOperations(usage *historyUsage) bool {
	return q.isRefusedExcessAbove(exhaustedSpaceFactor) || q.isRefusedExcessAbove(scarceSpaceFactor) &&
		usage.excessBytes > max(q.state.computeRemainingBytes()/scarceOverdraftDivisor, q.state.computeSustainableBytes(toleratedBurst))
}

// classifyUsage requires q.mutex.
func (q *historyQuota) classifyUsage(usage *historyUsage) {
	remainingBytes, usableBytes := q.state.computeRemainingBytes(), q.state.space.usableBytes
	limitBytes, maxOverdraftBytes := max(remainingBytes, minRefusedExcessBytes), remainingBytes/overdraftDivisor
	if q.isRefusedExcessAbove(scarceSpaceFactor) {
		limitBytes, maxOverdraftBytes = minRefusedExcessBytes, remainingBytes/scarceOverdraftDivisor
	}
	if !q.hasSpace || usage.excessBytes < max(limitBytes, q.state.computeSustainableBytes(toleratedBurst)) {
		usage.overdraftBytes, usage.isFillingVault = 0, false
		return
	}
	// A principal that fills the vault reaches its limit while about as much is usable. If far less is, the space went
	// elsewhere, and a full vault must not stop the ordinary writers.
	isCause := q.state.isReported && usableBytes >= usage.excessBytes/4 && usage.overdraftBytes > maxOverdraftBytes
	usage.isFillingVault = isCause || usage.isFillingVault && usableBytes > 0
}

// updateState also lets each excess decay, as of the monotonic time now.
func (q *historyQuota) updateState(now time.Duration, state historyState) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !state.isReported {
		state.space = q.state.space
	}
	decayBytes := state.computeSustainableBytes(now - cmp.Or(q.updateTime, now))
	q.state, q.hasSpace, q.updateTime = state, q.hasSpace || state.isReported, now
	var refusedBytes int64
	for principal, usage := range q.principals {
		if !q.hasSpace {
			// The sustainable rate is unknown, so only the backlog counts.
			usage.excessBytes = min(usage.excessBytes, state.backlogLimitBytes)
		}
		if q.classifyUsage(usage); usage.isRefused(principal) {
			refusedBytes += usage.excessBytes
		}
		if usage.isFillingVault {
			continue
		}
		usage.overdraftBytes = max(usage.overdraftBytes-decayBytes, 0)
		if usage.excessBytes -= decayBytes; usage.excessBytes <= 0 {
			delete(q.principals, principal)
		}
	}
	q.refusedBytes = refusedBytes
	maps.DeleteFunc(q.groupsByToken, func(_, group string) bool { return q.principals[group] == nil })
}

// getShortage returns which of the principal's operations must be refused for the vault's space.
func (q *historyQuota) getShortage(principal string) registry.HistoryShortage {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	usage := cmp.Or(q.principals[principal], new(historyUsage))
	switch {
	case usage.isFillingVault:
		return registry.HistoryShortage{IsFillingVault: true, ExcessBytes: usage.excessBytes, RemainingBytes: q.state.computeRemainingBytes()}
	case usage.overdraftBytes >= max(q.state.computeRemainingBytes()/overdraftDivisor, minRefusedExcessBytes), q.isTooScarceForLargeOperations(usage):
		// The first holds if the vault is absent or full, and by its last report the backlog is about to exceed its space.
		return registry.HistoryShortage{IsFillingBacklog: true, ExcessBytes: usage.excessBytes, RemainingBytes: q.state.computeRemainingBytes()}
	}
	return registry.HistoryShortage{}
}

// getBacklogShortage is getShortage for a shard whose voters can keep roomBytes more for the vault.
func (q *historyQuota) getBacklogShortage(principal string, roomBytes int64) registry.HistoryShortage {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	usage := q.principals[principal]
	if usage == nil || roomBytes > max(q.state.backlogLimitBytes/scarceBacklogDivisor, minRefusedExcessBytes) ||
		min(usage.excessBytes, q.state.unarchivedBytes) < max(roomBytes, minRefusedExcessBytes) {
		return registry.HistoryShortage{}
	}
	return registry.HistoryShortage{IsFillingBacklog: true, ExcessBytes: usage.excessBytes, RemainingBytes: roomBytes}
}

// getHistoryShortage returns which of a principal's operations the shard must refuse.
func (r *replica) getHistoryShortage(principal string, tokenGroup uint64) registry.HistoryShortage {
	history := &r.store.history
	charged := history.selectChargedPrincipal(principal, tokenGroup)
	return cmp.Or(history.getShortage(charged), history.getBacklogShortage(charged, r.countBacklogRoom()))
}

// recordHistoryGrowth counts entries that have committed.
func (r *replica) recordHistoryGrowth(entries []*logentry.Entry) {
	var byteCount int64
	if r.store.options.ArchiveCopyCount > 0 && len(entries) > 0 {
		byteCount = r.store.history.recordEntries(entries)
		r.retention.sizes.recordRun(sequenceRun{entries[0].GetSequence(), entries[len(entries)-1].GetSequence() + 1}, byteCount)
	} else {
		for _, entry := range entries {
			byteCount += int64(entry.SizeVT())
		}
	}
	r.store.credit.committedBytes.Add(byteCount)
}

func (s *Store) updateHistoryQuota(now time.Duration, replicas []*replica) {
	// The log keeps its newest part whatever the budget is.
	state := historyState{replicaCount: len(replicas), backlogLimitBytes: max(s.backlogBudgetBytes.Load(), s.getLogLimit())}
	for _, replica := range replicas {
		state.unarchivedBytes += replica.countBytesAfter(s.archive.findArchivedSequence(replica.shard, 1))
	}
	state.space, state.pendingBytes, state.isReported = s.vaultNodes.findSpace(func(shard uint32, head uint64) int64 {
		replica := s.getReplica(shard)
		if replica == nil {
			return 0
		} else if head == 0 {
			// A new copy gets no more entries than the stores have.
			return min(replica.countBytesAfter(0), replica.retention.backlogBytes.Load())
		}
		return replica.countBytesAfter(head)
	})
	s.history.updateState(now, state)
}
