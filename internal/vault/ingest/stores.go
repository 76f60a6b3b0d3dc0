package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// maxStores bounds the stores that a description can make the vault dial.
	maxStores = 1024
	// maxReplicaLag is how far a replica may be behind the newest one and still be preferred for its zone. It
	// exceeds the one-second interval of an idle shard's entries.
	maxReplicaLag  = 1500 * time.Millisecond
	requestTimeout = time.Second
)

// Store is one store of the cluster.
type Store struct {
	Name string
	// RestoreConnection is apart from the feed's connection, so that a restore does not delay ingest.
	RestoreConnection *transport.Connection

	feedConnection *transport.Connection
	feed           nodepb.FeedServiceClient
	// pollConnection is apart too: behind a large batch a poll would time out, which ends the stream of that batch.
	pollConnection *transport.Connection
	// The remaining fields are guarded by Stores.mutex. description is nil while the store does not answer.
	zone, address string
	description   *nodepb.DescribeFeedResponse
	// hasAdvertisedConfigured is set once address has equaled the configured one, which is then no override.
	hasAdvertisedConfigured bool
}

// Replica is a reachable store's replica of a shard.
type Replica struct {
	*nodepb.FeedReplica
	Store *Store
	// isLagging is set if the replica is more than maxReplicaLag behind the newest one.
	isLagging bool
}

// Stores tracks the cluster's stores and their replicas. It is safe for concurrent use.
type Stores struct {
	credentials *pki.Credentials
	configured  map[string]string

	mutex  sync.Mutex
	stores map[string]*Store
	// members holds the names in the cluster's topology, by any reachable store.
	members map[string]bool
}

// NewStores starts from addresses, which maps store names to the addresses to dial.
func NewStores(credentials *pki.Credentials, addresses map[string]string) (*Stores, error) {
	stores := &Stores{credentials: credentials, configured: addresses, stores: map[string]*Store{}}
	for name := range addresses {
		if err := stores.addStore(name); err != nil {
			return nil, errors.Join(err, stores.Close())
		}
	}
	return stores, nil
}

// Close closes every connection.
func (s *Stores) Close() error {
	var errs []error
	for _, store := range s.ListStores() {
		errs = append(errs, store.close())
	}
	return errors.Join(errs...)
}

func (s *Store) close() error {
	return errors.Join(s.feedConnection.Close(), s.pollConnection.Close(), s.RestoreConnection.Close())
}

// listAddresses requires s.mutex. It always includes a configured address, so that no store's description can keep the
// vault from another store.
func (s *Stores) listAddresses(store *Store) []string {
	configured := s.configured[store.Name]
	if store.hasAdvertisedConfigured && store.address != configured {
		return []string{configured, store.address}
	}
	return []string{cmp.Or(configured, store.address)}
}

// dialStore returns a connection whose attempts take the store's addresses in turn.
func (s *Stores) dialStore(store *Store) (*transport.Connection, error) {
	attemptCount := 0
	return transport.Dial(s.credentials, store.Name, func() (string, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		addresses := s.listAddresses(store)
		attemptCount++
		return addresses[attemptCount%len(addresses)], nil
	})
}

func (s *Stores) addStore(name string) (err error) {
	store := &Store{Name: name}
	if store.feedConnection, err = s.dialStore(store); err != nil {
		return err
	}
	if store.RestoreConnection, err = s.dialStore(store); err != nil {
		return errors.Join(err, store.feedConnection.Close())
	}
	if store.pollConnection, err = s.dialStore(store); err != nil {
		return errors.Join(err, store.feedConnection.Close(), store.RestoreConnection.Close())
	}
	store.feed, s.stores[name] = nodepb.NewFeedServiceClient(store.feedConnection), store
	return nil
}

// ListStores returns the configured and discovered stores, reachable or not.
func (s *Stores) ListStores() []*Store {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.stores))
}

// acknowledgementFunc returns what to report to the described store.
type acknowledgementFunc func(*nodepb.DescribeFeedResponse) *nodepb.AcknowledgeArchiveRequest

// poll sends every store its acknowledgements, and replaces all descriptions at once so that they are
// comparable. It returns the cluster's shard count, or why that is unknown. pinnedCount is the archive's, or zero.
func (s *Stores) poll(ctx context.Context, pinnedCount uint32, computeAcknowledgements acknowledgementFunc) (shardCount uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	stores := s.ListStores()
	descriptions, errs := make([]*nodepb.DescribeFeedResponse, len(stores)), make([]error, len(stores))
	var calls sync.WaitGroup
	for index, store := range stores {
		calls.Go(func() { descriptions[index], errs[index] = s.pollStore(ctx, store, computeAcknowledgements) })
	}
	calls.Wait()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	members, reportCounts := map[string]bool{}, map[uint32]int{}
	for index, store := range stores {
		store.description = descriptions[index]
		if reported := store.description.GetShardCount(); reported != 0 {
			reportCounts[reported]++
		}
		for _, member := range store.description.GetStores() {
			members[member.GetName()] = true
			errs[index] = cmp.Or(errs[index], s.updateMember(member))
		}
	}
	if len(reportCounts) == 0 {
		return 0, fmt.Errorf("no store reports a bootstrapped cluster: %w", cmp.Or(cmp.Or(errs...), errors.New("shard_count=0")))
	}
	s.members = members
	for name, store := range s.stores {
		if !members[name] && s.configured[name] == "" {
			_ = store.close() // The store has left the cluster.
			delete(s.stores, name)
		}
	}
	return selectShardCount(reportCounts, pinnedCount)
}

// selectShardCount takes the number of stores that report each shard count. A new archive pins the count for good, so
// it needs a majority of the stores that answer, and never believes one alone.
func selectShardCount(reportCounts map[uint32]int, pinnedCount uint32) (uint32, error) {
	if reportCounts[pinnedCount] > 0 {
		return pinnedCount, nil
	}
	storeCount := 0
	for _, reportCount := range reportCounts {
		storeCount += reportCount
	}
	for shardCount, reportCount := range reportCounts {
		if pinnedCount != 0 || reportCount >= 2 && 2*reportCount > storeCount {
			return shardCount, nil
		}
	}
	return 0, fmt.Errorf("stores_by_shard_count=%v, expected a majority of at least two stores to agree", reportCounts)
}

func (s *Stores) pollStore(ctx context.Context, store *Store, computeAcknowledgements acknowledgementFunc) (*nodepb.DescribeFeedResponse, error) {
	description, err := s.describeFeed(ctx, store.pollConnection)
	if err != nil {
		return nil, fmt.Errorf("store=%s: %w", store.Name, err)
	}
	if request := computeAcknowledgements(description); len(request.GetHeads()) > 0 {
		// Acknowledgements are cumulative, so the next poll repeats a failed one.
		_, _ = nodepb.NewFeedServiceClient(store.pollConnection).AcknowledgeArchive(ctx, request)
	}
	return description, nil
}

func (s *Stores) describeFeed(ctx context.Context, connection *transport.Connection) (*nodepb.DescribeFeedResponse, error) {
	description, err := nodepb.NewFeedServiceClient(connection).DescribeFeed(ctx, &nodepb.DescribeFeedRequest{})
	if expected := s.credentials.Identity().ClusterID; err == nil && description.GetClusterId() != expected {
		return nil, fmt.Errorf("cluster_id=%q, expected %q", description.GetClusterId(), expected)
	}
	return description, err
}

func (s *Stores) updateMember(member *nodepb.FeedStore) error {
	if s.stores[member.GetName()] == nil {
		if len(s.stores) >= maxStores {
			return fmt.Errorf("store_count exceeds %d", maxStores)
		}
		if err := pki.ValidateName("store", member.GetName()); err != nil {
			return err
		}
		if err := s.addStore(member.GetName()); err != nil {
			return err
		}
	}
	store := s.stores[member.GetName()]
	store.zone, store.address = member.GetZone(), member.GetNodeAddress()
	if configured, isConfigured := s.configured[store.Name]; isConfigured && configured == store.address {
		store.hasAdvertisedConfigured = true
	}
	return nil
}

// ListReplicas returns the replicas of shard on the stores that answered the last poll, best source first: those
// that are up to date before the others, and among them the vault's own zone first. A hash of shard and name
// orders equal ones, so that the stores share the feeds. complete reports that every store of
// the cluster answered, and that none has a replica that cannot serve yet.
func (s *Stores) ListReplicas(shard uint32) (replicas []Replica, complete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var newest int64
	complete = len(s.members) > 0
	for name, store := range s.stores {
		complete = complete && (store.description != nil || !s.members[name]) && !slices.Contains(store.description.GetUnverifiedShards(), shard)
		for _, replica := range store.description.GetReplicas() {
			if replica.GetShard() == shard {
				replicas, newest = append(replicas, Replica{FeedReplica: replica, Store: store}), max(newest, replica.GetApplied().GetCommitTime())
			}
		}
	}
	for index, replica := range replicas {
		replicas[index].isLagging = newest-replica.GetApplied().GetCommitTime() > int64(maxReplicaLag)
	}
	hashName := func(replica Replica) uint64 {
		return xxhash.Sum64String(replica.Store.Name + "/" + strconv.Itoa(int(shard)))
	}
	rank := func(replica Replica) int {
		switch {
		case replica.isLagging:
			return 2
		case replica.Store.zone != s.credentials.Identity().Copy:
			return 1
		default:
			return 0
		}
	}
	slices.SortFunc(replicas, func(left, right Replica) int {
		return cmp.Or(rank(left)-rank(right), cmp.Compare(hashName(left), hashName(right)))
	})
	return replicas, complete
}

func (s *Stores) shareZone(first, second *Store) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return first.zone == second.zone
}
