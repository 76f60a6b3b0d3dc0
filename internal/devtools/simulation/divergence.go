package simulation

import (
	"context"
	"errors"
	"fmt"
)

// divergenceFault loses acknowledged writes by construction, so it follows the last recorded request.
const divergenceFault = "divergence"

// requireDivergenceReport rolls two stores back together with their high-water marks. They usually elect a second leader of a
// term in which the third store has committed entries. Once that store returns, some replica must report the difference, although no further write follows.
func (r *run) requireDivergenceReport(ctx context.Context) error {
	stores := shuffle(filter(r.servers, (*server).isStore))
	older := stores[1:]
	restart := r.takeDown(stores, (*server).Kill)
	var rollBacks []func()
	for _, store := range older {
		attach := store.Disk.DetachRuntimeDirectory()
		attach()
		rollBacks = append(rollBacks, store.Disk.TakeSnapshot(), attach)
	}
	restart()
	// The later writes make the commit index of the first ones durable.
	if err := errors.Join(r.writeToEveryShard(ctx, "lost/", 4), r.waitUntilReplicated(ctx)); err != nil {
		return err
	}
	// No gateway may remember the first history.
	restart = r.takeDown(r.servers, (*server).Kill)
	combine(rollBacks...)()
	r.startServers(r.selectOthers(stores[:1])...)
	if err := r.writeToEveryShard(ctx, "kept/", 1); err != nil {
		return err
	}
	restart()
	return pollUntilSuccess(ctx, func() error {
		if r.hasProblem("history differs") {
			return nil
		}
		return fmt.Errorf("no store reports that the history of node=%s differs", stores[0])
	})
}

func (r *run) writeToEveryShard(ctx context.Context, prefix string, writeCount int) (err error) {
	for index := 0; index < writeCount && err == nil; index++ {
		err = pollUntilSuccess(ctx, func() error {
			return r.runCommand(ctx, "token", "revoke", "--prefix", fmt.Sprint(prefix, index, "/"), "--yes")
		})
	}
	return err
}
