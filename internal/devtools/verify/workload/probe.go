package workload

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// probeTimeout limits one call of a probe.
	probeTimeout = 10 * time.Second
	// probeCheckCount names reach each of 12 shards with a probability of 98%.
	probeCheckCount = 48
	// finalReaderCount accounts are read at once after the load has ended.
	finalReaderCount = 32
)

// WaitUntilServing waits until each gateway, except the excluded ones, commits a write on every shard and
// answers checks of many names, and until each caller that fails over answers such checks.
func (w *Workload) WaitUntilServing(ctx context.Context, excluded []string) error {
	var probes errgroup.Group
	for _, probed := range slices.Concat(w.gateways, w.callers) {
		if !slices.Contains(excluded, probed.name) {
			sender := w.newWorker(probed)
			probes.Go(func() error {
				if err := sender.probeService(ctx); err != nil {
					return fmt.Errorf("endpoint=%s: %w", probed.name, err)
				}
				return nil
			})
		}
	}
	return probes.Wait()
}

// probeService uses a prefix that has no accounts. Its revocation is the one write that reaches every shard.
func (w *worker) probeService(ctx context.Context) (err error) {
	prefix, protocol := w.options.Prefix+"probe/", protocolGRPC
	if w.primary.checkProtocols != nil {
		protocol = w.primary.checkProtocols[0]
	} else {
		err = w.retry(ctx, probeTimeout, func(ctx context.Context) error {
			_, err := w.primary.registry.RevokePrefix(ctx, &tessalyv1.RevokePrefixRequest{Prefix: prefix})
			return err
		})
	}
	for index := 0; err == nil && index < probeCheckCount; index++ {
		secret, _ := client.GenerateToken(fmt.Sprint(prefix, index), time.Now().Add(tokenLifetime))
		err = w.retry(ctx, probeTimeout, func(ctx context.Context) error {
			_, err := w.primary.check(ctx, protocol, secret, history.Request{HasSendTime: true})
			return err
		})
	}
	return err
}

// ReadAllRecords reads every account and token that a request has named, and checks every token on every gateway and caller.
func (w *Workload) ReadAllRecords(ctx context.Context) error {
	w.accounts.mutex.Lock()
	names := slices.Sorted(maps.Keys(w.accounts.tokens))
	w.accounts.mutex.Unlock()
	groups := slices.Collect(slices.Chunk(w.gateways, 1))
	var readers errgroup.Group
	readers.SetLimit(finalReaderCount)
	for _, account := range names {
		reader := w.newWorker(nil)
		readers.Go(func() error {
			return cmp.Or(reader.readAccount(ctx, account, groups), reader.checkAccountWithCallers(ctx, account))
		})
	}
	return readers.Wait()
}
