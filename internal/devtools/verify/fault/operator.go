package fault

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// outageTime is how long a quorum stays lost before the operator acts. It exceeds the timeout of a write, so that no
	// acknowledgement of the abandoned history arrives after the command.
	outageTime = 2 * time.Second
	// quarantineTime is how long checks meet a quarantine before the operator accepts the loss.
	quarantineTime = time.Second
)

// runCommand runs the cluster's command line with both operators' profiles, and decodes its output unless that is nil.
func (i *Injector) runCommand(ctx context.Context, output any, arguments ...string) error {
	// A command limits its own requests. An approval also copies every shard, and starts again if it is interrupted.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), i.WaitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, i.Cluster.Manifest().Binary, append([]string{"--json", "--yes",
		"--config", i.Cluster.ClientConfigFile(), "--vault-config", i.Cluster.VaultClientConfigFile()}, arguments...)...)
	var stdout bytes.Buffer
	command.Stdout = &stdout
	if err := command.Run(); err != nil {
		return fmt.Errorf("run command=%q: %w: %s", arguments, err, &stdout)
	}
	if output == nil {
		return nil
	}
	return json.Unmarshal(stdout.Bytes(), output)
}

// repeatCommand is runCommand until it succeeds.
func (i *Injector) repeatCommand(ctx context.Context, arguments ...string) error {
	return pollUntilSuccess(ctx, func(ctx context.Context) error { return i.runCommand(ctx, nil, arguments...) })
}

// requireStep records a step that the cluster must complete, and returns errStalled if it does not.
func (i *Injector) requireStep(ctx context.Context, kind history.Kind, step func(context.Context) error) error {
	if i.recordWait(ctx, kind, step) != nil {
		return errStalled
	}
	return nil
}

// awaitServiceWithout waits until the gateways of the other zones have committed a write on every shard.
func (i *Injector) awaitServiceWithout(ctx context.Context, zone string) error {
	return i.requireStep(ctx, history.AwaitAvailability, func(ctx context.Context) error {
		return i.Load.WaitUntilServing(ctx, i.listNodes(devcluster.RoleGateway, zone))
	})
}

// suspendProcedures waits for the load's restores and other procedures of several writes, and holds back new ones
// until the fault is removed. The documentation has an operator start them anew after a recovery.
func (i *Injector) suspendProcedures(ctx context.Context, injected *injection) error {
	return i.requireStep(ctx, history.AwaitRecovery, func(ctx context.Context) error {
		resume, err := i.Load.SuspendProcedures(ctx)
		if err == nil {
			injected.undo = func(ctx context.Context) error {
				defer resume()
				return i.requireStep(ctx, history.AwaitRecovery, i.Load.WaitUntilArchived)
			}
		}
		return err
	})
}

// trustDisk has the operator trust one zone's disks while another zone is down. Usually the disks are older, and the writes that
// only they and the absent stores had are lost. The other zones' gateways without a store keep running.
func (i *Injector) trustDisk(ctx context.Context, zone string, injected *injection) error {
	others := listOtherZones(zone)
	trusted, behind := i.listNodes(devcluster.RoleStore, others[0]), i.listNodes(devcluster.RoleStore, others[1])
	isOlder, isVaultBehind, command := i.hasChance(75), i.hasChance(35), append([]string{"cluster", "trust-disk"}, trusted...)
	if i.hasChance(25) {
		command = append(command, "--from-vault")
	}
	injected.Target = fmt.Sprintf("%v (older=%t, vault behind=%t) while %s is down", command[2:], isOlder, isVaultBehind, zone)
	injected.zones, injected.duration = []string{zone}, maximumDuration
	if err := i.suspendProcedures(ctx, injected); err != nil {
		return err
	}
	lossStart := i.Recorder.Now()
	if err := i.saveDisks(ctx, trusted...); err != nil {
		return err
	}
	stopped := behind
	if isVaultBehind {
		stopped = append(stopped, i.listNodes(devcluster.RoleVault, "")...)
	}
	if err := errors.Join(i.killNodes(stopped...), i.awaitServiceWithout(ctx, others[1])); err != nil {
		return err
	}
	wakeup.Sleep(ctx, divergenceTime)
	err := i.killNodes(append(i.listNodes(devcluster.RoleGateway, zone), trusted...)...)
	if isOlder {
		for _, name := range trusted {
			err = errors.Join(err, i.Cluster.RestoreData(name))
		}
	} else {
		lossStart = i.Recorder.Now()
	}
	if err = errors.Join(err, i.startNodes(stopped...), i.bootNodes(trusted...)); err != nil {
		return err
	}
	i.awaitsMerge = true
	return i.overrideQuorum(ctx, injected, lossStart, append(command, "--witness-stopped")...)
}

// forceRecovery destroys the stores of two zones, which have committed writes without the third.
func (i *Injector) forceRecovery(ctx context.Context, zone string, injected *injection) error {
	others := listOtherZones(zone)
	survivors, firstDestroyed := i.listNodes(devcluster.RoleStore, zone), i.listNodes(devcluster.RoleStore, others[0])
	destroyed := slices.Concat(firstDestroyed, i.listNodes(devcluster.RoleStore, others[1]))
	if err := i.suspendProcedures(ctx, injected); err != nil {
		return err
	}
	// Once a quorum with a survivor has committed on every shard, the survivors have every earlier write.
	lossStart := i.Recorder.Now()
	err := errors.Join(i.killNodes(firstDestroyed...), i.awaitServiceWithout(ctx, others[0]), i.startNodes(firstDestroyed...))
	if err != nil {
		return err
	}
	if err := errors.Join(i.awaitRecovery(ctx), i.killNodes(survivors...), i.awaitServiceWithout(ctx, zone)); err != nil {
		return err
	}
	if err := i.destroyNodes(ctx, injected, destroyed); err != nil {
		return err
	}
	if injected.Name == forceWithoutVault {
		return i.overrideQuorum(ctx, injected, lossStart, "recovery", "force", "--without-vault")
	}
	return i.overrideQuorum(ctx, injected, lossStart, "recovery", "force")
}

// rebuildCluster destroys every live node.
func (i *Injector) rebuildCluster(ctx context.Context, _ string, injected *injection) error {
	if err := i.suspendProcedures(ctx, injected); err != nil {
		return err
	}
	lossStart := i.Recorder.Now()
	if err := i.requireStep(ctx, history.AwaitRecovery, i.Load.WaitUntilArchived); err != nil {
		return err
	}
	i.Load.DateRequestIDs()
	if err := i.destroyNodes(ctx, injected, i.listNodes(devcluster.RoleGateway, "")); err != nil {
		return err
	}
	err := i.overrideQuorum(ctx, injected, lossStart, "recovery", "rebuild", "--shards", strconv.Itoa(i.Cluster.Manifest().ShardCount))
	if err != nil || i.Cluster.Manifest().FirstVotersPerZone <= 1 {
		return err
	}
	return i.restoreVotersPerZone(ctx) // A rebuilt cluster has the default.
}

// destroyNodes lets the named nodes take writes, half of the time without the vault, and then replaces their disks.
// It starts every stopped node.
func (i *Injector) destroyNodes(ctx context.Context, injected *injection, names []string) (err error) {
	isVaultBehind := i.hasChance(50)
	if injected.Target = fmt.Sprintf("%v (vault behind=%t)", names, isVaultBehind); isVaultBehind {
		err = i.killNodes(i.listNodes(devcluster.RoleVault, "")...)
	}
	wakeup.Sleep(ctx, divergenceTime)
	err = errors.Join(err, i.killNodes(names...))
	for _, name := range names {
		err = errors.Join(err, i.Cluster.WipeData(name))
	}
	return errors.Join(err, i.startNodes(devcluster.ListNames(i.Cluster.Manifest().Nodes)...))
}

// overrideQuorum runs a command that may lose the writes since lossStart, and completes the recovery as the documentation says.
func (i *Injector) overrideQuorum(ctx context.Context, injected *injection, lossStart history.Time, command ...string) error {
	wakeup.Sleep(ctx, outageTime)
	injected.Loss = &history.Interval{Start: lossStart, End: i.Recorder.Now()}
	return i.requireStep(ctx, history.AwaitRecovery, func(ctx context.Context) error {
		if err := i.repeatCommand(ctx, command...); err != nil {
			return err
		}
		// The checkers require the revocations of every copy from the acceptance on, so all must be reachable by then.
		for _, name := range i.listNodes(devcluster.RoleVault, "") {
			if err := i.Cluster.WaitUntilReady(ctx, name); err != nil {
				return err
			}
		}
		if err := pollUntilSuccess(ctx, func(ctx context.Context) error { return i.advanceRecovery(ctx, &injected.Fault) }); err != nil {
			return err
		}
		openedShards := map[uint32]bool{}
		return pollUntilSuccess(ctx, func(ctx context.Context) error { return i.resolveForks(ctx, openedShards) })
	})
}

// advanceRecovery takes the next step of a recovery, and returns nil if none is left. If the cluster reports a shorter
// interval than fault.Loss, it is held to that.
func (i *Injector) advanceRecovery(ctx context.Context, fault *history.Fault) error {
	var status struct {
		MissingSince time.Time `json:"missing_since"`
		Shards       []struct {
			State string `json:"state"`
		} `json:"shards"`
	}
	if err := i.runCommand(ctx, &status, "recovery", "status"); err != nil {
		return err
	}
	counts := map[string]int{}
	for _, shard := range status.Shards {
		counts[shard.State]++
	}
	pending := fmt.Errorf("the recovery has shards in these states: %v", counts)
	switch {
	case counts["accepted"] == len(status.Shards):
		return nil
	case counts["awaiting_vault"] > 0:
		return errors.Join(pending, i.runCommand(ctx, nil, "recovery", "approve"))
	case counts["accepted"]+counts["quarantined"] == len(status.Shards):
		// A failed attempt to accept may still take effect, so only the time before the first one counts.
		if wakeup.Sleep(ctx, quarantineTime); counts["accepted"] == 0 && fault.QuarantineEnd == 0 {
			fault.Loss.Start = computeLossStart(*fault.Loss, status.MissingSince, i.Recorder.GetWallClockOffset())
			fault.QuarantineEnd = i.Recorder.Now()
		}
		return errors.Join(pending, i.runCommand(ctx, nil, "recovery", "accept", "--missing-since", status.MissingSince.Format(time.RFC3339Nano)))
	default:
		return pending
	}
}

// computeLossStart returns missingSince in the recorder's time, limited to loss. missingSince is a time of the wall clock,
// which is wallClockOffset ahead of the recorder.
func computeLossStart(loss history.Interval, missingSince time.Time, wallClockOffset time.Duration) history.Time {
	return min(max(loss.Start, history.Time(missingSince.UnixNano()).Add(-wallClockOffset)), loss.End)
}

// resolveForks has the vault operator accept the new history of each shard with a fork, once. It returns nil when
// no copy reports a fork and all have archived the present.
func (i *Injector) resolveForks(ctx context.Context, openedShards map[uint32]bool) error {
	var status struct {
		Copies []struct {
			Copy            string    `json:"copy"`
			ArchivedThrough time.Time `json:"archived_through"`
			Alarms          []struct {
				Type  string `json:"type"`
				Shard uint32 `json:"shard"`
			} `json:"alarms"`
		} `json:"copies"`
	}
	err := i.runCommand(ctx, &status, "vault", "status")
	for _, reported := range status.Copies {
		for _, alarm := range reported.Alarms {
			if alarm.Type != "fork" {
				continue
			}
			if err = errors.Join(err, fmt.Errorf("copy=%s has a fork on shard=%d", reported.Copy, alarm.Shard)); !openedShards[alarm.Shard] {
				openErr := i.runCommand(ctx, nil, "vault", "epoch", "open", "--shard", fmt.Sprint(alarm.Shard))
				openedShards[alarm.Shard], err = openErr == nil, errors.Join(err, openErr)
			}
		}
		if time.Since(reported.ArchivedThrough) > outageTime {
			err = errors.Join(err, fmt.Errorf("copy=%s: archived_through=%s, alarms=%v", reported.Copy, reported.ArchivedThrough, reported.Alarms))
		}
	}
	return err
}
