package apierror_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
)

func TestEveryReasonSurvivesWrappingAndBothWireForms(t *testing.T) {
	for number := int32(1); number < int32(len(tessalyv1.ErrorReason_name)); number++ {
		reason := tessalyv1.ErrorReason(number)
		sent := fmt.Errorf("operations[1]: %w", apierror.New(reason, "name=%q", "a"))
		require.NotEqual(t, codes.Internal, status.Code(sent), "reason=%s has no code", reason)
		for _, received := range []error{sent, status.FromProto(status.Convert(sent).Proto()).Err(), apierror.FromProto(apierror.ToProto(sent))} {
			require.Equal(t, reason, apierror.ReasonOf(received))
			require.Equal(t, `operations[1]: name="a"`, apierror.ToProto(received).GetMessage())
		}
	}
}

func TestReasonOfOtherErrors(t *testing.T) {
	for err, expected := range map[error]tessalyv1.ErrorReason{
		nil:                              tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED,
		errors.New("disk failure"):       tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED,
		status.Error(codes.Internal, ""): tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED,
		fmt.Errorf("write: %w", context.DeadlineExceeded): tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		status.Error(codes.Canceled, ""):                  tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		status.Error(codes.ResourceExhausted, ""):         tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED,
	} {
		require.Equal(t, expected, apierror.ReasonOf(err), "error: %v", err)
	}
}

func TestUnknownReasonLeavesTheOutcomeUnknown(t *testing.T) {
	require.Equal(t, codes.Internal, status.Code(apierror.FromProto(&tessalyv1.Error{Reason: 1000})))
}

func TestNilAndWrappedErrorsArePreserved(t *testing.T) {
	require.NoError(t, apierror.FromProto(nil))
	require.Nil(t, apierror.ToProto(nil))
	require.ErrorIs(t, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "read: %w", io.EOF), io.EOF)
}
