package tests

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func formatInvalidReason(reason tessalyv1.InvalidReason) string {
	return strings.TrimSuffix(strings.ToLower(strings.TrimPrefix(reason.String(), "INVALID_REASON_")), "unspecified")
}

func TestGRPCAndClientsEnforceRequirements(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		secret, service := c.createRequirementToken(), tessalyv1.NewCheckServiceClient(c.dialGateway("a1"))
		requireAnswer := func(testCase requirementCase, response *tessalyv1.CheckResponse) {
			require.Equal(t, testCase.expectedReason, formatInvalidReason(response.GetInvalidReason()), "%+v", testCase)
			require.Equal(t, testCase.expectedReason == "", response.GetRequirementMet())
			require.Equal(t, testCase.expectedReason == "", response.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_VALID)
		}
		batch := new(tessalyv1.CheckStreamRequest)
		for _, testCase := range requirementCases {
			batch.Tokens, batch.Scopes, batch.Audiences = append(batch.Tokens, secret), append(batch.Scopes, testCase.scope), append(batch.Audiences, testCase.audience)
			response, err := callUntilAnswered(c, func() (*tessalyv1.CheckResponse, error) {
				return service.Check(c.ctx, &tessalyv1.CheckRequest{Token: secret, SendTimeUnixNanos: time.Now().UnixNano(), Scope: testCase.scope, Audience: testCase.audience})
			})
			require.NoError(t, err)
			requireAnswer(testCase, response)

			requirement, err := client.NewRequirement(strings.Fields(testCase.scope), testCase.audience)
			require.NoError(t, err)
			result, err := c.operator.CheckRequired(c.ctx, secret, requirement)
			require.NoError(t, err)
			require.Equal(t, []any{testCase.expectedReason == "", testCase.expectedReason}, []any{result.Valid, formatInvalidReason(result.Reason)})

			args, expectedExitCode := []string{"token", "check"}, exitSuccess
			for name, values := range testCase.listValues() {
				for value := range strings.FieldsSeq(values) {
					args = append(args, "--"+name, value)
				}
			}
			if testCase.expectedReason != "" {
				expectedExitCode = exitFailure
			}
			require.Equal(t, testCase.expectedReason, c.newRunner().withStdin(secret).runJSON(expectedExitCode, args...).Reason)
		}

		stream, err := service.CheckStream(c.ctx)
		require.NoError(t, err)
		for answered := map[uint64]bool{}; len(answered) < len(requirementCases); {
			batch.SendTimeUnixNanos = time.Now().UnixNano()
			require.NoError(t, stream.Send(batch))
			for count := 0; count < len(requirementCases); {
				response, err := stream.Recv()
				require.NoError(t, err)
				for index, checkID := range response.GetCheckIds() {
					if count++; response.GetResults()[index].GetResult() != tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE {
						requireAnswer(requirementCases[checkID], response.GetResults()[index])
						answered[checkID] = true
					}
				}
			}
		}
		require.NoError(t, stream.Send(&tessalyv1.CheckStreamRequest{Tokens: []string{secret, secret}, Scopes: []string{"nope"}}))
		_, err = stream.Recv()
		require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err))
	})
}
