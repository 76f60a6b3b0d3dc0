package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/dataset"
	"github.com/tessaly/registry/internal/devtools/loadgen"
	"github.com/tessaly/registry/internal/devtools/loadgen/benchmark"
)

const (
	billingPrefix       = "billing/"
	billingAccountCount = 3000
	readerCount         = 16
	// The job damages one batch per deleteInterval.
	batchSize           = 100
	deleteInterval      = 60 * time.Millisecond
	archivePollInterval = 100 * time.Millisecond
	// deniedExitCode is the exit code of a command whose credential is refused.
	deniedExitCode = 4
)

// backgroundWorkload is light enough for two cores.
var backgroundWorkload = loadgen.Workload{CheckRate: 2000, WriteRate: 50, DocumentBytes: 1 << 10}

// recoverySteps show that a restore undoes a mass deletion but no revocation, and that the vault is out of the
// live operator's reach.
var recoverySteps = []step{
	{"Create accounts with tokens, and start background traffic", (*scenario).createBillingAccounts},
	{"A runaway job with an admin token overwrites and deletes them", (*scenario).runRunawayJob},
	{"Revoke a token of a deleted account", (*scenario).revokeLeakedToken},
	{"The vault's timeline shows when it began", (*scenario).showTimeline},
	{"Restore the accounts while the traffic continues", (*scenario).restoreAccounts},
	{"The revoked token stays revoked", (*scenario).checkRestoredTokens},
	{"The vault refuses the live operator's credential", (*scenario).checkVaultRefusal},
}

// recoveryState is what recoverySteps share.
type recoveryState struct {
	// tokens has one token for each account. The first is revoked between the deletion and the restore.
	tokens        []client.BatchResult
	jobPrincipal  string
	firstDeletion time.Time
	lastWrite     time.Time
	targetTime    time.Time

	target  *benchmark.Target
	callers *benchmark.CallerSet
	load    *loadgen.Load
}

// billingData gives every account a name, scopes and a document of its own.
var billingData = dataset.Generator{Seed: 1, Prefix: billingPrefix}

func buildOperations(first, count int, build func(account int) client.Operation) []client.Operation {
	operations := make([]client.Operation, count)
	for offset := range operations {
		operations[offset] = build(first + offset)
	}
	return operations
}

func (s *scenario) createBillingAccounts(ctx context.Context) (err error) {
	documentBytes := 0
	for first := 0; first < billingAccountCount; first += batchSize {
		if _, err := s.gateways["a1"].WriteBatch(ctx, buildOperations(first, batchSize, func(account int) client.Operation {
			document := billingData.Document(uint64(account))
			documentBytes += len(document)
			return client.CreateAccount{Name: billingData.AccountName(account), Scopes: billingData.AccountScopes(account, 0), Document: document}
		})); err != nil {
			return err
		}
	}
	if s.recovery.tokens, err = s.gateways["a1"].WriteBatch(ctx, buildOperations(0, billingAccountCount, func(account int) client.Operation {
		return client.IssueToken{Account: billingData.AccountName(account)}
	})); err != nil {
		return err
	}
	s.printObservation("%d accounts under %s, each with a token, and %d MB of documents from JSON to random bytes", billingAccountCount, billingPrefix, documentBytes/1e6)
	return s.startTraffic(ctx)
}

func (s *scenario) startTraffic(ctx context.Context) (err error) {
	r, options := &s.recovery, benchmark.StandardOptions()
	options.Dataset.Kind, options.Dataset.AccountCount, options.Dataset.TokenCount = loadgen.DatasetVaried, 200, 3000
	if r.target, err = benchmark.OpenLocalTarget(ctx, s.cluster); err != nil {
		return err
	}
	model, err := r.target.Preload(ctx, &options)
	if err != nil {
		return err
	}
	if r.callers, err = r.target.OpenCallers(ctx, model.Dataset(), options.Callers); err != nil {
		return err
	}
	if r.load, err = loadgen.Start(model, backgroundWorkload, r.callers.Callers, time.Now()); err != nil {
		return err
	}
	s.printObservation("%d checks and %d writes per second on other accounts, with every answer verified", backgroundWorkload.CheckRate, backgroundWorkload.WriteRate)
	return nil
}

// stopTraffic releases what startTraffic has opened. The result is nil if no load was running. A wrong answer
// is an error, so that it is reported also after an interrupt or a failed step.
func (r *recoveryState) stopTraffic() (result *loadgen.Result, err error) {
	if r.load != nil {
		if result = r.load.Stop(); len(result.WrongExamples) > 0 {
			err = fmt.Errorf("background traffic: wrong_count=%d, expected 0: %q", result.Series().Sum().WrongCount, result.WrongExamples)
		}
	}
	if r.callers != nil {
		err = errors.Join(err, r.callers.Close())
	}
	if r.target != nil {
		err = errors.Join(err, r.target.Close())
	}
	r.load, r.callers, r.target = nil, nil, nil
	return result, err
}

// openJobClient returns a client with a new admin token that may write under billingPrefix.
func (s *scenario) openJobClient(ctx context.Context) (*client.Client, error) {
	const name = "ops/cleanup-job"
	scopes := []string{"tessaly:write:" + billingPrefix}
	results, err := s.gateways["a1"].WriteBatch(ctx, []client.Operation{client.CreateAccount{Name: name, Scopes: scopes}, client.IssueToken{Account: name, Scopes: scopes}})
	if err != nil {
		return nil, err
	}
	options, err := client.LoadProfile(s.cluster.ClientConfigFile())
	if err != nil {
		return nil, err
	}
	options.TLS.Certificates, options.TLS.GetClientCertificate = nil, nil
	options.AdminToken, options.RequestTimeout, s.recovery.jobPrincipal = results[1].Token, stepTimeout, "token:"+results[1].TokenID
	return client.New(options)
}

func (s *scenario) runRunawayJob(ctx context.Context) error {
	job, err := s.openJobClient(ctx)
	if err != nil {
		return err
	}
	defer job.Close()
	startTime := time.Now()
	for first := 0; first < billingAccountCount; first += batchSize {
		// Without the overwrite, the shards would still have the documents of the deleted accounts.
		results, err := job.WriteBatch(ctx, slices.Concat(buildOperations(first, batchSize, func(account int) client.Operation {
			return client.UpdateAccount{Name: billingData.AccountName(account), Document: new([]byte("{}"))}
		}), buildOperations(first, batchSize, func(account int) client.Operation {
			return client.DeleteAccount{Name: billingData.AccountName(account)}
		})))
		if err != nil {
			return err
		}
		if first == 0 {
			s.recovery.firstDeletion = slices.MinFunc(results, func(left, right client.BatchResult) int { return left.CommitTime.Compare(right.CommitTime) }).CommitTime
		}
		time.Sleep(deleteInterval)
	}
	s.printObservation("%s overwrote and deleted %d accounts in %s", s.recovery.jobPrincipal, billingAccountCount, time.Since(startTime).Round(time.Millisecond))
	return s.verifyChecks(ctx, "ordinary", s.recovery.tokens[1].Token, resultAccountDeleted, "a1", "b1", "c1")
}

func (s *scenario) revokeLeakedToken(ctx context.Context) error {
	leaked := s.recovery.tokens[0]
	if err := s.revokeToken(ctx, "leaked", leaked.TokenID, "b1"); err != nil {
		return err
	}
	s.recovery.lastWrite = time.Now()
	return s.verifyChecks(ctx, "leaked", leaked.Token, resultRevoked, "a1", "b1", "c1")
}

func (s *scenario) showTimeline(ctx context.Context) error {
	var timeline struct {
		ArchivedThrough  time.Time `json:"archived_through"`
		SuspectPrincipal string    `json:"suspect_principal"`
		SuggestedTime    time.Time `json:"suggested_time"`
	}
	args := []string{"vault", "timeline", "--prefix", billingPrefix}
	for ; timeline.ArchivedThrough.Before(s.recovery.lastWrite); time.Sleep(archivePollInterval) {
		output, err := s.runCommand(ctx, 0, append(args, "--json")...)
		if err == nil {
			err = json.Unmarshal([]byte(output), &timeline)
		}
		if err != nil {
			return err
		}
	}
	if err := s.showCommand(ctx, args...); err != nil {
		return err
	}
	expectedTime := s.recovery.firstDeletion.Add(-time.Nanosecond)
	if timeline.SuspectPrincipal != s.recovery.jobPrincipal || !timeline.SuggestedTime.Equal(expectedTime) {
		return fmt.Errorf("suspect_principal=%q suggested_time=%s, expected %q and %s", timeline.SuspectPrincipal, timeline.SuggestedTime, s.recovery.jobPrincipal, expectedTime)
	}
	s.recovery.targetTime = timeline.SuggestedTime
	return nil
}

func (s *scenario) restoreAccounts(ctx context.Context) error {
	if err := s.showCommand(ctx, "restore", "run", "--yes", "--prefix", billingPrefix, "--to", s.recovery.targetTime.Format(time.RFC3339Nano)); err != nil {
		return err
	}
	result, err := s.recovery.stopTraffic()
	if err != nil {
		return err
	}
	traffic := benchmark.ComputeTrafficFigures(result.Series())
	if traffic.CheckCount == traffic.FailedCheckCount {
		return fmt.Errorf("background traffic: all of check_count=%d failed: %q", traffic.CheckCount, result.FailureExamples)
	}
	s.printObservation("background traffic: %d checks and %d writes, %d wrong, %d failed, check p99 %.1f ms",
		traffic.CheckCount, traffic.WriteCount, traffic.WrongCount, traffic.FailedCount, traffic.CheckP99)
	return nil
}

func (s *scenario) checkRestoredTokens(ctx context.Context) error {
	readers, readContext := errgroup.WithContext(ctx)
	readers.SetLimit(readerCount)
	for account := range s.recovery.tokens {
		readers.Go(func() error { return s.checkRestoredAccount(readContext, account) })
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	s.printObservation("all %d accounts are back, and every document is identical", billingAccountCount)
	s.printObservation("the %d tokens that did not leak are valid again", billingAccountCount-1)
	return s.verifyChecks(ctx, "leaked", s.recovery.tokens[0].Token, resultRevoked, "a1", "b1", "c1")
}

func (s *scenario) checkRestoredAccount(ctx context.Context, account int) error {
	name := billingData.AccountName(account)
	restored, err := s.gateways["a1"].GetAccount(ctx, name)
	if err != nil {
		return err
	} else if !bytes.Equal(restored.Document, billingData.Document(uint64(account))) {
		return fmt.Errorf("account=%s: the document of size=%d differs from that before the damage", name, len(restored.Document))
	}
	if account == 0 {
		return nil
	}
	result, err := s.checkUntilAnswered(ctx, "c1", s.recovery.tokens[account].Token)
	if err != nil {
		return fmt.Errorf("check the token of account=%s: %w", name, err)
	} else if !result.Valid || result.Account != name || !slices.Equal(result.Scopes, billingData.AccountScopes(account, 0)) {
		return fmt.Errorf("check the token of account=%s: valid=%t account=%q scopes=%q reason=%s, expected valid with the account's scopes",
			name, result.Valid, result.Account, result.Scopes, result.Reason)
	}
	return nil
}

func (s *scenario) checkVaultRefusal(ctx context.Context) error {
	profile, err := config.LoadProfile(s.cluster.VaultClientConfigFile())
	if err != nil {
		return err
	}
	manifest, path := s.cluster.Manifest(), filepath.Join(s.cluster.Directory(), "live-operator-at-vault.toml")
	profile.CertificateFile, profile.KeyFile = manifest.OperatorCertificateFile, manifest.OperatorKeyFile
	if err := config.Write(path, profile); err != nil {
		return err
	}
	for _, commandLine := range []string{"vault status", "vault epoch open --yes", "restore plan --prefix " + billingPrefix + " --to " + s.recovery.targetTime.Format(time.RFC3339Nano)} {
		if _, err := s.runCommand(ctx, deniedExitCode, append(strings.Fields(commandLine), "--vault-config", path)...); err != nil {
			return err
		}
		s.printObservation("tessaly %s: refused, exit code %d", commandLine, deniedExitCode)
	}
	if _, err := s.runCommand(ctx, 0, "vault", "verify"); err != nil {
		return err
	}
	s.printObservation("with the vault operator's credential, tessaly vault verify finds every copy intact")
	return nil
}

// runCommand runs a command with both profiles, which args may override, and returns its standard output.
func (s *scenario) runCommand(ctx context.Context, expectedExitCode int, args ...string) (string, error) {
	var stdout, stderr bytes.Buffer
	globalArgs := []string{"--config", s.cluster.ClientConfigFile(), "--timeout", stepTimeout.String()}
	if !slices.Contains(args, "--vault-config") {
		globalArgs = append(globalArgs, "--vault-config", s.cluster.VaultClientConfigFile())
	}
	if exitCode := s.command(ctx, append(globalArgs, args...), strings.NewReader(""), &stdout, &stderr); exitCode != expectedExitCode {
		return "", fmt.Errorf("tessaly %s: exit_code=%d, expected %d: %s", strings.Join(args, " "), exitCode, expectedExitCode, &stderr)
	}
	return stdout.String(), nil
}

// showCommand runs a command that must succeed, and prints it with its output.
func (s *scenario) showCommand(ctx context.Context, args ...string) error {
	s.printObservation("$ tessaly %s", strings.Join(args, " "))
	output, err := s.runCommand(ctx, 0, args...)
	for line := range strings.Lines(output) {
		if line = strings.TrimRight(line, " \n"); line != "" {
			s.printObservation("  %s", line)
		}
	}
	return err
}
