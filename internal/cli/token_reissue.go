package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli/importfile"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/core/token"
)

// maxConcurrentAccounts bounds the records that a reissue reads or recreates at once.
const maxConcurrentAccounts = 32

// reissueOutput is the JSON result of a reissue. The counts include what an earlier run with the same files did.
type reissueOutput struct {
	AccountCount int `json:"account_count"`
	TokenCount   int `json:"token_count"`
	SkippedCount int `json:"skipped_count"`
	problemList
}

func newTokenReissueCommand(app *application) *cobra.Command {
	var outputPath string
	reissuer := &tokenReissuer{accounts: map[string]*reissuedAccount{}, progress: newCountProgress(app, "reissued", "tokens")}
	command := &cobra.Command{
		Use:   "reissue LIST --output FILE",
		Short: "Replace the accounts and tokens of a list of revocations",
		Long: `Issue a new token for each one in LIST, the result of 'tessaly vault revocations', with the same account, scopes,
audiences, document and expiry. A revoked account is deleted and created again under a new UID. Lines with a
skip_reason, and tokens that have expired since or whose parent is revoked, are skipped. A line fails if its record was
deleted, changed or revoked again after the list was made. The revoked secrets stay invalid.

The new secrets go to FILE as JSON Lines, before they are issued. Only its owner can read it. To continue after
an interruption or a failed line, repeat the command with the same FILE: no token is replaced twice. A line then
fails if its replacement is no longer active, as after a restore. Keep FILE.accounts, which lists the replaced accounts.`,
		Example: `  tessaly token reissue revoked.jsonl --output secrets.jsonl`,
		Args:    requireArgument("LIST"),
		RunE: func(command *cobra.Command, args []string) error {
			if reissuer.maxTTL <= 0 {
				return newUsageError("--max-ttl=%s, expected a positive duration", reissuer.maxTTL)
			}
			input, err := app.openInput(args[0])
			if err != nil {
				return err
			}
			defer func() { _ = input.Close() }()
			if reissuer.secrets, err = openSecretFile(outputPath); err != nil {
				return newUsageError("--output: %w", err)
			}
			defer func() { _ = reissuer.secrets.file.Close() }() // Each batch is synced.
			if reissuer.accountLog, err = loadAccountLog(outputPath + accountLogSuffix); err != nil {
				return newUsageError("--output: %w", err)
			}
			return app.runWithClient(func(registryClient *client.Client) error {
				reissuer.client = registryClient
				err := errors.Join(reissuer.reissueLines(command.Context(), importfile.NewLineReader(input)), reissuer.secrets.removeRejected())
				output := &reissuer.output
				if err != nil {
					output.Error = newErrorOutput(err)
				}
				return errors.Join(err, output.firstErr, app.printResult(output, func(text io.Writer) {
					output.printProblems(text)
					_, _ = fmt.Fprintf(text, "Recreated %d accounts and reissued %d tokens; skipped %d, failed %d\n",
						output.AccountCount, output.TokenCount, output.SkippedCount, output.FailedCount)
				}))
			})
		},
	}
	command.Flags().StringVar(&outputPath, "output", "", "the `file` of the new secrets")
	command.Flags().DurationVar(&reissuer.maxTTL, "max-ttl", registry.DefaultLimits().MaxTokenLifetime, "the longest lifetime of a new token")
	command.MarkFlagsOneRequired("output")
	return command
}

// tokenReissuer works through a list in batches.
type tokenReissuer struct {
	client     *client.Client
	secrets    *secretFile
	accountLog *accountLog
	maxTTL     time.Duration
	progress   *countProgress
	output     reissueOutput
	accounts   map[string]*reissuedAccount
}

// reissuedAccount is the live account of a name, or the reason why it can receive no token.
type reissuedAccount struct {
	uid    string
	scopes []string
	// replacedUID is the revoked UID that it stands for, if any.
	replacedUID string
	err         error
}

type reissueLine struct {
	revokedLine
	number   int
	document []byte
	id       token.ID
	// isOutdated is set if the token was deleted, changed or revoked again after the list was made.
	isOutdated bool
	// lacksRestrictions is set if the live record has another parent or kind, as in a list from a vault below format level 5.
	lacksRestrictions bool
}

// lacksRevocation reports whether the list was made before the revocation with this sequence.
func (l *reissueLine) lacksRevocation(sequence uint64) bool {
	return l.ArchivedSequence != 0 && sequence > l.ArchivedSequence
}

func (r *tokenReissuer) reissueLines(ctx context.Context, lines *importfile.LineReader) error {
	var batch []*reissueLine
	for size := 0; lines.Scan(); {
		text := bytes.TrimSpace(lines.GetLine())
		if len(text) == 0 {
			continue
		}
		line, err := parseReissueLine(text, lines.Number)
		switch {
		case err != nil:
			r.output.addProblem(lines.Number, &client.Error{Reason: client.ReasonInvalidArgument, Message: err.Error()})
		case line.SkipReason != "" || line.TokenID != "" && !line.id.Expiry().Time().After(time.Now()):
			r.output.SkippedCount++
		default:
			batch, size = append(batch, line), size+len(text)
		}
		if len(batch) == maxImportBatchCount || size >= maxImportBatchSize {
			if err := r.reissueBatch(ctx, batch); err != nil {
				return err
			}
			batch, size = nil, 0
		}
	}
	if err := lines.GetError(); err != nil {
		return fmt.Errorf("line %d: %w", lines.Number+1, err)
	}
	return r.reissueBatch(ctx, batch)
}

func parseReissueLine(text []byte, number int) (line *reissueLine, err error) {
	line = &reissueLine{number: number}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&line.revokedLine); err != nil || decoder.More() {
		return nil, errors.Join(errors.New("expected one line of 'tessaly vault revocations'"), err)
	}
	if line.SkipReason != "" {
		return line, nil
	}
	if err := importfile.CheckLosslessJSON(text); err != nil {
		return nil, err
	}
	if line.document, err = line.Decode(); err == nil && line.TokenID != "" {
		line.id, err = token.ParseID(line.TokenID)
	}
	return line, errors.Join(err, registry.ValidateName(line.Account))
}

// reissueBatch returns an error only if no further line can succeed.
func (r *tokenReissuer) reissueBatch(ctx context.Context, batch []*reissueLine) error {
	batch, err := r.skipOrphanedTokens(ctx, batch)
	if err != nil {
		return err
	}
	if err := r.markWithdrawnTokens(ctx, batch); err != nil {
		return err
	}
	if err := r.prepareAccounts(ctx, batch); err != nil {
		return err
	}
	var operations []client.Operation
	var numbers []int
	for _, line := range batch {
		account := r.accounts[line.Account]
		err := account.err
		if err == nil && line.AccountUID != account.uid && line.AccountUID != account.replacedUID {
			err = newRejection("account=%q has uid=%s, expected %s; restore it first", line.Account, account.uid, line.AccountUID)
		}
		if line.lacksRestrictions {
			err = newRejection("token_id=%s has a parent, or is a client secret or a federation rule, and its line differs; "+
				"upgrade the vault, and run 'tessaly vault revocations' again", line.TokenID)
		} else if line.isOutdated {
			err = newRejection("token_id=%s was deleted, changed or revoked again after the list was made; "+
				"run 'tessaly vault revocations' again or, to replace it anyway, remove the revision from its line", line.TokenID)
		}
		// A token grants only the scopes that its account still has, but one that names none grants all.
		scopes := slices.DeleteFunc(slices.Clone(line.Scopes), func(scope string) bool { return !slices.Contains(account.scopes, scope) })
		if err == nil && line.TokenID != "" && len(scopes) == 0 && len(line.Scopes) > 0 {
			err = newRejection("account=%q has none of the token's scopes", line.Account)
		}
		switch {
		case err != nil:
			r.output.addProblem(line.number, err)
		case line.TokenID == "":
			r.output.AccountCount++
		default:
			operations, numbers = append(operations, r.buildIssuance(line, scopes)), append(numbers, line.number)
		}
	}
	if err := r.secrets.sync(); err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	results, _ := r.client.WriteBatch(ctx, operations) // Each result has its own error.
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentAccounts)
	for index := range results {
		result := &results[index]
		// One lifetime above the cluster's limit rejects its whole batch.
		if client.ReasonOf(result.Err) == client.ReasonInvalidArgument {
			_, result.Err = r.client.Write(ctx, operations[index])
		}
		if client.ReasonOf(result.Err) == client.ReasonAlreadyExists {
			checks.Go(func() error {
				result.Err = r.checkReplacement(ctx, operations[index].(client.IssueToken).TokenID)
				return nil
			})
		}
	}
	_ = checks.Wait() // Each result has its own error.
	for index, result := range results {
		switch reason := client.ReasonOf(result.Err); {
		case result.Err == nil:
			r.output.TokenCount++
		case isClusterFailure(result.Err):
			return fmt.Errorf("line %d: %w", numbers[index], result.Err)
		default:
			r.output.addProblem(numbers[index], result.Err)
			if id := operations[index].(client.IssueToken).TokenID; reason == client.ReasonInvalidArgument && r.isUnissued(ctx, id) {
				r.secrets.rejectedIDs[id] = true
			}
		}
	}
	r.progress.reportCount(r.output.TokenCount)
	return nil
}

// checkReplacement fails unless the token that an earlier run has issued is still active. Its ID stays used after its removal.
func (r *tokenReissuer) checkReplacement(ctx context.Context, id string) error {
	replacement, err := r.client.GetToken(ctx, id)
	if client.ReasonOf(err) == client.ReasonNotFound || err == nil && replacement.State != client.StateActive {
		return newRejection("the replacement token_id=%s of an earlier run is no longer active, so its secret is invalid; "+
			"to replace it again, reissue this line with a new --output", id)
	}
	return err
}

// isUnissued reports whether the cluster lacks a replacement that the sweep cannot have removed.
func (r *tokenReissuer) isUnissued(ctx context.Context, idText string) bool {
	if id, err := token.ParseID(idText); err != nil || !id.Expiry().Time().After(time.Now()) {
		return false
	}
	_, err := r.client.GetToken(ctx, idText)
	return client.ReasonOf(err) == client.ReasonNotFound
}

// skipOrphanedTokens omits the tokens whose parent is revoked or deleted. No replacement could be valid, and their workloads
// obtain new ones.
func (r *tokenReissuer) skipOrphanedTokens(ctx context.Context, batch []*reissueLine) (kept []*reissueLine, err error) {
	isWithdrawn := map[string]bool{"": false}
	for _, line := range batch {
		if _, isKnown := isWithdrawn[line.ParentTokenID]; !isKnown {
			parent, err := r.client.GetToken(ctx, line.ParentTokenID)
			if isClusterFailure(err) {
				return nil, fmt.Errorf("line %d: %w", line.number, err)
			}
			isWithdrawn[line.ParentTokenID] = parent.State == client.StateRevoked || client.ReasonOf(err) == client.ReasonNotFound
		}
		if isWithdrawn[line.ParentTokenID] {
			r.output.SkippedCount++
		} else {
			kept = append(kept, line)
		}
	}
	return kept, nil
}

func (r *tokenReissuer) markWithdrawnTokens(ctx context.Context, batch []*reissueLine) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentAccounts)
	for _, line := range batch {
		if line.TokenID == "" || line.Revision == 0 {
			continue
		}
		group.Go(func() error {
			live, err := r.client.GetToken(ctx, line.TokenID)
			line.isOutdated = err == nil && (line.lacksRevocation(live.RevocationSequence) || live.Revision != line.Revision && !bytes.Equal(live.Document, line.document))
			line.lacksRestrictions = err == nil && (live.ParentID != line.ParentTokenID || live.ClientSecret != line.ClientSecret || live.FederationRuleName != "")
			// Only the vault can tell the sweep of a replaced account's token from a deletion, which matters until the replacement exists.
			if newID := r.secrets.newIDs[line.TokenID]; newID != "" && client.ReasonOf(err) == client.ReasonNotFound {
				_, err = r.client.GetToken(ctx, newID)
			}
			if client.ReasonOf(err) == client.ReasonNotFound {
				line.isOutdated = true
			} else if err != nil {
				return fmt.Errorf("line %d: %w", line.number, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *tokenReissuer) buildIssuance(line *reissueLine, scopes []string) client.IssueToken {
	expireTime := time.Unix(min(int64(line.id.Expiry()), time.Now().Add(r.maxTTL).Unix()), 0)
	issuance := client.IssueToken{
		Account: line.Account, TokenID: r.secrets.findOrGenerate(line.Account, line.TokenID, expireTime),
		// The client takes only nil for a token that names no scope.
		Scopes: append([]string(nil), scopes...), Audiences: line.Audiences, Document: line.document,
		ClientSecret: line.ClientSecret, ParentID: line.ParentTokenID,
	}
	if registry.HasReservedScope(scopes) {
		issuance.RevocationsPerMinute, issuance.WriteBytesPerMinute = line.RevocationsPerMinute, line.WriteBytesPerMinute
	}
	return issuance
}

func newRejection(format string, args ...any) error {
	return &client.Error{Reason: client.ReasonFailedPrecondition, Message: fmt.Sprintf(format, args...)}
}

// prepareAccounts reads or recreates each account that is new in the batch. An account's line precedes those of its tokens.
func (r *tokenReissuer) prepareAccounts(ctx context.Context, batch []*reissueLine) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentAccounts)
	for _, line := range batch {
		if r.accounts[line.Account] != nil {
			continue
		}
		account := new(reissuedAccount)
		r.accounts[line.Account] = account
		group.Go(func() error {
			live, err := r.client.GetAccount(ctx, line.Account)
			if line.TokenID == "" && (err == nil || client.ReasonOf(err) == client.ReasonNotFound) {
				account.replacedUID = line.AccountUID
				live, err = r.recreateAccount(ctx, line, live)
			}
			if account.uid, account.scopes, account.err = formatUID(live.UID), live.Scopes, err; isClusterFailure(err) {
				return fmt.Errorf("line %d: %w", line.number, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// recreateAccount replaces live, which is zero if the name is free, unless an earlier run has done that.
func (r *tokenReissuer) recreateAccount(ctx context.Context, line *reissueLine, live client.Account) (client.Account, error) {
	var operations []client.Operation
	matchesLine := slices.Equal(live.Scopes, line.Scopes) && bytes.Equal(live.Document, line.document)
	switch {
	case live.UID == 0 && line.Revision != 0:
		return live, newRejection("account=%q was deleted after the list was made; to recreate it anyway, remove the revision from its line", line.Account)
	case live.UID == 0:
	case live.State == client.StateRevoked && formatUID(live.UID) == line.AccountUID:
		if line.lacksRevocation(live.RevocationSequence) || live.Revision != line.Revision && (!matchesLine || live.Disabled != line.Disabled) {
			return live, newRejection("account=%q was changed or revoked again after the list was made; run 'tessaly vault revocations' again", live.Name)
		}
		operations = append(operations, client.DeleteAccount{Name: live.Name, IfRevision: new(live.Revision)})
	case live.State != client.StateRevoked && matchesLine:
		// Without a revision, the vault has recognized a reissue. A run of an earlier release has left only secrets.
		if line.Revision != 0 && !r.accountLog.earlierUIDs[line.AccountUID] && !r.secrets.earlierAccounts[line.Account] {
			return live, newRejection("account=%q was replaced after the list was made, and not by a run with this --output; run 'tessaly vault revocations' again", live.Name)
		}
		return live, nil
	default:
		return live, newRejection("account=%q is now another account, with uid=%s; delete it to recreate the listed one", live.Name, formatUID(live.UID))
	}
	if err := r.accountLog.appendUID(line.AccountUID); err != nil {
		return live, fmt.Errorf("--output: %w", err)
	}
	results, err := r.client.WriteBatch(ctx,
		append(operations, client.CreateAccount{Name: line.Account, Scopes: line.Scopes, Disabled: line.Disabled, Document: line.document}),
		client.WithRequestID(requestid.Generate()+requestid.ReissueSuffix))
	return client.Account{UID: results[len(results)-1].AccountUID, Scopes: line.Scopes}, err
}
