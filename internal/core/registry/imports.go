package registry

import (
	"cmp"
	"encoding/binary"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/nodepb"
)

// epochSize is the size of each epoch in the KindAliasEpochs row.
const epochSize = 8

// ValidateImport checks the limits of an import request as a whole. Each token still needs PrepareImport.
func ValidateImport(request *tessalyv1.ImportTokensRequest) error {
	if count := len(request.GetTokens()); count == 0 || count > MaxBatchOperations {
		return newArgumentError("tokens: count=%d, expected 1 to %d", count, MaxBatchOperations)
	}
	if size := request.SizeVT(); size > MaxBatchSize {
		return newArgumentError("import: size=%d bytes, expected at most %d", size, MaxBatchSize)
	}
	return nil
}

// PrepareImport validates a token to import and returns its ID. It sorts its lists and compresses its document in place.
func PrepareImport(imported *tessalyv1.ImportedToken) (token.ID, error) {
	digest, err := ParseSHA256("sha256", imported.GetSha256())
	err = cmp.Or(ValidateName(imported.GetAccount()), err,
		prepareTokenScopes(imported.GetScopeSubset(), &imported.Scopes),
		normalizeAudiences(&imported.Audiences), prepareDocument(&imported.Document))
	if err != nil {
		return token.ID{}, err
	}
	if index := slices.IndexFunc(imported.GetScopes(), validity.IsReservedScope); index >= 0 {
		return token.ID{}, newArgumentError("scope=%q is reserved, and an imported token cannot be an admin token", imported.GetScopes()[index])
	}
	expiry := token.NoExpiry
	if expireTime := imported.GetExpireTime(); expireTime != nil {
		if !expireTime.IsValid() {
			return token.ID{}, newArgumentError("expire_time: seconds=%d nanos=%d is not a valid time", expireTime.GetSeconds(), expireTime.GetNanos())
		}
		// Rounding down never extends the lifetime that the old system gave.
		expiry = token.Expiry(min(max(expireTime.GetSeconds(), 0), int64(token.NoExpiry)))
	}
	return digest.BuildID(token.SlotOf(imported.GetAccount()), expiry), nil
}

// ParseSHA256 parses the digest in the named request field. Its error never contains the text.
func ParseSHA256(field, text string) (token.Digest, error) {
	digest, err := token.ParseSHA256(text)
	if err != nil {
		return digest, newArgumentError("%s: %w", field, err)
	}
	return digest, nil
}

// SelectTokenID returns the ID that a request names: its token_id, or the digest ID of its imported_sha256.
func SelectTokenID(idText, sha256Text string) (token.ID, error) {
	if sha256Text == "" {
		return ParseTokenID("token_id", idText)
	}
	if idText != "" {
		return token.ID{}, newArgumentError("token_id and imported_sha256 are both set, expected one of them")
	}
	digest, err := ParseSHA256("imported_sha256", sha256Text)
	return digest.ID(), err
}

// IsImport reports whether a request holds import steps, which no request mixes with other operations.
func IsImport(request *nodepb.WriteRequest) bool {
	return len(request.GetOperations()) > 0 && request.GetOperations()[0].GetImportStep() != nil
}

// getBoundID returns the token ID in the KindAlias or KindSecretID row of a digest ID.
func (t *transaction) getBoundID(kind logentry.Kind, digestID token.ID) (id token.ID, found bool) {
	value, found := t.getValue(logentry.IDKey(kind, digestID))
	if found {
		var err error
		id, err = logentry.DecodeAlias(digestID, value)
		t.recordError(err)
	}
	return id, found
}

// putBoundID writes the KindAlias or KindSecretID row of a token ID.
func (t *transaction) putBoundID(kind logentry.Kind, id token.ID) {
	t.putValue(logentry.IDKey(kind, id.Digest().ID()), logentry.EncodeAlias(id))
}

// keepSecretID writes the KindSecretID row of an ID unless the shard has one for its secret.
func (t *transaction) keepSecretID(id token.ID) {
	if _, found := t.getBoundID(logentry.KindSecretID, id.Digest().ID()); !found && !id.IsDigestID() {
		t.putBoundID(logentry.KindSecretID, id)
	}
}

func newBoundSecretError(bound token.ID) error {
	return newPreconditionError("the secret is already imported as token_id=%s, with another account or expire_time", bound)
}

// checkNotImported rejects the tombstone of a secret that has an alias. Its caller must revoke the alias's ID instead,
// where the permission on the account is checked.
func (t *transaction) checkNotImported(id token.ID) error {
	if id.IsDigestID() {
		if _, found := t.getBoundID(logentry.KindAlias, id); found {
			return apierror.New(reasonAlreadyExists, "the secret was imported while this request was in progress, and is not revoked; repeat the request with a new request_id")
		}
	}
	return nil
}

// evaluateImportStep runs one step of an import. An outcome that the step leaves unspecified lets the import continue.
func (e *evaluator) evaluateImportStep(step *tessalyv1.ImportStep) (effect, error) {
	if err := e.access.RequireOperator("import tokens"); err != nil {
		return effect{}, err
	}
	if len(step.GetTokenId()) != token.IDSize {
		return effect{}, newArgumentError("token_id: size=%d, expected %d", len(step.GetTokenId()), token.IDSize)
	}
	if step.GetAliasShard() >= token.MaxShardCount {
		return effect{}, newArgumentError("alias_shard=%d, expected less than %d", step.GetAliasShard(), token.MaxShardCount)
	}
	recovery := e.getRecovery()
	if GetQuarantinedThrough(recovery) != 0 {
		return effect{}, newPreconditionError("a recovery may have lost an import or a revocation of this secret; import it after 'tessaly recovery accept'")
	}
	switch id := token.ID(step.GetTokenId()); {
	case step.GetSearch():
		return e.searchSecret(id, step)
	case step.GetToken() == nil:
		return e.bindAlias(id, step, recovery.GetEpoch())
	case !step.GetDryRun() && step.GetAliasEpoch() < e.getAliasEpoch(step.GetAliasShard()):
		return effect{}, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "a recovery may have lost the alias that this import has bound; repeat the import")
	default:
		return e.importToken(id, step.GetToken(), step.GetDryRun())
	}
}

// bindAlias gives a secret its one ID, unless it has a tombstone. Nothing changes or removes an alias, but a recovery can
// lose it. So a shard with an epoch binds a secret only after every shard has been searched for it in that epoch.
func (e *evaluator) bindAlias(id token.ID, step *tessalyv1.ImportStep, epoch uint64) (effect, error) {
	digestID := id.Digest().ID()
	if e.isIDRevoked(digestID) {
		return effect{importOutcome: tessalyv1.ImportOutcome_IMPORT_OUTCOME_REVOKED}, nil
	}
	committed := effect{operationType: logentry.OperationType_OPERATION_TYPE_BIND_ALIAS}
	if epoch != 0 {
		committed.importStep = &tessalyv1.ImportStepResult{AliasEpoch: epoch}
	}
	switch bound, found := e.getBoundID(logentry.KindAlias, digestID); {
	case found && bound != id:
		return effect{}, newBoundSecretError(bound)
	case found, step.GetDryRun() && e.isExpired(id):
	case epoch != 0 && step.GetAliasEpoch() != epoch:
		committed.importStep.NeedsSearch = true
	default:
		if err := e.checkIndexCapacity(); err != nil {
			return effect{}, err
		}
		if !step.GetDryRun() {
			e.putBoundID(logentry.KindAlias, id)
		}
	}
	return committed, nil
}

// searchSecret fails if the shard knows the secret under another ID. From then on, the shard refuses the token of an
// import that bound its alias in an earlier epoch, which this search would have missed.
func (e *evaluator) searchSecret(id token.ID, step *tessalyv1.ImportStep) (effect, error) {
	if bound, found := e.getBoundID(logentry.KindSecretID, id.Digest().ID()); found && bound != id {
		return effect{}, newBoundSecretError(bound)
	}
	if !step.GetDryRun() && step.GetAliasEpoch() > e.getAliasEpoch(step.GetAliasShard()) {
		key, offset := logentry.SingletonKey(logentry.KindAliasEpochs), int(step.GetAliasShard())*epochSize
		previous, _ := e.getValue(key)
		epochs := make([]byte, max(len(previous), offset+epochSize))
		copy(epochs, previous)
		binary.BigEndian.PutUint64(epochs[offset:], step.GetAliasEpoch())
		e.putValue(key, epochs)
	}
	return effect{operationType: logentry.OperationType_OPERATION_TYPE_BIND_ALIAS}, nil
}

// getAliasEpoch returns the latest epoch of aliasShard in which an import has searched this shard, or zero.
func (t *transaction) getAliasEpoch(aliasShard uint32) uint64 {
	epochs, _ := t.getValue(logentry.SingletonKey(logentry.KindAliasEpochs))
	if offset := int(aliasShard) * epochSize; offset+epochSize <= len(epochs) {
		return binary.BigEndian.Uint64(epochs[offset:])
	}
	return 0
}

// importToken writes the rows of a token whose alias is committed. Unlike an issuance it accepts a disabled or revoked
// account, on which the token is then invalid.
func (e *evaluator) importToken(id token.ID, imported *tessalyv1.ImportedToken, isDryRun bool) (effect, error) {
	name := imported.GetAccount()
	if err := e.authorize(PermissionWrite, name); err != nil {
		return effect{}, err
	}
	if e.isExpired(id) {
		return effect{importOutcome: tessalyv1.ImportOutcome_IMPORT_OUTCOME_EXPIRED}, nil
	}
	if e.isAtOrBelowWatermark(id) {
		return effect{}, e.newWatermarkAheadError(id)
	}
	account := e.loadAccount(name).row
	var unauthorizedSequence uint64
	if marker := e.getMarker(id); marker != nil {
		if unauthorizedSequence = e.findUnauthorizedRevocation(id, name); unauthorizedSequence == 0 || marker.GetAccount() != "" {
			outcome, err := e.classifyRepeatedImport(id, imported, marker, account)
			return effect{importOutcome: outcome, uid: marker.GetAccountUid()}, err
		}
	}
	// A recovery may have lost the token together with the revocation of its ID.
	if e.isDigestRevoked(id, name) {
		return effect{importOutcome: tessalyv1.ImportOutcome_IMPORT_OUTCOME_REVOKED}, nil
	}
	if account == nil {
		return effect{}, newAccountNotFoundError(name)
	}
	if err := checkAccountScopes(name, account, imported.GetScopes()); err != nil {
		return effect{}, err
	}
	committed := effect{
		operationType: logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN, name: name, uid: account.GetUid(), hasRevision: !isDryRun,
		importOutcome: tessalyv1.ImportOutcome_IMPORT_OUTCOME_IMPORTED,
	}
	if e.isImportRevokedByName(name) {
		committed.importOutcome = tessalyv1.ImportOutcome_IMPORT_OUTCOME_REVOKED
	}
	record := &tokenRecord{id: id, account: name, uid: account.GetUid(), row: &logentry.TokenRow{Scopes: imported.GetScopes(), Audiences: imported.GetAudiences(), Imported: true}}
	if isDryRun {
		return committed, e.admitImportedToken(record)
	}
	record.unauthorizedRevocationSequence = unauthorizedSequence
	// The delete is first, because a gateway of 31139cc stores no scopes or audiences for a row whose ID is revoked.
	if unauthorizedSequence != 0 {
		e.deleteRow(logentry.IDKey(logentry.KindTokenRevocation, id))
	}
	e.createToken(record, validity.ImportedSequence, imported.GetDocument())
	e.putBoundID(logentry.KindSecretID, id)
	return committed, nil
}

// admitImportedToken applies the index's limit in the step that validates a token. The step that writes it follows the
// alias, which is permanent, so that one is not refused.
func (e *evaluator) admitImportedToken(record *tokenRecord) error {
	if err := e.checkIndexCapacity(); err != nil {
		return err
	}
	var rows transaction
	e.Quota.AdmittedIndexBytes += EstimateIndexBytes(rows.putRow(record.buildKey(logentry.KindToken), record.row))
	return nil
}

func (e *evaluator) isImportRevokedByName(name string) bool {
	facts := e.collectOwnerFacts(name, 0, nil)
	facts.CreatedSequence = validity.ImportedSequence
	return facts.IsRevoked()
}

// classifyRepeatedImport describes an ID that has a marker, and so is never written again. account may be nil.
func (e *evaluator) classifyRepeatedImport(
	id token.ID, imported *tessalyv1.ImportedToken, marker *logentry.TokenMarkerRow, account *logentry.AccountRow,
) (tessalyv1.ImportOutcome, error) {
	name, row := imported.GetAccount(), new(logentry.TokenRow)
	switch {
	case e.isIDRevoked(id):
		return tessalyv1.ImportOutcome_IMPORT_OUTCOME_REVOKED, nil
	case marker.GetAccount() != name:
		return 0, newPreconditionError("the secret is already imported as token_id=%s, on account=%q", id, marker.GetAccount())
	case e.isImportRevokedByName(name):
		return tessalyv1.ImportOutcome_IMPORT_OUTCOME_REVOKED, nil
	case marker.GetAccountUid() != account.GetUid() || !e.getRow(logentry.TokenKey(logentry.KindToken, name, account.GetUid(), id), row):
		return tessalyv1.ImportOutcome_IMPORT_OUTCOME_DELETED, nil
	case !slices.Equal(row.GetScopes(), imported.GetScopes()) || !slices.Equal(row.GetAudiences(), imported.GetAudiences()):
		return 0, newPreconditionError("the secret is already imported as token_id=%s, with other scopes or audiences", id)
	default:
		return tessalyv1.ImportOutcome_IMPORT_OUTCOME_EXISTING, nil
	}
}
