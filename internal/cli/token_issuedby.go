package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/operator/eventfeed"
)

const (
	revocationsPerBatch = 1000
	// maxIssuerPasses bounds the searches for tokens that were issued during the previous pass.
	maxIssuerPasses = 10
	// A dry run reads the records of its first tokens. Reading all of 100,000 took seven times as long as listing them.
	maxTokenReads, maxParallelTokenReads = 1000, 64
)

type issuerFlags struct {
	principal, since              string
	isDryRun, isCertificateDenied bool
}

// issuerRevocationOutput is the JSON result of token revoke --issued-by. It omits the tokens that have expired.
type issuerRevocationOutput struct {
	Principal        string              `json:"principal"`
	PrincipalAccount string              `json:"principal_account,omitempty"`
	Since            timestamp           `json:"since"`
	DryRun           bool                `json:"dry_run"`
	TokenCount       int                 `json:"token_count"`
	RevokedCount     int                 `json:"revoked_count"`
	Tokens           []issuedTokenOutput `json:"tokens"`
	Gaps             []eventGap          `json:"gaps"`
	CommitTime       timestamp           `json:"commit_time"`
	// MatchedNothing is set if the principal has issued no unexpired token since then.
	MatchedNothing bool `json:"matched_nothing,omitempty"`
	// EarlierWrites has the principal's issuances before Since. Only a dry run searches for them.
	EarlierWrites *earlierWritesOutput `json:"earlier_writes,omitempty"`
}

type issuedTokenOutput struct {
	TokenID         string    `json:"token_id"`
	Account         string    `json:"account"`
	IssueTime       timestamp `json:"issue_time"`
	IssuedBy        string    `json:"issued_by"`
	ReplacedTokenID string    `json:"replaced_token_id,omitempty"`
	// Only a dry run reads Kind and State. State is "absent" without a record, and empty if that was not read.
	Kind  string `json:"kind,omitempty"`
	State string `json:"state,omitempty"`
}

// issuerRevocation is one run of token revoke --issued-by.
type issuerRevocation struct {
	*restoreSession
	flags    *issuerFlags
	tracer   *eventfeed.IssuanceTracer
	nextTime int64
	output   issuerRevocationOutput
}

func runIssuerRevocation(ctx context.Context, app *application, flags *issuerFlags) error {
	if err := registry.ValidatePrincipalName(flags.principal); err != nil {
		return withExitCode(exitUsage, err)
	} else if registry.IsRestorePrincipal(flags.principal) {
		return newUsageError("--issued-by=%s is a restore, which issues no token", flags.principal)
	}
	since, err := parseCommitTime("since", flags.since)
	if err != nil {
		return err
	}
	return app.runRestoreSession(bothAuthorities, func(s *restoreSession) error {
		r := &issuerRevocation{restoreSession: s, flags: flags, tracer: s.vault.newIssuanceTracer(app.timeout, flags.principal), nextTime: since}
		r.output = issuerRevocationOutput{
			Principal: flags.principal, Since: timestamp(time.Unix(0, since)), DryRun: flags.isDryRun, Tokens: []issuedTokenOutput{}, Gaps: []eventGap{},
		}
		if _, err := app.loadOperatorCredentials(); err != nil {
			return err
		} else if err := r.requireWithdrawnPrincipal(ctx); err != nil && (!flags.isDryRun || getExitCode(err) != exitFailure) {
			return err
		} else if err != nil {
			app.printProgress("Warning: without --dry-run, the command is refused: %v", err)
		}
		if err := r.revokeAll(ctx); err != nil {
			return err
		} else if err := r.reportEmptyResult(ctx); err != nil {
			return err
		}
		if flags.isDryRun {
			r.describePrincipal(ctx)
			r.describeTokens(ctx)
		}
		if err := app.printResult(r.output, r.output.printText); err != nil || len(r.output.Gaps) == 0 {
			return err
		}
		return withExitCode(exitUnavailable, errors.New("the vault lacks part of the interval, so the principal may have issued further tokens; see 'tessaly vault status'"))
	})
}

// describePrincipal adds to a dry run what shows whether the operator has selected the intended principal and time.
func (r *issuerRevocation) describePrincipal(ctx context.Context) {
	accounts := newPrincipalAccounts(r.vault, r.app.timeout)
	accounts.load(ctx, []string{r.flags.principal})
	r.output.PrincipalAccount = accounts.get(r.flags.principal)
	since := time.Time(r.output.Since)
	before := client.Restore{TargetTime: since.Add(-time.Nanosecond), ChangedBy: r.flags.principal}
	found, err := callFirstCopy(ctx, r.vault, r.app.timeout,
		bindRestoreMethod(vaultv1.RestoreServiceClient.FindEarlierWrites, &vaultv1.FindEarlierWritesRequest{Specification: before.BuildSpecification()}))
	if found != nil {
		found.Series = slices.DeleteFunc(found.GetSeries(), func(series *vaultv1.EarlierWriteSeries) bool {
			return !eventfeed.IsIssuingOperation(series.GetOperation()) || !series.GetFirstCommitTime().AsTime().Before(since)
		})
	}
	r.output.EarlierWrites = newEarlierWritesOutput(found, err)
}

// describeTokens adds the kinds and states of the live records. It stops at the first failure, which does not prevent a revocation.
func (r *issuerRevocation) describeTokens(ctx context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelTokenReads)
	for index := 0; index < min(len(r.output.Tokens), maxTokenReads) && ctx.Err() == nil; index++ {
		issued := &r.output.Tokens[index]
		group.Go(func() error {
			record, err := r.live.GetToken(ctx, issued.TokenID)
			if client.ReasonOf(err) == client.ReasonNotFound {
				issued.State = "absent"
			} else if err != nil {
				return err
			} else {
				issued.Kind, issued.State = newTokenOutput(record).formatKind(), formatState(record.State)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		r.app.printProgress("Warning: the kind and state of some tokens are unknown: %v", err)
	}
}

// reportEmptyResult sets MatchedNothing, and fails if the principal is the cause.
func (r *issuerRevocation) reportEmptyResult(ctx context.Context) error {
	if r.output.MatchedNothing = r.output.TokenCount == 0 && len(r.output.Gaps) == 0; !r.output.MatchedNothing {
		return nil
	}
	return r.vault.requireKnownPrincipal(ctx, r.app.timeout, r.flags.principal)
}

// requireWithdrawnPrincipal fails while the principal can issue more tokens.
func (r *issuerRevocation) requireWithdrawnPrincipal(ctx context.Context) error {
	switch kind, name, _ := strings.Cut(r.flags.principal, ":"); kind {
	case "token":
		record, err := r.live.GetToken(ctx, name)
		if client.ReasonOf(err) == client.ReasonNotFound {
			return nil
		} else if err != nil || !isUsableState(record.State) {
			return err
		}
		return fmt.Errorf("principal=%s is still valid, and could issue more tokens; first run 'tessaly token revoke %s'", r.flags.principal, name)
	case "federation":
		ruleName, _, _ := strings.Cut(name, ":")
		for rule, err := range r.live.ListFederationRules(ctx) {
			if err != nil {
				return err
			} else if rule.Name == ruleName && isUsableState(rule.State) {
				return fmt.Errorf("principal=%s can still obtain tokens; run 'tessaly federation revoke %s', which also revokes them", r.flags.principal, ruleName)
			}
		}
	default:
		// A deny list names a certificate by its serial number or key, so nothing tells whether a name has another certificate.
		if !r.flags.isCertificateDenied {
			return fmt.Errorf("principal=%s can write until its certificates are on every node's deny list; then pass --certificate-denied", r.flags.principal)
		}
	}
	return nil
}

func isUsableState(state client.RecordState) bool {
	return state == client.StateActive || state == client.StateQuarantined
}

// revokeAll searches again after each pass, because a token can be rotated or used until its revocation commits.
func (r *issuerRevocation) revokeAll(ctx context.Context) error {
	for pass := range maxIssuerPasses {
		tokens, err := r.findTokens(ctx)
		if err != nil || len(tokens) == 0 || r.flags.isDryRun {
			return err
		}
		if pass == 0 {
			if err := r.app.confirm(ctx, "Permanently revoke %d tokens that descend from %s? No restore can undo this.", len(tokens), r.flags.principal); err != nil {
				return err
			}
		}
		if err := r.revokeTokens(ctx, tokens); err != nil {
			return fmt.Errorf("revoked %d of %d tokens; the command is safe to repeat: %w", r.output.RevokedCount, r.output.TokenCount, err)
		}
	}
	return fmt.Errorf("revoked %d tokens, but more are still being issued, so principal=%s can probably still write", r.output.RevokedCount, r.flags.principal)
}

// findTokens returns the unexpired tokens from nextTime through every write that has been acknowledged.
func (r *issuerRevocation) findTokens(ctx context.Context) ([]issuedTokenOutput, error) {
	horizon, err := r.vault.getEventHorizon(ctx, r.app.timeout, true)
	if err != nil {
		return nil, err
	}
	end := horizon.GetTime().AsTime()
	if len(r.output.Tokens) == 0 && r.nextTime > end.UnixNano() {
		return nil, newUsageError("--since=%s is in the future", r.output.Since)
	}
	found, err := r.tracer.Trace(ctx, eventfeed.Query{
		ShardCount: horizon.GetShardCount(), Start: eventfeed.Cursor{CommitTime: r.nextTime}, EndTime: end.UnixNano(), StallTimeout: r.app.timeout,
	})
	if err != nil {
		return nil, err
	}
	tokens := convertAll(slices.DeleteFunc(found.Issuances, func(event *vaultv1.Event) bool {
		return time.Time(getExpireTime(event.GetTokenId())).Before(end.Add(-expiryMargin))
	}), func(event *vaultv1.Event) issuedTokenOutput {
		return issuedTokenOutput{
			TokenID: event.GetTokenId(), Account: event.GetAccount(), IssueTime: timestamp(time.Unix(0, event.GetCommitTime())),
			IssuedBy: event.GetPrincipal(), ReplacedTokenID: event.GetReplacedTokenId(),
		}
	})
	r.nextTime, r.output.Tokens = max(r.nextTime, end.UnixNano()+1), append(r.output.Tokens, tokens...)
	r.output.TokenCount, r.output.Gaps = len(r.output.Tokens), append(r.output.Gaps, convertAll(found.Gaps, newEventGap)...)
	return tokens, nil
}

// expiryMargin keeps a token that has expired only by the vault's clock.
const expiryMargin = time.Hour

func (r *issuerRevocation) revokeTokens(ctx context.Context, tokens []issuedTokenOutput) error {
	progress := newCountProgress(r.app, "revoked", "tokens")
	for batch := range slices.Chunk(tokens, revocationsPerBatch) {
		results, err := r.live.WriteBatch(ctx, convertAll(batch, func(issued issuedTokenOutput) client.Operation { return client.RevokeToken{TokenID: issued.TokenID} }))
		for _, result := range results {
			if result.Err == nil {
				r.output.RevokedCount++
			}
			if result.CommitTime.After(time.Time(r.output.CommitTime)) {
				r.output.CommitTime = timestamp(result.CommitTime)
			}
		}
		if err != nil {
			return err
		}
		progress.reportCount(r.output.RevokedCount)
	}
	return nil
}

func (o issuerRevocationOutput) printText(output io.Writer) {
	if o.DryRun {
		printTable(output, []string{"TOKEN_ID", "ACCOUNT", "ISSUED", "BY", "STATE", "KIND"}, convertAll(o.Tokens, func(issued issuedTokenOutput) []string {
			return []string{issued.TokenID, issued.Account, issued.IssueTime.String(), issued.IssuedBy, issued.State, issued.Kind}
		}))
		_, _ = fmt.Fprintf(output, "Would revoke %d tokens\n", o.TokenCount)
	} else {
		_, _ = fmt.Fprintf(output, "Revoked %d tokens\n", o.RevokedCount)
	}
	if o.MatchedNothing {
		_, _ = fmt.Fprintln(output, "Nothing matched: the principal has issued no unexpired token since that time.")
	}
	printFields(output, field{"issued by", accountsByPrincipal{o.Principal: o.PrincipalAccount}.describe(o.Principal)}, field{"since", o.Since.String()}, field{"commit_time", o.CommitTime.String()})
	o.EarlierWrites.printText(output, nil, func(since timestamp) string { return "--since " + since.String() })
	printRestoreList(output, []string{"SHARD WITH A GAP", "REASON", "START", "END"}, 0, convertAll(o.Gaps, func(gap eventGap) []string {
		return []string{fmt.Sprint(gap.Shard), gap.Reason, gap.Start.String(), gap.End.String()}
	}))
}
