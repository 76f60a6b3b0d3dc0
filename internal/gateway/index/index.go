// Package index holds one shard's validity rows in memory, in tables that contain no pointers apart from the distinct
// scopes and audiences. A look-up allocates nothing and reads one token entry, one account entry and their lists.
package index

import (
	"slices"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

const (
	// totalPartitionCount is the number of token partitions over all shards. At 30 million tokens, one
	// resize moves about 7,000 entries.
	totalPartitionCount = 4096
	// shardKey stands for the rows that every check reads: the recovery and the prefix revocations.
	shardKey freshness.Key = 1
	// watermarkKey stands for an advance of the watermark by at most watermarkStep seconds. Only the checks of
	// tokens that expire within that step depend on it. The watermark is far in the past, so they are rare.
	watermarkKey freshness.Key = 2
	// watermarkStep is in seconds.
	watermarkStep = 600
)

// Index is the validity state of one shard. It implements freshness.Table. Lookup and ComputeStatistics
// may run concurrently with each other, but not with the other methods.
type Index struct {
	tokens     tokenTable
	aliases    aliasTable
	accounts   accountTable
	profiles   profileTable
	rules      ruleTable
	listSearch listSearch

	watermark          token.Expiry
	epoch              uint64
	quarantinedThrough uint64
	prefixRevocations  map[string]uint64
	// prefixLengths is the sorted set of the lengths of the revoked prefixes.
	prefixLengths []uint32

	tokenCount   int
	accountCount int
}

// New returns an empty index for one of shardCount shards. The caller must finally call Free.
func New(shardCount uint32) *Index {
	return &Index{
		tokens: tokenTable{
			keyEncoder: newKeyEncoder(),
			partitions: make([]tokenPartition, max(totalPartitionCount/shardCount, 1)),
		},
		accounts: accountTable{
			hasher:    newHasher(),
			entries:   slab[accountEntry]{isOffHeap: true},
			nameTails: newCellStore(),
			overflow:  make(map[string]map[uint64]accountReference),
		},
		profiles:          newProfileTable(),
		prefixRevocations: make(map[string]uint64),
	}
}

// Free makes the index's memory available to other indexes. The index must not be used afterwards.
func (x *Index) Free() {
	x.tokens.free()
	x.aliases.free()
	x.accounts.free()
	x.profiles.free()
	x.rules = ruleTable{}
}

// GetEpoch returns the epoch of the shard's latest recovery, or zero.
func (x *Index) GetEpoch() uint64 { return x.epoch }

// Record is the result of a look-up. The fields after Facts are set if Facts.Exists is true. The slices belong to
// the look-up's Storage.
type Record struct {
	Facts       validity.TokenFacts
	AccountName []byte
	AccountUID  uint64
	// The remaining fields, and the facts of the kind and the ancestors, may be empty if a revocation covers the token.
	AccountScopes []string
	TokenScopes   []string
	Audiences     []string
	Limits        registry.RateLimits
	Lineage       Lineage
}

// Lookup fills record with everything that decides the token's validity, and returns the keys it read.
func (x *Index) Lookup(id *token.ID, record *Record, storage *Storage) freshness.Dependencies {
	key, hash := x.tokens.encodeID(id)
	dependencies := freshness.Dependencies{shardKey, freshness.Key(hash)}
	if x.isWithinWatermarkStep(id.Expiry()) {
		dependencies[3] = watermarkKey
	}
	*record = Record{Facts: validity.TokenFacts{Expiry: id.Expiry(), Watermark: x.watermark, QuarantinedThrough: x.quarantinedThrough}}
	entry := x.tokens.find(&key, hash)
	facts := &record.Facts
	if entry != nil {
		facts.Exists, facts.Revoked = entry.flags&flagExists != 0, entry.flags&flagRevoked != 0
	}
	if facts.MayLackRows = x.mayLackRows(id, entry); !facts.Exists {
		return dependencies
	}
	account := x.accounts.getEntry(entry.account)
	var tokenProfile, accountProfile cellReader
	x.profiles.open(&tokenProfile, entry.profile)
	x.profiles.open(&accountProfile, account.profile)
	record.AccountName, record.AccountUID = x.accounts.readName(account, storage), account.uid
	x.collectOwnerFacts(entry, record.AccountName, facts)
	record.AccountScopes, _ = x.profiles.readLists(&accountProfile, storage)
	if entry.profile != 0 {
		record.TokenScopes, record.Audiences = x.profiles.readLists(&tokenProfile, storage)
		record.Limits = readLimits(&tokenProfile)
		if header := tokenProfile.readUvarint(); header != 0 {
			record.Lineage.readVarints(header, &tokenProfile)
			x.collectLineageFacts(&record.Lineage, facts, dependencies[4:])
		}
	}
	dependencies[2] = freshness.Key(account.nameHash)
	return dependencies
}

// collectOwnerFacts sets the facts that relate an existing token to its account, which has that name.
func (x *Index) collectOwnerFacts(entry *tokenEntry, name []byte, facts *validity.TokenFacts) {
	account := x.accounts.getEntry(entry.account)
	facts.CreatedSequence, facts.Account = entry.createdSequence(), account.getFacts()
	var tokensRevokedThrough uint64
	facts.Account.RevokedThrough, tokensRevokedThrough = x.accounts.getNameRevocations(account, name)
	facts.SetRevokedThrough(tokensRevokedThrough, len(name), x.prefixLengths, func(length uint32) uint64 {
		return x.prefixRevocations[string(name[:length])]
	})
}

// isWithinWatermarkStep stays true once it is, because the watermark only increases.
func (x *Index) isWithinWatermarkStep(expiry token.Expiry) bool {
	return int64(expiry) <= int64(x.watermark)+watermarkStep
}

// KeyOf returns the key that Lookup reports for every token that the change can affect.
func (x *Index) KeyOf(change *Change) freshness.Key {
	switch change.key.Kind {
	case logentry.KindToken, logentry.KindTokenRevocation, logentry.KindAlias:
		_, hash := x.tokens.encodeID(&change.key.TokenID)
		return freshness.Key(hash)
	case logentry.KindAccount, logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation:
		return freshness.Key(x.accounts.hashName(change.key.Name))
	case logentry.KindWatermark:
		if x.isWithinWatermarkStep(change.watermark) {
			return watermarkKey
		}
		return shardKey
	default:
		return shardKey
	}
}

// Apply applies a change. It keeps no reference to it.
func (x *Index) Apply(change *Change) {
	switch change.key.Kind {
	case logentry.KindToken:
		x.applyToken(change)
	case logentry.KindTokenRevocation:
		if change.isDelete {
			x.tokens.clearFlag(change.key.TokenID, flagRevoked)
		} else if change.key.TokenID.IsWildcardID() {
			x.applyWildcard(change)
		} else {
			x.applyTombstone(change.key.TokenID)
			entry, _ := x.tokens.setFlag(change.key.TokenID, flagRevoked, change.getExpiry())
			x.unrefProfile(&entry.profile)
		}
	case logentry.KindAlias:
		x.applyAlias(change.aliasID)
	case logentry.KindAccount:
		x.applyAccount(change)
	case logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation:
		x.applyNameRevocation(change)
	case logentry.KindPrefixRevocation:
		x.prefixRevocations[string(change.key.Name)], x.listSearch.isDue = change.sequence, true
		if index, found := slices.BinarySearch(x.prefixLengths, uint32(len(change.key.Name))); !found {
			x.prefixLengths = slices.Insert(x.prefixLengths, index, uint32(len(change.key.Name)))
		}
	case logentry.KindRecovery:
		x.epoch, x.quarantinedThrough = change.epoch, change.sequence
	default:
		x.watermark = change.watermark
	}
}

func (x *Index) applyToken(change *Change) {
	var previous tokenEntry
	var existed bool
	if change.isDelete {
		previous, existed = x.tokens.clearFlag(change.key.TokenID, flagExists)
		x.rules.remove(change.key.TokenID)
	} else {
		var entry *tokenEntry
		entry, existed = x.tokens.setFlag(change.key.TokenID, flagExists, change.getExpiry())
		previous = *entry
		x.fillToken(entry, change)
	}
	if existed {
		x.unrefToken(&previous)
	}
}

// fillToken stores a token row in an entry that has its key and flags.
func (x *Index) fillToken(entry *tokenEntry, change *Change) {
	var account *accountEntry
	entry.account, account = x.accounts.findOrAdd(change.key.Name, change.key.UID)
	entry.setCreatedSequence(change.sequence)
	// A snapshot has whole entries, so no import is about to delete one of its tokens' revocations.
	isRevokedInSnapshot := !change.isFromLog && entry.flags&flagRevoked != 0
	if entry.profile = 0; !isRevokedInSnapshot && !x.isRevoked(entry, change.lineage.kind, change.key.Name) {
		entry.profile = x.profiles.acquire(change.scopes, change.audiences, change.limits, change.lineage)
	}
	if change.rule != nil {
		x.rules.add(change.key.TokenID, change.ruleRow, change.rule)
	}
	account.tokenCount++
	x.tokenCount++
}

// unrefToken drops the references of a token row that was deleted or replaced.
func (x *Index) unrefToken(previous *tokenEntry) {
	x.profiles.unref(previous.profile)
	x.accounts.getEntry(previous.account).tokenCount--
	x.accounts.removeIfUnused(previous.account)
	x.tokenCount--
}

// applyAccount replaces the name's account row, which may have had another UID.
func (x *Index) applyAccount(change *Change) {
	for reference, entry := range x.accounts.iterateName(change.key.Name) {
		if entry.exists {
			x.profiles.unref(entry.profile)
			entry.exists, entry.disabled, entry.createdSequence, entry.profile = false, false, 0, 0
			x.accounts.removeIfUnused(reference)
			x.accountCount--
			break
		}
	}
	if !change.isDelete {
		_, entry := x.accounts.findOrAdd(change.key.Name, change.uid)
		entry.exists, entry.disabled, entry.createdSequence = true, change.disabled, change.sequence
		if !entry.getFacts().IsRevoked() {
			entry.profile = x.profiles.acquire(change.scopes, nil, registry.RateLimits{}, Lineage{})
		}
		x.accountCount++
	}
}

func (x *Index) applyNameRevocation(change *Change) {
	x.accounts.findOrAdd(change.key.Name, nameOnlyUID)
	for _, entry := range x.accounts.iterateName(change.key.Name) {
		if change.key.Kind == logentry.KindAccountRevocation {
			entry.accountRevokedThrough = change.sequence
		} else {
			entry.tokensRevokedThrough = change.sequence
		}
		if entry.getFacts().IsRevoked() {
			x.unrefProfile(&entry.profile)
		}
		x.listSearch.isDue = x.listSearch.isDue || entry.tokenCount > 0
	}
	x.listSearch.isDue = x.listSearch.isDue || len(x.accounts.overflow[string(change.key.Name)]) > 0
}

// Statistics describes the size of an index.
type Statistics struct {
	TokenCount   int
	AccountCount int
	Bytes        int
}

// GetChargedBytes returns the memory that counts toward gateway.index_memory_limit. What is on the Go heap counts
// twice, for the garbage collector's headroom. registry.EstimateIndexBytes bounds its growth.
func (x *Index) GetChargedBytes() int { return x.computeFootprint().chargedBytes }

func (x *Index) computeFootprint() footprint {
	tokenBytes := x.tokens.computeSize() + x.aliases.computeSize()
	return footprint{tokenBytes, tokenBytes}.add(x.accounts.computeFootprint()).add(x.profiles.computeFootprint()).add(x.rules.computeFootprint())
}

// ComputeStatistics returns the current size.
func (x *Index) ComputeStatistics() Statistics {
	return Statistics{
		TokenCount:   x.tokenCount,
		AccountCount: x.accountCount,
		Bytes:        x.computeFootprint().byteCount,
	}
}
