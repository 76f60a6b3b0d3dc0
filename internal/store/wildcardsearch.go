package store

import (
	"context"
	"slices"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/store/statedb"
)

// submitLostRevocations is Submit for a task that needs a registry.WildcardSearch. The shard's writes continue during its scan.
func (s *Store) submitLostRevocations(ctx context.Context, request lostRevocationsRequest, task Task) error {
	shard, evaluate := request.GetShard(), task.Evaluate
	running, err := s.findLeader(shard)
	if err != nil {
		return err
	}
	var search *registry.WildcardSearch
	if len(request.GetRevocations()) > 0 {
		err = s.readView(shard, func(view *statedb.View) (err error) {
			search, err = registry.NewWildcardSearch(view, request.GetRevocations())
			return err
		})
	}
	if err == nil && search != nil {
		defer running.feedEntriesTo(search)()
		err = s.readView(shard, func(view *statedb.View) error {
			matches, err := search.ScanMarkers(view)
			running.mutex.Lock()
			defer running.mutex.Unlock()
			search.AddMatches(matches)
			return err
		})
	}
	task.Evaluate = func(reader registry.Reader, environment registry.Environment) (registry.Outcome, error) {
		// The search lacks the entries of any other term.
		if running.replica.leader.Load() != running {
			return registry.Outcome{}, buildNotLeaderError(shard)
		}
		environment.WildcardSearch = search
		return evaluate(reader, environment)
	}
	for outcome := (registry.Outcome{NeedsRepeat: true}); err == nil && outcome.NeedsRepeat; {
		outcome, err = s.Submit(ctx, shard, task)
	}
	return err
}

// feedEntriesTo gives search every entry that a view which is opened after the call may lack, until stop is called.
func (l *leader) feedEntriesTo(search *registry.WildcardSearch) (stop func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.overlay.VisitEntries(search.AddEntry)
	l.wildcardSearches = append(l.wildcardSearches, search)
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.wildcardSearches = slices.DeleteFunc(l.wildcardSearches, func(other *registry.WildcardSearch) bool { return other == search })
	}
}
