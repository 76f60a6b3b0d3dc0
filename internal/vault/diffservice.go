package vault

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/restore"
)

const diffRecordsPerMessage = 1000

func (r *restoreService) DiffRestore(request *vaultv1.PlanRestoreRequest, stream vaultv1.RestoreService_DiffRestoreServer) error {
	var mutex sync.Mutex
	message := new(vaultv1.RestoreDiff)
	addRecord := func(record *vaultv1.RecordDiff) error {
		mutex.Lock()
		defer mutex.Unlock()
		// An abandoned plan may outlast this call.
		if err := stream.Context().Err(); err != nil {
			return err
		}
		if message.Records = append(message.Records, record); len(message.GetRecords()) < diffRecordsPerMessage {
			return nil
		}
		full := message
		message = new(vaultv1.RestoreDiff)
		return stream.Send(full)
	}
	plan, err := r.planOnCopy(stream.Context(), request, addRecord, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.RestorePlan, error) {
		return forwardDiff(ctx, connection, request, addRecord)
	})
	if err != nil {
		return err
	}
	message.Plan = plan
	return stream.Send(message)
}

func forwardDiff(ctx context.Context, connection grpc.ClientConnInterface, request *vaultv1.PlanRestoreRequest, visit restore.DiffFunc) (*vaultv1.RestorePlan, error) {
	stream, err := vaultv1.NewRestoreServiceClient(connection).DiffRestore(ctx, request, grpc.MaxCallRecvMsgSize(restore.MaxPlanSize))
	var message *vaultv1.RestoreDiff
	for err == nil && message.GetPlan() == nil {
		message, err = stream.Recv()
		for index := 0; err == nil && index < len(message.GetRecords()); index++ {
			err = visit(message.GetRecords()[index])
		}
	}
	return message.GetPlan(), err
}
