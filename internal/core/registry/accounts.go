package registry

import (
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

func (e *evaluator) createAccount(request *tessalyv1.CreateAccountRequest) (effect, error) {
	name := request.GetName()
	if err := e.authorize(PermissionWrite, name); err != nil {
		return effect{}, err
	}
	if err := e.authorizeScopeChange(nil, request.GetScopes()); err != nil {
		return effect{}, err
	}
	account := e.loadAccount(name)
	if account.row != nil {
		return effect{}, apierror.New(reasonAlreadyExists, "account=%q already exists", name)
	}
	if account.isRevoked {
		return effect{}, newSameEntryError(name)
	}
	account.row = &logentry.AccountRow{
		Uid: token.BuildUID(token.SlotOf(name), e.Random()), Scopes: request.GetScopes(), Disabled: request.GetDisabled(),
		CreatedSequence: e.Sequence, Revision: e.Sequence, CreateTime: e.CommitTime, UpdateTime: e.CommitTime,
	}
	e.putRow(logentry.NameKey(logentry.KindAccount, name), account.row)
	if len(request.GetDocument()) > 0 {
		e.putValue(logentry.OwnerKey(logentry.KindAccountDocument, name, account.row.GetUid()), request.GetDocument())
	}
	e.recordFencedWrite(name, 0, writtenFields{})
	return effect{operationType: logentry.OperationType_OPERATION_TYPE_CREATE_ACCOUNT, name: name, uid: account.row.GetUid(), hasRevision: true}, nil
}

// newSameEntryError rejects a record that would have the sequence of a revocation of its name, and so
// would be revoked although it was created later.
func newSameEntryError(name string) error {
	return newPreconditionError("account=%q: an earlier operation of this batch revoked the name; send this operation in a separate request", name)
}

// findAccountForWrite returns an existing account that the principal may change.
func (e *evaluator) findAccountForWrite(name string, expectedRevision uint64) (*cachedAccount, error) {
	if err := e.authorize(PermissionWrite, name); err != nil {
		return nil, err
	}
	account := e.loadAccount(name)
	if account.row == nil {
		return nil, newAccountNotFoundError(name)
	}
	return account, checkRevision(expectedRevision, account.row.GetRevision())
}

func (e *evaluator) updateAccount(request *tessalyv1.UpdateAccountRequest) (effect, error) {
	name := request.GetName()
	account, err := e.findAccountForWrite(name, request.GetExpectedRevision())
	if err != nil {
		return effect{}, err
	}
	row := account.row
	scopes, disabled := row.GetScopes(), row.GetDisabled()
	if request.GetScopes() != nil {
		scopes = request.GetScopes().GetScopes()
	}
	if err := e.authorizeScopeChange(row.GetScopes(), scopes); err != nil {
		return effect{}, err
	}
	if request.Disabled != nil {
		if disabled = request.GetDisabled(); !disabled {
			if err := e.checkEnable(name, row); err != nil {
				return effect{}, err
			}
		}
	}
	changed := writtenFields{scopes: !slices.Equal(scopes, row.GetScopes()), disabled: disabled != row.GetDisabled(), document: request.Document != nil}
	e.recordScopeChange(e.CommitTime, name, row.GetScopes(), scopes)
	row.Scopes, row.Disabled, row.Revision, row.UpdateTime = scopes, disabled, e.Sequence, e.CommitTime
	account.isIssuable = account.isIssuable && !disabled
	e.putRow(logentry.NameKey(logentry.KindAccount, name), row).ValidityUnchanged = !changed.scopes && !changed.disabled
	if request.Document != nil {
		e.replaceDocument(logentry.OwnerKey(logentry.KindAccountDocument, name, row.GetUid()), request.GetDocument())
	}
	e.recordFencedWrite(name, row.GetUid(), writtenFields{
		scopes: request.Scopes != nil, disabled: request.Disabled != nil, document: request.Document != nil, disabledValue: disabled,
	})
	e.addPendingAccountWrites(name, row, changed)
	return effect{operationType: logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT, name: name, uid: row.GetUid(), hasRevision: true}, nil
}

// checkEnable lets only an operator enable an admin account, because that grants its reserved scopes
// again. It rejects a revoked account, which no write can make usable.
func (e *evaluator) checkEnable(name string, row *logentry.AccountRow) error {
	if row.GetDisabled() && HasReservedScope(row.GetScopes()) {
		if err := e.access.RequireOperator("enable an account that has a reserved scope"); err != nil {
			return err
		}
	}
	if e.collectAccountFacts(name, row.GetUid(), row).IsRevoked() {
		return newRevokedAccountError(name)
	}
	return nil
}

func newRevokedAccountError(name string) error {
	return newPreconditionError("account=%q is revoked; to reuse the name, delete the account and create a new one", name)
}

// deleteAccount removes only the account row, whatever the number of tokens. They are invalid without
// it, and the sweep removes them later.
func (e *evaluator) deleteAccount(request *tessalyv1.DeleteAccountRequest) (effect, error) {
	name := request.GetName()
	account, err := e.findAccountForWrite(name, request.GetExpectedRevision())
	if err != nil {
		return effect{}, err
	}
	uid := account.row.GetUid()
	e.recordScopeChange(e.CommitTime, name, account.row.GetScopes(), nil)
	e.addPendingAccountDeletion(name, account.row)
	account.row, account.isIssuable = nil, false
	e.recordFencedWrite(name, uid, writtenFields{})
	e.deleteRow(logentry.NameKey(logentry.KindAccount, name))
	e.scheduleSweep(e.CommitTime, name, uid)
	return effect{operationType: logentry.OperationType_OPERATION_TYPE_DELETE_ACCOUNT, name: name, uid: uid}, nil
}
