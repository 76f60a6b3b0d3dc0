package write

import (
	"context"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/batchlimit"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/routing"
)

// ImportTokens is that method of the registry service.
func (r *Request) ImportTokens(ctx context.Context, request *tessalyv1.ImportTokensRequest) (*tessalyv1.ImportTokensResponse, error) {
	if err := r.confirmAuthorization(ctx); err != nil {
		return nil, err
	}
	writer, principal := r.writer, r.principal
	access := registry.NewAccess(principal)
	if err := access.RequireOperator("import tokens"); err != nil {
		writer.options.RecordDenials(principal.GetName(), 1, err.Error())
		return nil, err
	}
	if err := registry.ValidateImport(request); err != nil {
		return nil, err
	}
	if err := writer.checkConnectionAge(ctx, r.arrival); err != nil {
		return nil, err
	}
	sender := &writeSender{Request: *r, class: writer.admission.Writes, size: request.SizeVT()}
	err := sender.admitBatch(ctx, batchlimit.ImportStepCount*len(request.GetTokens()))
	if err != nil {
		return nil, err
	}
	defer func() { sender.releaseAdmission(err) }()
	if sender.reserved, err = writer.admission.Admit(ctx, sender.class, principal, sender.size); err != nil {
		return nil, err
	}
	batch := importBatch{sender: sender, tokens: request.GetTokens()}
	if err = batch.run(ctx, request.GetDryRun()); err != nil {
		return nil, err
	}
	return &tessalyv1.ImportTokensResponse{Results: batch.results}, nil
}

// importBatch is the state of one ImportTokens call. tokens, ids, aliasEpochs and results have the same indexes.
type importBatch struct {
	sender *writeSender
	tokens []*tessalyv1.ImportedToken
	ids    []token.ID
	// aliasEpochs holds the latest epoch that the shard of each alias has reported.
	aliasEpochs []uint64
	results     []*tessalyv1.WriteResult
	// pending holds the indexes of the tokens that the next step is for.
	pending []int
	// mayHaveWritten is set once a step that writes has been sent.
	mayHaveWritten bool
}

// run takes three steps, each of which can be repeated. The account's shard validates a token, so that a mistake binds
// no alias. The digest's shard then commits the alias, and the account's shard the token.
func (b *importBatch) run(ctx context.Context, isDryRun bool) error {
	b.ids, b.results, b.pending = make([]token.ID, len(b.tokens)), make([]*tessalyv1.WriteResult, len(b.tokens)), make([]int, len(b.tokens))
	b.aliasEpochs = make([]uint64, len(b.tokens))
	for index := range b.sender.iterateForCompression(len(b.tokens)) {
		var err error
		if b.ids[index], err = registry.PrepareImport(b.tokens[index]); err != nil {
			return apierror.New(apierror.ReasonOf(err), "tokens[%d]: %v", index, err)
		}
		b.pending[index] = index
	}
	var expired []int
	// An existing token continues too, because a recovery may have lost its alias.
	err := b.runStep(ctx, importStep{isDryRun: true}, func(index int, result *tessalyv1.WriteResult) bool {
		b.results[index] = result
		isExpired := result.GetImportOutcome() == tessalyv1.ImportOutcome_IMPORT_OUTCOME_EXPIRED
		if isExpired {
			expired = append(expired, index)
		}
		return !isExpired
	})
	if err == nil {
		err = b.bindAliases(ctx, isDryRun)
	}
	if err == nil {
		err = b.checkExpiredSecrets(ctx, expired)
	}
	if err == nil {
		err = b.writeTokens(ctx)
	}
	if err != nil && b.mayHaveWritten {
		return newIncompleteImportError(err)
	}
	for index, result := range b.results {
		if err == nil && result.GetError() == nil {
			result.TokenId = b.ids[index].String()
		}
	}
	return err
}

// checkExpiredSecrets rejects each expired token whose secret is imported under another ID, which may be valid.
func (b *importBatch) checkExpiredSecrets(ctx context.Context, expired []int) error {
	unexpired := b.pending
	b.pending = expired
	err := b.runStep(ctx, importStep{isAlias: true, isDryRun: true}, func(int, *tessalyv1.WriteResult) bool { return false })
	b.pending = unexpired
	return err
}

// writeTokens is the last step. Its failure is no rejection, because the token's alias stays.
func (b *importBatch) writeTokens(ctx context.Context) error {
	bound, isWritten := slices.Clone(b.pending), make(map[token.ID]bool)
	err := b.runStep(ctx, importStep{}, func(index int, result *tessalyv1.WriteResult) bool {
		b.results[index], isWritten[b.ids[index]] = result, true
		return false
	})
	for _, index := range bound {
		// The alias may be that of another token of this call, with other scopes or audiences.
		if failure := apierror.FromProto(b.results[index].GetError()); failure != nil && !isWritten[b.ids[index]] {
			b.results[index] = &tessalyv1.WriteResult{Error: apierror.ToProto(newIncompleteImportError(failure))}
		}
	}
	return err
}

func newIncompleteImportError(cause error) error {
	return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the secret may be bound to its account and expire_time without a token; repeat the import: %v", cause)
}

// bindAliases leaves those tokens pending that are still to be written. A recovered shard may have lost an alias, so it
// first asks for a search, and does so again only if it is recovered meanwhile.
func (b *importBatch) bindAliases(ctx context.Context, isDryRun bool) (err error) {
	var bound []int
	for err == nil && len(b.pending) > 0 {
		err = b.runStep(ctx, importStep{isAlias: true, isDryRun: isDryRun}, func(index int, result *tessalyv1.WriteResult) bool {
			b.aliasEpochs[index] = result.GetImportStep().GetAliasEpoch()
			switch outcome := b.results[index].GetImportOutcome(); {
			case result.GetImportStep().GetNeedsSearch():
				return true
			case result.GetImportOutcome() == tessalyv1.ImportOutcome_IMPORT_OUTCOME_REVOKED:
				b.results[index] = result
			case !isDryRun && outcome != tessalyv1.ImportOutcome_IMPORT_OUTCOME_EXISTING && outcome != tessalyv1.ImportOutcome_IMPORT_OUTCOME_DELETED:
				bound = append(bound, index)
			}
			return false
		})
		if err == nil {
			err = b.searchShards(ctx, isDryRun)
		}
	}
	slices.Sort(bound)
	b.pending = bound
	return err
}

// searchShards rejects each pending token whose secret some shard knows under another ID. It asks one shard at a time,
// so that it needs no more memory than any other step.
func (b *importBatch) searchShards(ctx context.Context, isDryRun bool) (err error) {
	// A shard's number is one of its slots.
	for shard := 0; err == nil && shard < len(b.sender.writer.getShards()) && len(b.pending) > 0; shard++ {
		err = b.runStep(ctx, importStep{isSearch: true, searchedSlot: token.Slot(shard), isDryRun: isDryRun}, func(int, *tessalyv1.WriteResult) bool { return true })
	}
	return err
}

// importStep writes or validates the token, unless isAlias or isSearch is set.
type importStep struct {
	isAlias, isSearch, isDryRun bool
	searchedSlot                token.Slot
}

// runStep sends one step for the pending tokens. A token stays pending if its result has no error and consume returns true.
func (b *importBatch) runStep(ctx context.Context, step importStep, consume func(index int, result *tessalyv1.WriteResult) bool) error {
	operations, prepared := make([]*tessalyv1.Operation, len(b.pending)), make([]registry.Prepared, len(b.pending))
	shardCount := uint32(len(b.sender.writer.getShards()))
	if shardCount == 0 {
		return routing.ErrNotFresh
	}
	for position, index := range b.pending {
		aliasSlot := b.ids[index].Digest().Slot()
		message := &tessalyv1.ImportStep{
			TokenId: b.ids[index][:], DryRun: step.isDryRun, Search: step.isSearch, AliasShard: aliasSlot.Shard(shardCount), AliasEpoch: b.aliasEpochs[index],
		}
		switch {
		case step.isAlias:
			prepared[position].Slot = aliasSlot
		case step.isSearch:
			prepared[position].Slot = step.searchedSlot
		default:
			message.Token, prepared[position].Slot = b.tokens[index], b.ids[index].Slot()
		}
		operations[position] = &tessalyv1.Operation{Kind: &tessalyv1.Operation_ImportStep{ImportStep: message}}
	}
	results, err := b.sender.sendIdempotent(ctx, operations, prepared)
	b.mayHaveWritten = b.mayHaveWritten || !step.isDryRun && len(results) > 0
	remaining := b.pending[:0]
	for position, result := range results {
		index := b.pending[position]
		if step == (importStep{}) {
			b.sender.writer.metrics.countOperation(operations[position], result)
		}
		if result.GetError() != nil {
			b.results[index] = result
		} else if consume(index, result) {
			remaining = append(remaining, index)
		}
	}
	b.pending = remaining
	return err
}
