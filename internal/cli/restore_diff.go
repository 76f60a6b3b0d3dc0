package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

// diffLine is one line of a plan's --diff-file.
type diffLine struct {
	Action           string   `json:"action"`
	Account          string   `json:"account"`
	TokenID          string   `json:"token_id,omitempty"`
	Writers          []string `json:"writers"`
	IssuedBy         string   `json:"issued_by,omitempty"`
	DescendsFrom     string   `json:"descends_from,omitempty"`
	ChangedFields    []string `json:"changed_fields,omitempty"`
	CurrentScopes    []string `json:"current_scopes,omitempty"`
	RestoredScopes   []string `json:"restored_scopes,omitempty"`
	RestoredDisabled bool     `json:"restored_disabled,omitempty"`
	// UndoesOtherWriter is set if a writer is not a restore, not named by --changed-by or --block, and not a credential that descends from one of those.
	UndoesOtherWriter bool `json:"undoes_other_writer"`
}

// isOtherPrincipal reports whether principal is none of those that the specification names.
func isOtherPrincipal(specification *tessalyv1.RestoreSpecification, principal string) bool {
	return !slices.Contains(registry.ListChangedByPrincipals(specification), principal) && !slices.Contains(specification.GetBlockedPrincipals(), principal)
}

// reviewRestoreWithDiff is reviewRestore, and also writes the plan's diff to path, which must be new. It leaves no file if it
// fails, so that a part is never taken for the diff.
func (s *restoreSession) reviewRestoreWithDiff(ctx context.Context, request *vaultv1.PlanRestoreRequest, path string) (*restorePlanOutput, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, newUsageError("--diff-file=%s exists, expected a new file", path)
	}
	// Several copies may be asked, and each has its own diff.
	directory, err := os.MkdirTemp(filepath.Dir(path), ".tessaly-diff-")
	if err != nil {
		return nil, newUsageError("--diff-file=%s: %w", path, err)
	}
	defer func() { _ = os.RemoveAll(directory) }()
	var mutex sync.Mutex
	paths := map[*vaultv1.RestorePlan]string{}
	plan, output, err := s.reviewRestoreWith(ctx, func(
		service vaultv1.RestoreServiceClient, ctx context.Context, request *vaultv1.PlanRestoreRequest, options ...grpc.CallOption,
	) (*vaultv1.RestorePlan, error) {
		stream, err := service.DiffRestore(ctx, request, options...)
		if err != nil {
			return nil, err
		}
		file, err := os.CreateTemp(directory, "")
		if err != nil {
			return nil, err
		}
		lines := bufio.NewWriter(file)
		plan, err := copyDiff(stream, request.GetSpecification(), lines)
		mutex.Lock()
		defer mutex.Unlock()
		paths[plan] = file.Name()
		return plan, cmp.Or(err, lines.Flush(), file.Close())
	}, request)
	if err != nil {
		return nil, err
	}
	return output, os.Rename(paths[plan], path)
}

func copyDiff(stream vaultv1.RestoreService_DiffRestoreClient, specification *tessalyv1.RestoreSpecification, output io.Writer) (*vaultv1.RestorePlan, error) {
	encoder := json.NewEncoder(output)
	for {
		message, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		for _, record := range message.GetRecords() {
			if err := encoder.Encode(diffLine{
				Action: record.GetAction(), Account: record.GetAccount(), TokenID: record.GetTokenId(), Writers: replaceNil(record.GetWriters()),
				IssuedBy: record.GetIssuedBy(), DescendsFrom: record.GetDescendsFrom(), ChangedFields: record.GetChangedFields(), CurrentScopes: record.GetCurrentScopes(),
				RestoredScopes: record.GetRestoredScopes(), RestoredDisabled: record.GetRestoredDisabled(),
				UndoesOtherWriter: slices.ContainsFunc(record.GetWriters(), func(writer string) bool {
					isDescendant := record.GetDescendsFrom() != "" && writer == record.GetIssuedBy() || slices.Contains(record.GetDescendantWriters(), writer)
					return isOtherPrincipal(specification, writer) && !registry.IsRestorePrincipal(writer) && !isDescendant
				}),
			}); err != nil {
				return nil, err
			}
		}
		if message.GetPlan() != nil {
			return message.GetPlan(), nil
		}
	}
}
