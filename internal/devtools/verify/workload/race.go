package workload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// raceWindow covers the time from sending a write to its acknowledgement, in a cluster without faults.
	raceWindow = 8 * time.Millisecond
	// spareTokenCount valid tokens are kept, so that a revocation during a fault needs no earlier write.
	spareTokenCount = 24
	// recentRaceCount tokens of the last races get the checks that are not part of a race.
	recentRaceCount = 8
	// serviceProbeTimeout limits one call of WaitUntilAnswering, and serviceProbeCount is the number of its checks.
	serviceProbeTimeout = 4 * time.Second
	serviceProbeCount   = 8
)

// races is the state of RunRaces.
type races struct {
	*Workload
	requests sync.WaitGroup

	mutex sync.Mutex
	// spare tokens are valid. Those in recent were the subject of the last races.
	spare, recent []credential
}

// RunRaces is Run for a simulation, which pays for every request. It sends few, and concentrates the checks where a
// stale answer can show: around each write, on every gateway. No request waits for an earlier one, so a gateway that
// is paused or cut off keeps receiving them. Each gateway starts a race about once per meanInterval.
func (w *Workload) RunRaces(ctx context.Context, stop <-chan struct{}, meanInterval time.Duration) {
	r := &races{Workload: w}
	for _, primary := range w.gateways {
		r.repeat(ctx, stop, primary, meanInterval, r.runRace)
		r.repeat(ctx, stop, primary, meanInterval/8, r.checkRecentToken)
		r.repeat(ctx, stop, primary, 2*meanInterval, (*worker).writeHotAccount)
		r.repeat(ctx, stop, primary, meanInterval, (*worker).readAnyRecord)
	}
	r.repeat(ctx, stop, nil, meanInterval, (*worker).runAdminRace)
	r.requests.Wait()
}

func (r *races) repeat(ctx context.Context, stop <-chan struct{}, primary *gateway, meanInterval time.Duration, step func(*worker, context.Context)) {
	scheduler := r.newWorker(primary)
	r.requests.Go(func() {
		for scheduler.pause(ctx, meanInterval) {
			select {
			case <-stop:
				return
			default:
				r.requests.Go(func() { step(r.newWorker(primary), ctx) })
			}
		}
	})
}

// runRace issues or imports a token, or invalidates a spare one, while every gateway checks it.
func (r *races) runRace(w *worker, ctx context.Context) {
	token, hasToken := r.takeSpareToken(w)
	kind := pick(w, []history.Kind{
		history.RevokeToken, history.RevokeToken, history.RotateToken, history.DeleteToken,
		history.RevokeAccount, history.RevokeAccountTokens, history.RevokePrefix,
	})
	if !hasToken {
		kind, token.account = history.IssueToken, w.buildPrivatePrefix("race")+w.generateValue()+"/account"
		w.accounts.addAccount(token.account, true)
		if w.write(ctx, history.CreateAccount, w.buildRequest(history.CreateAccount, token.account), 100).Outcome != history.OK {
			return
		}
	}
	var request history.Request
	if !hasToken && w.hasChance(importPercent) {
		token, request = w.generateImport(token.account, w.random.Uint64())
	} else if request = w.buildRequest(kind, token.account); !hasToken {
		token = w.pickToken(token.account)
	}
	r.mutex.Lock()
	r.recent = append(r.recent[max(0, len(r.recent)-recentRaceCount+1):], token)
	r.mutex.Unlock()

	// The first answer that reveals the write obliges every gateway, also before the write is acknowledged.
	reveal := sync.OnceFunc(func() { r.checkEverywhere(ctx, token, 0, nil) })
	r.checkEverywhere(ctx, token, raceWindow, func(state history.State) {
		if (state == history.StateActive) != hasToken {
			reveal()
		}
	})
	var written *history.Event
	if token.isImported() && (kind == history.IssueToken || kind == history.RevokeToken) {
		written = w.writeBySecret(ctx, kind, request, token.secret)
	} else {
		written = w.write(ctx, kind, request, 50)
	}
	if written.Outcome != history.OK {
		return
	}
	r.checkEverywhere(ctx, token, 0, nil)
	if !hasToken {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.spare = append(r.spare, token)
	}
}

// takeSpareToken returns one with a probability that grows with their number.
func (r *races) takeSpareToken(w *worker) (token credential, isFound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.spare) == 0 || !w.hasChance(25+50*len(r.spare)/spareTokenCount) {
		return credential{}, false
	}
	token, r.spare = r.spare[0], r.spare[1:]
	return token, true
}

// checkEverywhere starts one check on each gateway, after a random delay of at most maxDelay. It passes each answer to
// handleAnswer unless that is nil.
func (r *races) checkEverywhere(ctx context.Context, token credential, maxDelay time.Duration, handleAnswer func(history.State)) {
	for _, destination := range r.gateways {
		w := r.newWorker(destination)
		r.requests.Go(func() {
			// The checkers order two events only if one has ended strictly before the other starts.
			time.Sleep(time.Duration(1 + w.random.Int64N(int64(maxDelay)+1)))
			event := w.readWithTimeout(ctx, destination, query{kind: history.Check, credential: token}, longTimeout)
			if event.Outcome == history.OK && handleAnswer != nil {
				handleAnswer(event.Result.State)
			}
		})
	}
}

func (r *races) checkRecentToken(w *worker, ctx context.Context) {
	r.mutex.Lock()
	recent := r.recent
	r.mutex.Unlock()
	if len(recent) > 0 {
		w.readWithTimeout(ctx, w.primary, query{kind: history.Check, credential: pick(w, recent)}, pick(w, []time.Duration{shortTimeout, longTimeout}))
	}
}

// WaitUntilAnswering is WaitUntilServing with concurrent calls and short attempts, so that its duration is that of
// the outage.
func (w *Workload) WaitUntilAnswering(ctx context.Context, excluded []string) error {
	prefix := w.options.Prefix + "probe/"
	var probes errgroup.Group
	for _, probed := range w.gateways {
		if slices.Contains(excluded, probed.name) {
			continue
		}
		startProbe := func(call func(context.Context) error) {
			probes.Go(func() error {
				if err := w.newWorker(probed).retry(ctx, serviceProbeTimeout, call); err != nil {
					return fmt.Errorf("gateway=%s: %w", probed.name, err)
				}
				return nil
			})
		}
		startProbe(func(ctx context.Context) error {
			_, err := probed.registry.RevokePrefix(ctx, &tessalyv1.RevokePrefixRequest{Prefix: prefix})
			return err
		})
		for index := range serviceProbeCount {
			secret, _ := client.GenerateToken(fmt.Sprint(prefix, index), time.Now().Add(tokenLifetime))
			startProbe(func(ctx context.Context) error {
				_, err := probed.checkWithGRPC(ctx, secret, history.Request{HasSendTime: index%2 == 0})
				return err
			})
		}
	}
	return probes.Wait()
}
