package gateway

import (
	"cmp"
	"context"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/registry"
	"github.com/tessaly/registry/internal/token"
)

func (s registryService) ImportTokens(ctx context.Context, request *tessalyv1.ImportTokensRequest) (*tessalyv1.ImportTokensResponse, error) {
	g := s.gateway
	principal, arrival, err := s.beginWrite(ctx)
	if err != nil {
		return nil, err
	}
	access := registry.NewAccess(principal)
	if err := access.RequireOperator("import tokens"); err != nil {
		return nil, g.metrics.denials.recordError(principal.GetName(), err)
	}
	if err := cmp.Or(registry.ValidateImport(request), g.checkFormatLevel(logentry.AliasFormatLevel)); err != nil {
		return nil, err
	}
	sender := &writeSender{gateway: g, principal: principal, arrival: arrival, class: g.admission.writes, size: request.SizeVT()}
	reserved, err := g.admission.admit(ctx, sender.class, principal, sender.size)
	if err != nil {
		return nil, err
	}
	defer reserved.release()
	batch := importBatch{sender: sender, tokens: request.GetTokens()}
	if err := batch.run(ctx, request.GetDryRun()); err != nil {
		return nil, err
	}
	return &tessalyv1.ImportTokensResponse{Results: batch.results}, nil
}

// checkFormatLevel refuses a write of rows that some member would misapply.
func (g *Gateway) checkFormatLevel(level uint32) error {
	for _, node := range g.options.Topology.Get().GetNodes() {
		if node.GetFormatLevel() < level {
			return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION,
				"node=%q has format_level=%d, expected at least %d; upgrade or remove it first", node.GetName(), node.GetFormatLevel(), level)
		}
	}
	return nil
}

// importBatch is the state of one ImportTokens call. tokens, ids and results have the same indexes.
type importBatch struct {
	sender  *writeSender
	tokens  []*tessalyv1.ImportedToken
	ids     []token.ID
	results []*tessalyv1.WriteResult
	// pending holds the indexes of the tokens that the next step is for.
	pending []int
}

// run takes three steps, each of which can be repeated. The account's shard validates a token, so that a mistake binds
// no alias. The digest's shard then commits the alias, and the account's shard the token.
func (b *importBatch) run(ctx context.Context, isDryRun bool) error {
	b.ids, b.results, b.pending = make([]token.ID, len(b.tokens)), make([]*tessalyv1.WriteResult, len(b.tokens)), make([]int, len(b.tokens))
	for index := range b.sender.iterateForCompression(len(b.tokens)) {
		var err error
		if b.ids[index], err = registry.PrepareImport(b.tokens[index]); err != nil {
			return apierror.New(apierror.ReasonOf(err), "tokens[%d]: %v", index, err)
		}
		b.pending[index] = index
	}
	// An existing token continues too, because a recovery may have lost its alias.
	err := b.runStep(ctx, importStep{isDryRun: true}, func(index int, result *tessalyv1.WriteResult) bool {
		b.results[index] = result
		return result.GetImportOutcome() != tessalyv1.ImportOutcome_IMPORT_OUTCOME_EXPIRED
	})
	if err == nil {
		err = b.runStep(ctx, importStep{isAlias: true, isDryRun: isDryRun}, func(index int, result *tessalyv1.WriteResult) bool {
			if result.GetImportOutcome() == tessalyv1.ImportOutcome_IMPORT_OUTCOME_REVOKED {
				b.results[index] = result
				return false
			}
			outcome := b.results[index].GetImportOutcome()
			return !isDryRun && outcome != tessalyv1.ImportOutcome_IMPORT_OUTCOME_EXISTING && outcome != tessalyv1.ImportOutcome_IMPORT_OUTCOME_DELETED
		})
	}
	if err == nil {
		err = b.runStep(ctx, importStep{}, func(index int, result *tessalyv1.WriteResult) bool {
			b.results[index] = result
			return false
		})
	}
	for index, result := range b.results {
		if err == nil && result.GetError() == nil {
			result.TokenId = b.ids[index].String()
		}
	}
	return err
}

type importStep struct {
	isAlias, isDryRun bool
}

// runStep sends one step for the pending tokens. A token stays pending if its result has no error and consume returns true.
func (b *importBatch) runStep(ctx context.Context, step importStep, consume func(index int, result *tessalyv1.WriteResult) bool) error {
	operations, prepared := make([]*tessalyv1.Operation, len(b.pending)), make([]registry.Prepared, len(b.pending))
	for position, index := range b.pending {
		message := &tessalyv1.ImportStep{TokenId: b.ids[index][:], DryRun: step.isDryRun}
		if prepared[position].Slot = b.ids[index].Digest().Slot(); !step.isAlias {
			message.Token, prepared[position].Slot = b.tokens[index], b.ids[index].Slot()
		}
		operations[position] = &tessalyv1.Operation{Kind: &tessalyv1.Operation_ImportStep{ImportStep: message}}
	}
	results, err := b.sender.sendIdempotent(ctx, operations, prepared)
	remaining := b.pending[:0]
	for position, result := range results {
		index := b.pending[position]
		if !step.isAlias && !step.isDryRun {
			b.sender.gateway.metrics.countOperation(operations[position], result)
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
