package peers

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

var zoneNames = []string{"a", "b", "c"}

// monitorCluster has one store in each zone, with the zone's name.
type monitorCluster struct {
	*testing.T
	topology *topology.Cache
	running  map[string]*Monitor
	// drifts holds how far both clocks of a store, wall and monotonic, are ahead. They show only in its probes.
	drifts map[string]time.Duration
}

func newMonitorCluster(t *testing.T) *monitorCluster {
	c, current := &monitorCluster{t, topology.NewCache(), map[string]*Monitor{}, map[string]time.Duration{}}, &nodepb.Topology{Version: 1}
	for index, name := range zoneNames {
		current.Nodes = append(current.Nodes, &nodepb.Node{Name: name, Zone: name, StoreId: uint64(index + 1)})
	}
	require.NoError(t, c.topology.Update(current))
	c.startStores(0, zoneNames...)
	c.exchangeProbes()
	return c
}

// startStores replaces the stores by processes without a saved agreement.
func (c *monitorCluster) startStores(offset time.Duration, names ...string) {
	for _, name := range names {
		c.running[name] = NewMonitor(Options{Name: name, Zone: name, Topology: c.topology, Clock: new(clock.Clock), Logger: slog.New(slog.DiscardHandler)})
		c.running[name].options.Clock.SetOffset(offset)
	}
}

// loadAgreements gives each store the files that it wrote a minute ago, during the boot with bootID.
func (c *monitorCluster) loadAgreements(bootID string) {
	saved := savedAgreement{agreementFileVersion, bootID, new(clock.Clock).ReadOrigin(), time.Now().Add(-time.Minute).UnixNano()}
	for _, monitor := range c.running {
		monitor.options.RuntimeDirectory, monitor.options.DataDirectory = c.TempDir(), c.TempDir()
		require.NoError(c, errors.Join(writeAgreement(monitor.options.RuntimeDirectory, saved), writeAgreement(monitor.options.DataDirectory, saved)))
		monitor.loadAgreement()
	}
}

func (c *monitorCluster) stepClocks(offset time.Duration, names ...string) {
	for _, name := range names {
		c.running[name].options.Clock.SetOffset(offset)
	}
	c.exchangeProbes()
}

func (c *monitorCluster) exchangeProbes() {
	for range 3 {
		for _, source := range zoneNames {
			for _, target := range zoneNames {
				if c.running[source] != nil {
					c.sendProbe(c.running[source], target)
				}
			}
		}
	}
}

// sendProbe repeats a probe during which the goroutine was descheduled.
func (c *monitorCluster) sendProbe(source *Monitor, target string) {
	for {
		sent, report := source.options.Clock.Monotonic(), &nodepb.ProbeResponse{Node: &nodepb.Node{Zone: target, StoreId: 1}}
		if c.running[target] == nil {
			c.failProbes(source, target)
			return
		}
		c.running[target].DescribeClocks(report)
		for _, reported := range []*int64{&report.WallTime, &report.AgreedTime, &report.EarliestTime, &report.LatestTime} {
			if *reported > 0 {
				*reported += int64(c.drifts[target] - c.drifts[source.options.Name])
			}
		}
		if source.recordProbe(target, sent, source.options.Clock.ReadOrigin(), report, nil); source.options.Clock.Monotonic()-sent < time.Millisecond {
			return
		}
	}
}

func TestOneWrongClockOfTwoSetsNoWriteTime(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		c := newMonitorCluster(t)
		delete(c.running, "c")
		c.startStores(offset, "a")
		c.startStores(0, "b")
		c.loadAgreements(clock.GetBootID())
		c.exchangeProbes()
		for name, monitor := range c.running {
			require.WithinDuration(t, time.Now(), time.Unix(0, monitor.GetMajority().ReadForWrites().Earliest), 20*time.Second, "store=%s offset=%s", name, offset)
		}
	}
}

func TestAgreedTimeTellsOneWrongClockFromTwo(t *testing.T) {
	const hour = time.Hour
	for name, test := range map[string]struct {
		injectFaults                     func(*monitorCluster)
		expectedEarliest, expectedLatest time.Duration
	}{
		"one steps":        {func(c *monitorCluster) { c.stepClocks(hour, "a") }, 0, 0},
		"two step back":    {func(c *monitorCluster) { c.stepClocks(-hour, "a", "b") }, -hour, 0},
		"two step in turn": {func(c *monitorCluster) { c.stepClocks(hour, "a"); c.stepClocks(hour, "b") }, 0, hour},
		"two step apart":   {func(c *monitorCluster) { c.stepClocks(hour, "a"); c.stepClocks(-hour, "b") }, 0, 0},
		"one is corrected": {func(c *monitorCluster) { c.stepClocks(hour, "a", "b"); c.stepClocks(0, "a") }, 0, 0},
		"all step":         {func(c *monitorCluster) { c.stepClocks(hour, "a", "b"); c.stepClocks(hour, "c") }, hour, hour},
		"two take small steps": {func(c *monitorCluster) {
			for offset := time.Duration(0); offset <= time.Minute; offset += clock.MaxSkew / 2 {
				c.stepClocks(offset, "a", "b")
			}
		}, 0, time.Minute},
		"two step while the third is down": {func(c *monitorCluster) { delete(c.running, "c"); c.stepClocks(-hour, "a", "b") }, -hour, 0},
		"one restarts wrong":               {func(c *monitorCluster) { c.startStores(hour, "a") }, 0, 0},
		"two restart wrong":                {func(c *monitorCluster) { c.startStores(-hour, "a", "b") }, -hour, 0},
		"the correct ones restart":         {func(c *monitorCluster) { c.stepClocks(hour, "c"); c.startStores(0, "a", "b") }, 0, 0},
		"all restart without files":        {func(c *monitorCluster) { c.startStores(-hour, "a", "b"); c.startStores(0, "c") }, -hour, 0},
		"all restart, one fast": {func(c *monitorCluster) {
			c.startStores(0, "a", "b")
			c.startStores(hour, "c")
			c.loadAgreements(clock.GetBootID())
		}, 0, 0},
		"all reboot, one slow": {func(c *monitorCluster) {
			c.startStores(0, "a", "b")
			c.startStores(-hour, "c")
			c.loadAgreements("earlier")
		}, 0, 0},
		"all reboot, two slow": {func(c *monitorCluster) {
			c.startStores(-hour, "a", "b")
			c.startStores(0, "c")
			c.loadAgreements("earlier")
		}, -hour, 0},
		"all reboot, two slow, and the third fails": {func(c *monitorCluster) {
			c.startStores(-hour, "a", "b")
			c.startStores(0, "c")
			c.exchangeProbes()
			delete(c.running, "c")
		}, -hour, 0},
		"two reboot slow while the third is down": {func(c *monitorCluster) {
			c.startStores(-hour, "a", "b")
			delete(c.running, "c")
			c.loadAgreements("earlier")
		}, -hour, -time.Minute},
		"all reboot, two fast": {func(c *monitorCluster) {
			c.startStores(hour, "a", "b")
			c.startStores(0, "c")
			c.loadAgreements("earlier")
		}, 0, hour},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMonitorCluster(t)
			test.injectFaults(c)
			c.exchangeProbes()
			for name, monitor := range c.running {
				actual := monitor.GetMajority().Read()
				require.WithinDuration(t, time.Now().Add(test.expectedEarliest), time.Unix(0, actual.Earliest), 20*time.Second, "store=%s", name)
				require.WithinDuration(t, time.Now().Add(test.expectedLatest), time.Unix(0, actual.Latest), 20*time.Second, "store=%s", name)
			}
		})
	}
}

// Every probe is the same in both cases, so store c cannot both follow the others in the first and doubt them in the second.
func TestTwoZonesThatDriftTogetherDoNotDecideTheTime(t *testing.T) {
	const drift = time.Hour
	readBounds := func(drifts map[string]time.Duration) clock.Interval {
		c := newMonitorCluster(t)
		c.drifts = drifts
		c.exchangeProbes()
		return c.running["c"].GetMajority().Read().Add(drifts["c"])
	}
	oneFast := readBounds(map[string]time.Duration{"c": drift})
	require.WithinDuration(t, time.Now(), time.Unix(0, oneFast.Latest), drift/2, "one wrong clock must refuse no token")

	twoSlow := readBounds(map[string]time.Duration{"a": -drift, "b": -drift})
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.WithinDuration(t, time.Now(), time.Unix(0, twoSlow.Latest), drift/2, "an expired token is valid")
	})
}

// checkToken decides on store a about a token that expires at the system's time plus lifetime.
func (c *monitorCluster) checkToken(lifetime time.Duration) tessalyv1.CheckResult {
	facts := &validity.TokenFacts{
		Exists: true, CreatedSequence: 2, Expiry: token.Expiry(time.Now().Add(lifetime).Unix()),
		Account: validity.AccountFacts{Exists: true, CreatedSequence: 1},
	}
	bounds := c.running["a"].GetMajority().ReadForExpiry()
	result, _ := validity.DecideBetween(facts, bounds.Earliest, bounds.Latest)
	return result
}

func (c *monitorCluster) failProbes(source *Monitor, targets ...string) {
	for _, target := range targets {
		source.recordProbe(target, source.options.Clock.Monotonic(), source.options.Clock.ReadOrigin(), nil, errors.New("unreachable"))
	}
}

// After a pause of the machines, each wall clock steps to the correct time, and no monotonic clock does.
func TestExpiredTokenIsNotValidBetweenAForwardStepAndTheNextProbes(t *testing.T) {
	const step = time.Hour
	for name, sendProbes := range map[string]func(*monitorCluster, *Monitor){
		"no probe":          func(*monitorCluster, *Monitor) {},
		"only to itself":    func(c *monitorCluster, a *Monitor) { c.sendProbe(a, "a") },
		"every probe fails": func(c *monitorCluster, a *Monitor) { c.failProbes(a, "b", "c", "b", "c", "b", "c") },
		"one zone answers":  func(c *monitorCluster, a *Monitor) { c.failProbes(a, "c", "c"); c.sendProbe(a, "b") },
		"a slow clock answers, and one probe fails": func(c *monitorCluster, a *Monitor) {
			c.running["b"].options.Clock.SetOffset(-step)
			c.sendProbe(a, "b")
			c.failProbes(a, "c")
		},
		"answers from before the step arrive": func(_ *monitorCluster, a *Monitor) {
			for name, peer := range a.Peers() {
				a.recordProbe(name, peer.ProbedAt, peer.probedOrigin, peer.Report, nil)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMonitorCluster(t)
			c.startStores(-step, zoneNames...)
			c.exchangeProbes()
			require.Equal(t, tessalyv1.CheckResult_CHECK_RESULT_VALID, c.checkToken(-step/2), "result before the step")

			for _, monitor := range c.running {
				monitor.options.Clock.SetOffset(0)
			}
			sendProbes(c, c.running["a"])
			require.Equal(t, tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, c.checkToken(-step/2), "result for an expiry within step=%s", step)
			require.Equal(t, tessalyv1.CheckResult_CHECK_RESULT_VALID, c.checkToken(step/2), "result for an expiry after step=%s", step)

			c.stepClocks(0, zoneNames...)
			require.Equal(t, tessalyv1.CheckResult_CHECK_RESULT_INVALID, c.checkToken(-step/2), "result after the next probes")
		})
	}
}

func TestForwardStepOfOneClockRefusesTokensOnlyUntilTheNextProbes(t *testing.T) {
	const step = time.Hour
	for name, probeThirdZone := range map[string]func(*monitorCluster, *Monitor){
		"the third zone answers": func(c *monitorCluster, a *Monitor) { c.sendProbe(a, "c") },
		"the third zone is down": func(c *monitorCluster, a *Monitor) { c.failProbes(a, "c", "c") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newMonitorCluster(t)
			a := c.running["a"]
			a.options.Clock.SetOffset(step)
			require.Equal(t, tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, c.checkToken(step/2), "result before the next probes")
			require.WithinDuration(t, time.Now(), time.Unix(0, a.GetMajority().ReadForWrites().Latest), step/2)

			c.sendProbe(a, "b")
			probeThirdZone(c, a)
			require.Equal(t, tessalyv1.CheckResult_CHECK_RESULT_VALID, c.checkToken(step/2), "result after the next probes")
			c.failProbes(a, "b", "c", "b", "c")
			require.Equal(t, tessalyv1.CheckResult_CHECK_RESULT_VALID, c.checkToken(step/2), "result after later probes have failed")
		})
	}
}
