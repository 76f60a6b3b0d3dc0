package restore

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

// step is a nodepb.RestoreStep whose document has not been read yet.
type step struct {
	message *nodepb.RestoreStep
	// change is that of the account or token row. It is nil for an account of which only the document differs.
	change *rowChange
	// document is the version that attachDocument puts into message, or nil.
	document *history.Version
	// liveAccount is the live row that an account's restoration replaces, or nil.
	liveAccount *logentry.AccountRow
	// isLiveToken is true if a token's restoration only reverts its document.
	isLiveToken bool
}

// getSize returns the step's encoded size with its document, to within a few bytes.
func (s *step) getSize() int {
	if s.document == nil {
		return s.message.SizeVT()
	}
	return s.message.SizeVT() + s.document.Size
}

// attachDocument completes message once the document is loaded.
func (s *step) attachDocument() {
	if s.document == nil {
		return
	}
	if account := s.message.GetRestoreAccount(); account != nil {
		account.Document = s.document.Value
	} else {
		s.message.GetRestoreToken().Document = s.document.Value
	}
}

// resolveDocument returns a step's Document field and its document for a change that may be nil. An absent
// field keeps the live document, and an empty one deletes it.
func resolveDocument(change *rowChange) (field []byte, document *history.Version) {
	if change == nil {
		return nil, nil
	}
	return []byte{}, change.target
}

// emitSteps emits one account's steps in the order of registry.CompareRestoreSteps.
func (c *comparison) emitSteps(ctx context.Context, account *accountChanges, emit func(step) error) error {
	live, err := account.decodeLiveRow()
	if err != nil {
		return err
	}
	hasTokensToRestore := false
	for change, err := range c.scanKind(ctx, account, logentry.KindToken) {
		if err == nil && change.target == nil {
			removal := &nodepb.TokenRemoval{
				AccountUid: change.key.UID, TokenId: change.key.TokenID[:], RegainedScopes: registry.ListRegainedScopes(live, account.target, change.key.UID),
			}
			message := account.newMessage()
			message.Action = &nodepb.RestoreStep_RemoveToken{RemoveToken: removal}
			if len(removal.GetRegainedScopes()) > 0 {
				removal.TargetOriginalId, err = c.findTargetOriginal(ctx, account.name, change)
			}
			if err == nil {
				err = emit(step{message: message, change: change})
			}
		}
		if err != nil {
			return err
		}
		hasTokensToRestore = hasTokensToRestore || c.isRestorableToken(change)
	}
	if err := c.emitAccountStep(ctx, account, live, emit); err != nil || !hasTokensToRestore {
		return err
	}
	return c.emitTokenSteps(ctx, account, emit)
}

// findTargetOriginal returns the TokenRow.FencedOriginalId of a live token if that token existed at the target time, and otherwise nil.
func (c *comparison) findTargetOriginal(ctx context.Context, name string, change *rowChange) ([]byte, error) {
	var row logentry.TokenRow
	if err := row.UnmarshalVT(change.liveValue); err != nil {
		return nil, fmt.Errorf("%w: decode live row of token_id=%s: %w", errPermanent, change.key.TokenID, err)
	}
	id := row.GetFencedOriginalId()
	if len(id) != token.IDSize {
		return nil, nil
	}
	_, found, err := c.shard.GetVersion(ctx, logentry.TokenKey(logentry.KindToken, name, change.key.UID, token.ID(id)), c.targetSequence)
	if err != nil || !found {
		return nil, err
	}
	return id, nil
}

func (a *accountChanges) newMessage() *nodepb.RestoreStep {
	return &nodepb.RestoreStep{Account: a.name, TargetUid: a.target.GetUid(), BlockedUids: a.blockedUIDs}
}

// isRestorableToken includes the tokens of a UID that was already deleted at the target time.
func (c *comparison) isRestorableToken(change *rowChange) bool {
	return change.target != nil && change.key.TokenID.Expiry() > c.watermark
}

func (c *comparison) emitAccountStep(ctx context.Context, account *accountChanges, live *logentry.AccountRow, emit func(step) error) error {
	var documentChange *rowChange
	for change, err := range c.scanKind(ctx, account, logentry.KindAccountDocument) {
		if err != nil {
			return err
		}
		if change.key.UID == account.target.GetUid() {
			documentChange = change
		}
	}
	if documentChange == nil && isSameAccount(live, account.target) {
		return nil
	}
	restoration, result := &nodepb.AccountRestoration{Row: account.target}, step{message: account.newMessage(), change: account.row, liveAccount: live}
	result.message.Action = &nodepb.RestoreStep_RestoreAccount{RestoreAccount: restoration}
	restoration.Document, result.document = resolveDocument(documentChange)
	return emit(result)
}

// decodeLiveRow returns nil if the name has no live account.
func (a *accountChanges) decodeLiveRow() (*logentry.AccountRow, error) {
	var live *logentry.AccountRow
	if a.row == nil {
		live = a.target
	} else if a.row.isLive {
		live = new(logentry.AccountRow)
		if err := live.UnmarshalVT(a.row.liveValue); err != nil {
			return nil, fmt.Errorf("%w: decode live row of account=%q: %w", errPermanent, a.name, err)
		}
	}
	return live, nil
}

// isSameAccount ignores revisions and times, which a restore does not bring back.
func isSameAccount(left, right *logentry.AccountRow) bool {
	return left.GetUid() == right.GetUid() && left.GetDisabled() == right.GetDisabled() && slices.Equal(left.GetScopes(), right.GetScopes())
}

// emitTokenSteps joins the account's tokens with their documents. A token's other fields never change.
func (c *comparison) emitTokenSteps(ctx context.Context, account *accountChanges, emit func(step) error) error {
	nextDocument, stop := iter.Pull2(c.scanKind(ctx, account, logentry.KindTokenDocument))
	defer stop()
	document, documentErr, hasDocument := nextDocument()
	descendants := &descendantIndex{comparison: c, account: account}
	for change, err := range c.scanKind(ctx, account, logentry.KindToken) {
		if err != nil {
			return err
		} else if !c.isRestorableToken(change) {
			continue
		}
		for hasDocument && documentErr == nil && compareOwnedKeys(&document.key, &change.key) < 0 {
			document, documentErr, hasDocument = nextDocument()
		}
		switch {
		case documentErr != nil:
			err = documentErr
		case hasDocument && compareOwnedKeys(&document.key, &change.key) == 0:
			err = emitTokenStep(ctx, account, descendants, change, document, emit)
		case !change.isLive:
			err = emitTokenStep(ctx, account, descendants, change, nil, emit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func emitTokenStep(ctx context.Context, account *accountChanges, descendants *descendantIndex, change, documentChange *rowChange, emit func(step) error) error {
	row := new(logentry.TokenRow)
	if err := row.UnmarshalVT(change.target.Value); err != nil {
		return fmt.Errorf("%w: decode archived row of token_id=%s: %w", errPermanent, change.key.TokenID, err)
	}
	descendantScopes, err := descendants.listScopes(ctx, change, row)
	if err != nil {
		return err
	}
	restoration := registry.BuildTokenRestoration(account.target, change.key.UID, change.key.TokenID[:], row, descendantScopes)
	result := step{message: account.newMessage(), change: change, isLiveToken: change.isLive}
	result.message.Action = &nodepb.RestoreStep_RestoreToken{RestoreToken: restoration}
	restoration.Document, result.document = resolveDocument(documentChange)
	return emit(result)
}
