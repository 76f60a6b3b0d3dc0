package tests

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/dataset"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	// lifeCycleSeedsVariable replaces defaultLifeCycleSeeds with a comma-separated list.
	lifeCycleSeedsVariable = "TESSALY_LIFE_CYCLE_SEEDS"
	defaultLifeCycleSeeds  = "1,2"

	lifeCyclePrefix       = "life/"
	lifeCycleAccountCount = 16
	// lifeCycleWriteCount writes precede each event.
	lifeCycleWriteCount = 20
)

// lifeCycle runs a seeded sequence of writes and events, one at a time.
type lifeCycle struct {
	*modelCluster
	random    *rand.Rand
	generator dataset.Generator
	// targets are restorable times at which the model's state is exact.
	targets []time.Time
	// archivedRevocations, unless nil, has the revocations that a recovery has lost and the vault has. They hold from the acceptance on.
	archivedRevocations *registryModel
}

// TestLifeCycleEqualsModel compares every record and check with the model after each event of a registry's life.
func TestLifeCycleEqualsModel(t *testing.T) {
	runLongSubtests(t, strings.Split(cmp.Or(os.Getenv(lifeCycleSeedsVariable), defaultLifeCycleSeeds), ","), func(t *testing.T, text string) {
		seed, err := strconv.ParseUint(text, 10, 64)
		require.NoError(t, err, lifeCycleSeedsVariable)
		startLifeCycle(t, seed).runEvents()
	})
}

func startLifeCycle(t *testing.T, seed uint64) *lifeCycle {
	overrides := buildShortLogOverrides()
	overrides["testing.watermark_lag"] = "1s"
	base := startClusterWithVault(t, devcluster.Options{ConfigOverrides: overrides, VaultConfigOverrides: map[string]any{"flush_interval": "50ms"}})
	base.extendTimeout(longTestTimeout)
	c := &lifeCycle{
		modelCluster: newModelCluster(base, newRegistryModel()),
		random:       rand.New(rand.NewPCG(seed, 0)), generator: dataset.Generator{Seed: seed, Prefix: lifeCyclePrefix},
	}
	c.waitForCompleteHistory(time.Now())
	return c
}

func (c *lifeCycle) runEvents() {
	type event struct {
		name string
		run  func()
	}
	events := []event{
		{"sweep", c.sweep}, {"expiry", c.expireTokens}, {"crash", c.crashAllNodes}, {"loss of a vault disk", c.replaceVaultDisk},
		{"forced recovery", c.forceRecovery}, {"rebuild", c.rebuild},
	}
	if c.generator.Seed%2 == 1 {
		events = append(events, event{"forced recovery without the vault", c.forceRecoveryWithoutVault})
	} else {
		events = append(events, event{"trust in an older disk", c.trustOlderDisk})
	}
	c.random.Shuffle(len(events), func(a, b int) { events[a], events[b] = events[b], events[a] })
	gateways := c.openGatewayClients()
	c.writeRandomly(3 * lifeCycleWriteCount)
	for index, next := range events {
		c.t.Logf("event: %s", next.name)
		c.writeRandomly(lifeCycleWriteCount)
		next.run()
		c.repeatImports()
		c.requireModelledContent("after the "+next.name, gateways...)
		c.writeRandomly(c.random.IntN(lifeCycleWriteCount))
		if index == len(events)-1 || c.hasChance(75) {
			c.restoreRandomly("after the " + next.name)
		}
	}
	c.waitForArchive(c.getLiveTime())
	c.runVaultCommand(exitSuccess, "verify")
}

func (c *lifeCycle) hasChance(percent int) bool { return c.random.IntN(100) < percent }

func pickElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// pickPrefix returns a prefix of name that may end inside a segment.
func (c *lifeCycle) pickPrefix(name string) string {
	return name[:len(lifeCyclePrefix)+pickElement(c.random, []int{1, 2, 12, 30})]
}

func (c *lifeCycle) generateDocument() []byte {
	if c.hasChance(15) {
		return c.generator.BuildDocument(c.random.Uint64(), pickElement(c.random, dataset.BoundaryShapes()))
	}
	return c.generator.Document(c.random.Uint64())
}

func (c *lifeCycle) writeRandomly(count int) {
	for range count {
		commitTime := c.writeModelled(c.pickWrite()).CommitTime
		c.targets = append(c.targets, commitTime, commitTime.Add(-time.Nanosecond))
	}
}

// pickWrite returns a write that the model expects to commit.
func (c *lifeCycle) pickWrite() client.Operation {
	state, index := c.model.getState(), c.random.IntN(lifeCycleAccountCount)
	name, scopes := c.generator.AccountName(index), c.generator.AccountScopes(index, c.random.Uint64())
	account, exists := state[name]
	tokenIDs := c.model.listTokenIDs(name)
	liveIDs := slices.DeleteFunc(slices.Clone(tokenIDs), func(id string) bool {
		return !state.hasAccount(state[id]) || c.model.RevokedIDs[id] || c.model.CoveredIDs[id] || !c.model.Issued[id].ExpireTime.After(c.getLiveTime())
	})
	switch percentile := c.random.IntN(100); {
	case percentile < 6 && len(tokenIDs) > 0:
		return client.RevokeToken{TokenID: pickElement(c.random, tokenIDs)}
	case percentile < 11 && len(c.model.CreatedUIDs[name]) > 0 && len(tokenIDs) > 0:
		return pickElement(c.random, []client.Operation{
			client.RevokeAccount{Name: name}, client.RevokeAccountTokens{Account: name}, client.RevokePrefix{Prefix: c.pickPrefix(name)},
		})
	case !exists:
		return client.CreateAccount{Name: name, Scopes: scopes, Document: c.generateDocument()}
	case percentile < 22 || c.model.RevokedUIDs[account.UID]:
		return client.DeleteAccount{Name: name}
	case percentile < 34:
		return client.UpdateAccount{Name: name, Document: new(c.generateDocument())}
	case percentile < 40:
		return client.UpdateAccount{Name: name, Scopes: new(scopes[c.random.IntN(2):])}
	case percentile < 44 || account.Disabled:
		return client.UpdateAccount{Name: name, Disabled: new(!account.Disabled)}
	case percentile < 70 && len(liveIDs) > 0:
		return c.pickTokenWrite(state, pickElement(c.random, liveIDs))
	}
	// The sweep's clock step expires the tokens that last for half a day.
	issue := client.IssueToken{
		Account: name, TTL: pickElement(c.random, []time.Duration{12 * time.Hour, longTokenTTL, longTokenTTL, longTokenTTL}),
		Audiences: c.generator.TokenAudiences(c.random.Uint64()), Document: c.generateDocument(),
	}
	if c.hasChance(30) {
		issue.Scopes = account.Scopes[:1+c.random.IntN(len(account.Scopes))]
	}
	if c.hasChance(40) {
		issue.TTL = pickElement(c.random, []time.Duration{0, issue.TTL})
		return importToken{issue, c.generator.ImportedSecret(c.random.Uint64())}
	}
	return issue
}

// repeatImports imports each secret again, as it was and with another expiry. The model expects no change.
func (c *lifeCycle) repeatImports() {
	for id, issued := range c.model.Issued {
		if issued.IsImported && !c.model.LostIDs[id] {
			record := client.ImportedToken{Account: issued.Account, SHA256: client.ComputeSHA256(issued.Secret)}
			for _, record.ExpireTime = range []time.Time{issued.ExpireTime, c.getLiveTime().Add(1000 * time.Hour)} {
				result := c.importToken(record)
				require.NotEqual(c.t, client.OutcomeUnknown, client.OutcomeOf(result.Err))
				require.NotEqual(c.t, client.ImportImported, result.Outcome, "token_id=%s", id)
			}
		}
	}
}

func (c *lifeCycle) pickTokenWrite(state recordSet, id string) client.Operation {
	token := state[id]
	hasLostScope := slices.ContainsFunc(token.Scopes, func(scope string) bool { return !slices.Contains(state[token.Account].Scopes, scope) })
	switch percentile := c.random.IntN(100); {
	case percentile < 25:
		return client.DeleteToken{TokenID: id}
	case percentile < 50 && !hasLostScope:
		return client.RotateToken{TokenID: id, TTL: longTokenTTL}
	default:
		return client.UpdateToken{TokenID: id, Document: c.generateDocument()}
	}
}

// listTokenIDs returns the tokens of a name that the cluster knows to have issued. The IDs are random, so they are in the order of issuance.
func (m *registryModel) listTokenIDs(name string) (ids []string) {
	for _, change := range m.Changes {
		if m.Issued[change.Key].Account == name && !m.LostIDs[change.Key] && !slices.Contains(ids, change.Key) {
			ids = append(ids, change.Key)
		}
	}
	return ids
}

// restoreRandomly restores a range to any earlier time. It then often undoes that, and sometimes undoes the undoing.
func (c *lifeCycle) restoreRandomly(event string) {
	prefix, target := lifeCyclePrefix, pickElement(c.random, c.targets)
	if c.hasChance(30) {
		prefix = c.pickPrefix(c.generator.AccountName(c.random.IntN(lifeCycleAccountCount)))
	}
	if c.hasChance(40) {
		target = pickElement(c.random, c.targets[max(0, len(c.targets)-4*lifeCycleWriteCount):])
	}
	for count := 1; count == 1 || count <= 3 && c.hasChance(50); count++ {
		description := fmt.Sprintf("restore %d of prefix=%s to %s %s", count, prefix, formatTime(target), event)
		c.t.Log(description)
		job := c.restoreModelled(prefix, target)
		c.requireModelledContent(description, c.operator)
		c.targets, target = append(c.targets, job.OpenTime, job.CloseTime), job.OpenTime
	}
}

func (c *lifeCycle) applyArchivedRevocations() {
	lost := c.archivedRevocations
	if c.archivedRevocations = nil; lost == nil {
		return
	}
	for id := range lost.RevokedIDs {
		if c.model.Issued[id].IsImported && !c.model.RevokedIDs[id] {
			c.model.MergeTimes[id] = c.getLiveTime()
		}
	}
	maps.Copy(c.model.RevokedIDs, lost.RevokedIDs)
	maps.Copy(c.model.CoveredIDs, lost.CoveredIDs)
	maps.Copy(c.model.RevokedUIDs, lost.RevokedUIDs)
	c.model.RevokedPrefixes = slices.Concat(c.model.RevokedPrefixes, lost.RevokedPrefixes)
	c.model.coverImports()
	for _, change := range c.model.Changes {
		if record := change.Record; record != nil && record.IsToken && lost.RevokedUIDs[record.UID] {
			c.model.CoveredIDs[change.Key] = true
		}
	}
}

// sweep deletes accounts, steps the live clocks past the time for which their tokens are kept, and waits until those are gone.
func (c *lifeCycle) sweep() {
	for index := range lifeCycleAccountCount / 2 {
		if name := c.generator.AccountName(index); c.model.getState()[name].UID != 0 {
			c.writeModelled(client.DeleteAccount{Name: name})
		}
	}
	c.clockOffset += sweepClockStep
	c.setLiveClockOffset(c.clockOffset)
	state := c.model.getState()
	for id, token := range state {
		if token.IsToken && !state.hasAccount(token) {
			c.waitUntilSwept(id)
		}
	}
}

func (c *lifeCycle) waitUntilSwept(tokenID string) {
	c.t.Helper()
	c.waitUntil(func() error {
		if _, err := c.operator.GetToken(c.ctx, tokenID); client.ReasonOf(err) != client.ReasonNotFound {
			return errors.Join(fmt.Errorf("token_id=%s of account=%s has not been swept", tokenID, c.model.Issued[tokenID].Account), err)
		}
		return nil
	})
}

// expireTokens lets a revoked and another token expire. A restore to a time before their expiry must revive neither.
func (c *lifeCycle) expireTokens() {
	name := lifeCyclePrefix + "expiring"
	c.writeModelled(client.CreateAccount{Name: name})
	var issued client.WriteResult
	for range 2 {
		issued = c.writeModelled(client.IssueToken{Account: name, TTL: 3 * time.Second, Document: c.generateDocument()})
	}
	c.writeModelled(client.RevokeToken{TokenID: issued.TokenID})
	c.waitUntil(func() error {
		if expireTime := c.model.Issued[issued.TokenID].ExpireTime; c.getLiveTime().Before(expireTime.Add(time.Second)) {
			return fmt.Errorf("expire_time=%s has not passed", expireTime)
		}
		return nil
	})
	// The watermark does not follow a step of the clocks.
	if c.clockOffset == 0 {
		c.waitUntilSwept(issued.TokenID)
	}
	c.restoreModelled(name, issued.CommitTime)
}

// startStoppedNodes starts every stopped node but the excluded ones. The live nodes keep their stepped clocks.
func (c *lifeCycle) startStoppedNodes(excluded ...string) {
	for _, node := range c.Manifest().Nodes {
		if slices.Contains(excluded, node.Name) {
			continue
		}
		if node.PID == 0 && !node.HasRole(devcluster.RoleVault) {
			require.NoError(c.t, c.SetStartClockOffset(node.Name, c.clockOffset))
		}
		c.startNodes(node.Name)
	}
}

func (c *lifeCycle) crashAllNodes() {
	require.NoError(c.t, c.KillNodes(devcluster.ListNames(c.Manifest().Nodes)...))
	c.startStoppedNodes()
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
}

func (c *lifeCycle) replaceVaultDisk() {
	name := pickElement(c.random, c.listVaultNodes())
	c.waitForArchive(c.getLiveTime())
	require.NoError(c.t, c.KillNodes(name))
	require.NoError(c.t, c.WipeData(name))
	c.startVaultNodes(name)
	c.waitForClosedGaps()
}

// waitForClosedGaps waits until every copy has the present, and all earlier history that any copy has.
func (c *lifeCycle) waitForClosedGaps() {
	c.t.Helper()
	now := c.getLiveTime()
	c.waitForCopies(func(status copyReport) error {
		if status.ArchivedThrough.Before(now) || slices.ContainsFunc(status.Gaps, func(gap gapReport) bool { return !gap.Permanent }) {
			return fmt.Errorf("archived_through=%s, expected %s and only permanent gaps", status.ArchivedThrough, now)
		}
		return nil
	})
}

// pickSurvivor returns one store, and the other two.
func (c *lifeCycle) pickSurvivor() (survivor string, others []string) {
	others = c.listGateways()
	index := c.random.IntN(len(others))
	survivor = others[index]
	return survivor, slices.Delete(others, index, index+1)
}

// forceRecovery loses two stores, and the writes that neither the third nor the vault has.
func (c *lifeCycle) forceRecovery() {
	survivor, destroyed := c.pickSurvivor()
	if c.hasChance(50) {
		// The vault's state is then the newer one.
		require.NoError(c.t, c.KillNodes(survivor))
		c.writeRandomly(lifeCycleWriteCount)
	}
	c.waitForClosedGaps()
	require.NoError(c.t, c.KillNodes(append(c.listVaultNodes(), survivor)...))
	c.loseWrites(destroyed, false)
	c.startWithEmptyDisks(destroyed)
	c.waitUntilLost(testShardCount)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	c.vaultRunner.runRecoveryCommand(exitSuccess, "approve")
	c.finishRecovery()
}

// forceRecoveryWithoutVault loses two stores, and writes that the vault has.
func (c *lifeCycle) forceRecoveryWithoutVault() {
	survivor, destroyed := c.pickSurvivor()
	c.killWithEveryWrite(survivor, destroyed[0])
	c.loseStoresWithArchivedWrites(destroyed)
}

func (c *lifeCycle) loseStoresWithArchivedWrites(destroyed []string) {
	c.loseWrites(destroyed, true)
	c.startWithEmptyDisks(destroyed)
	c.waitUntilLost(testShardCount)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--without-vault")
	c.resolveForks()
	c.finishRecovery()
}

// trustOlderDisk loses writes that the vault has, and that a third store still has when it returns after the command.
func (c *lifeCycle) trustOlderDisk() {
	survivor, others := c.pickSurvivor()
	older, absent := others[0], others[1]
	c.killWithEveryWrite(survivor, older)
	c.loseWrites(others, true)
	require.NoError(c.t, errors.Join(c.RestoreData(older), c.ClearRuntimeDirectory(older)))
	c.startStoppedNodes(absent)
	c.waitUntilListening(survivor, older)
	c.waitUntil(func() error {
		// The command changes nothing until the stores have found that they must wait.
		if output, err := c.liveRunner.buildCommand("--timeout", "1m", "--json", "--yes", "cluster", "trust-disk", "--witness-stopped").Output(); err != nil ||
			!strings.Contains(string(output), `"started": true`) {
			return errors.Join(fmt.Errorf("output=%s, expected a new epoch", output), err)
		}
		return nil
	})
	c.startStoppedNodes()
	c.resolveForks()
	c.finishRecovery()
}

// killWithEveryWrite kills survivor once it has every write so far. For that it restarts other, and saves that store's disk.
func (c *lifeCycle) killWithEveryWrite(survivor, other string) {
	require.NoError(c.t, errors.Join(c.KillNodes(other), c.SaveData(other)))
	// This write reaches every shard, and its quorum includes the survivor.
	c.commitWrite(client.RevokePrefix{Prefix: "unused/"})
	c.startStoppedNodes()
	c.waitUntilHealthy()
	require.NoError(c.t, c.KillNodes(survivor))
}

func (c *lifeCycle) waitUntilHealthy() {
	c.waitUntil(func() error { return c.liveRunner.buildCommand("cluster", "status", "--wait").Run() })
}

// resolveForks has the vault operator accept a history that abandons archived writes on every shard.
func (c *lifeCycle) resolveForks() {
	c.waitForCopies(func(status copyReport) error {
		forks := slices.DeleteFunc(status.Alarms, func(alarm alarmReport) bool { return alarm.Type != "fork" })
		return checkCount("fork_count", len(forks), testShardCount)
	})
	c.vaultRunner.runText(exitSuccess, "--timeout", "1m", "--yes", "vault", "epoch", "open")
}

// rebuild loses every store, and the writes that the vault lacks.
func (c *lifeCycle) rebuild() {
	c.waitForClosedGaps()
	require.NoError(c.t, c.KillNodes(c.listVaultNodes()...))
	c.loseWrites(c.listGateways(), false)
	c.startWithEmptyDisks(c.listGateways())
	c.liveRunner.runRecoveryCommand(exitSuccess, "rebuild", "--shards", fmt.Sprint(testShardCount))
	c.vaultRunner.runRecoveryCommand(exitSuccess, "approve")
	c.finishRecovery()
}

// loseWrites commits random writes and kills the named stores, which alone have them. The model returns to its earlier state.
// If the writes are archived, their times stay restorable.
func (c *lifeCycle) loseWrites(destroyed []string, isArchived bool) {
	model, targetCount := c.model, len(c.targets)
	earlier := &registryModel{
		Changes: model.Changes, Issued: maps.Clone(model.Issued), RevokedPrefixes: slices.Clone(model.RevokedPrefixes),
		RevokedIDs: maps.Clone(model.RevokedIDs), CoveredIDs: maps.Clone(model.CoveredIDs), RevokedUIDs: maps.Clone(model.RevokedUIDs),
	}
	c.writeRandomly(2 * lifeCycleWriteCount)
	if isArchived {
		c.waitForClosedGaps()
		c.archivedRevocations = &registryModel{RevokedIDs: model.RevokedIDs, CoveredIDs: model.CoveredIDs, RevokedUIDs: model.RevokedUIDs, RevokedPrefixes: model.RevokedPrefixes}
	} else {
		c.targets = c.targets[:targetCount]
	}
	require.NoError(c.t, c.KillNodes(destroyed...))
	model.revertTo(earlier, c.getLiveTime())
}

// startWithEmptyDisks replaces the named stores' disks, and starts every node.
func (c *lifeCycle) startWithEmptyDisks(destroyed []string) {
	for _, name := range destroyed {
		require.NoError(c.t, c.WipeData(name))
	}
	c.startStoppedNodes()
	c.waitUntilListening(c.listGateways()...)
	require.NoError(c.t, c.WaitUntilReady(c.ctx, c.listVaultNodes()...))
}

// revertTo records that every write since earlier was lost at instant.
func (m *registryModel) revertTo(earlier *registryModel, instant time.Time) {
	state := earlier.getState()
	for _, lost := range m.Changes[len(earlier.Changes):] {
		change := recordChange{Time: instant, Key: lost.Key}
		if record, exists := state[lost.Key]; exists {
			change.Record = &record
		}
		m.Changes = append(m.Changes, change)
	}
	for id := range m.Issued {
		if _, isKept := earlier.Issued[id]; !isKept {
			m.LostIDs[id] = true
		}
	}
	m.RevokedIDs, m.CoveredIDs, m.RevokedUIDs = earlier.RevokedIDs, earlier.CoveredIDs, earlier.RevokedUIDs
	m.RevokedPrefixes = earlier.RevokedPrefixes
}

// waitForMergedCopies waits until every copy has sent its revocations to the shards that were recovered without the vault.
func (c *lifeCycle) waitForMergedCopies() {
	service := tessalyv1.NewRecoveryServiceClient(c.operator.Connection())
	c.waitUntil(func() error {
		status, err := service.GetRecovery(c.ctx, new(tessalyv1.GetRecoveryRequest))
		return errors.Join(err, expectTrue(!slices.ContainsFunc(status.GetShards(), func(shard *tessalyv1.ShardRecovery) bool {
			return shard.GetAcceptedBy() == "" || shard.GetMayLackVaultRevocations()
		}), "status=%v", status))
	})
}

// finishRecovery requires that the quarantine lets no token pass, and accepts the loss.
func (c *lifeCycle) finishRecovery() {
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	status.requireShards(c.t, "quarantined", "")
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
	connection := c.dialGateway(pickElement(c.random, c.listGateways()))
	for id, issued := range c.model.Issued {
		response, _ := sendCheck(c.ctx, connection, issued.Secret)
		require.Empty(c.t, response.GetAccount(), "token_id=%s is valid during the quarantine", id)
	}
	// The recovery may have lost this secret's alias or tombstone.
	response, _ := sendCheck(c.ctx, connection, "unknown")
	require.Nil(c.t, response)
	refused := c.importToken(client.ImportedToken{Account: c.generator.AccountName(0), SHA256: client.ComputeSHA256("unknown")})
	require.ErrorContains(c.t, refused.Err, "recovery accept")
	accept := []string{"accept", "--missing-since", formatTime(status.MissingSince)}
	if c.archivedRevocations != nil && c.hasChance(50) {
		c.runner.runRecoveryCommand(exitSuccess, accept...).requireShards(c.t, "accepted", "")
	} else if c.archivedRevocations != nil {
		c.liveRunner.runRecoveryCommand(exitSuccess, append(accept, "--without-vault")...).requireShards(c.t, "accepted", "")
		c.waitForMergedCopies()
	} else {
		c.acceptLoss(status)
	}
	c.applyArchivedRevocations()
	c.waitForClosedGaps()
	c.waitUntilHealthy()
}
