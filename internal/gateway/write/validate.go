package write

import (
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/gateway/admit"
	"github.com/tessaly/registry/internal/nodepb"
)

func (c *writeCall) classifyRequest() (err error) {
	if err := registry.ValidateRequestID(c.requestID); err != nil {
		return err
	}
	if err := requestid.CheckTag(c.requestID, c.operations...); err != nil {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "%v", err)
	}
	if err := c.writer.checkConnectionAge(c.ctx, c.arrival); err != nil {
		return err
	}
	// The gateway repeats a write after a change of leader, so every write needs a request ID.
	if c.requestID == "" {
		c.requestID = requestid.Generate()
	} else {
		c.hasSuppliedID, c.hasChosenID = true, !requestid.IsGeneratedFor(c.requestID, c.operations...)
		if !c.hasChosenID {
			c.tokenGenerationTime = requestid.GetTime(c.requestID)
			if err := requestid.CheckCredential(c.requestID, c.principal.GetName(), c.operations...); err != nil {
				return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "%v", err)
			}
		} else if requestid.IsGeneratedForOthers(c.requestID, c.operations...) {
			return registry.NewRequestIDReusedError(c.requestID)
		}
	}
	if c.class, c.size, err = c.writer.admission.classifyWrite(c.principal, c.operations); err != nil {
		c.writer.options.RecordDenials(c.principal.GetName(), len(c.operations), err.Error())
	}
	return err
}

// classifyWrite returns the arguments of admit. It denies a caller that can write nothing without asking a shard.
func (a *admission) classifyWrite(principal *nodepb.Principal, operations []*tessalyv1.Operation) (class admit.Class, size int, err error) {
	isRevocation := true
	for _, operation := range operations {
		size += operation.SizeVT()
		isRevocation = isRevocation && registry.IsRevocation(operation)
	}
	access := registry.NewAccess(principal)
	switch mayRevoke := access.AllowsAny(registry.PermissionRevoke); {
	case isRevocation && mayRevoke:
		return a.Revocations, size, nil
	case mayRevoke || access.AllowsAny(registry.PermissionWrite):
		return a.Writes, size, nil
	case isRevocation:
		return admit.Class{}, 0, access.RequireAny(registry.PermissionRevoke)
	default:
		return admit.Class{}, 0, access.RequireAny(registry.PermissionWrite)
	}
}

func (c *writeCall) admitRequest() (err error) {
	// Only a unary call has several operations, and it may wait.
	if len(c.operations) > 1 {
		if err := c.admitBatch(c.ctx, c.writer.countShardOperations(c.operations...)); err != nil {
			return err
		}
	}
	if c.mayWait {
		c.reserved, err = c.writer.admission.Admit(c.ctx, c.class, c.principal, c.size)
	} else {
		c.reserved, err = c.writer.admission.TryAdmit(c.ctx, c.class, c.principal, c.size)
	}
	return err
}

// validateCopies runs prepareParts and checkLifetimes for a step that precedes them and has an effect. It leaves the operations unprepared.
func (c *writeCall) validateCopies() error {
	copies := proto.CloneOf(&tessalyv1.BatchWriteRequest{Operations: c.operations}).GetOperations()
	for _, rotation := range listRotationsWithoutLifetime(copies) {
		// It will get an allowed lifetime, which the default one may not be.
		rotation.Ttl = durationpb.New(time.Second)
	}
	prepared, err := c.prepareOperations(copies, c.writer.readWriteTime())
	if err != nil {
		return err
	}
	parts, err := c.split(copies, prepared)
	if err != nil {
		return err
	}
	return c.checkLifetimesOf(copies, parts)
}

func (c *writeCall) checkLifetimes() error { return c.checkLifetimesOf(c.operations, c.parts) }

func (c *writeCall) checkLifetimesOf(operations []*tessalyv1.Operation, parts []*writePart) error {
	now, maxLifetime := c.writer.readWriteTime(), c.writer.options.Topology.GetMaxTokenLifetime()
	for index, operation := range operations {
		if err := registry.CheckNewLifetime(operation, now, maxLifetime); err != nil {
			return c.rejectUnlessRepeat(addOperationIndex(err, index, len(operations)), parts)
		}
	}
	return nil
}

func addOperationIndex(err error, index, operationCount int) error {
	if operationCount == 1 {
		return err
	}
	return apierror.New(apierror.ReasonOf(err), "operations[%d]: %v", index, err)
}
