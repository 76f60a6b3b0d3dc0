package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli/importfile"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/transport/callstream/callstreamtest"
)

var mockCommitTime = timestamppb.New(time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC))

// mockRegistry stores the accounts of batches, denies their revocations, records other writes, and gives one answer to all checks.
type mockRegistry struct {
	tessalyv1.UnimplementedCheckServiceServer
	profilePath string

	mutex       sync.Mutex
	accounts    map[string]*tessalyv1.Account
	lastWrite   proto.Message
	writeErr    error
	getTokenErr error
	checkAnswer *tessalyv1.CheckResponse
	lastToken   string
	// listsNoDocuments stands for an earlier release.
	listsNoDocuments  bool
	acceptanceTimeout time.Duration
	recovery          *mockRecovery
	importedDigests   []string
}

func startMockRegistry(t *testing.T) *mockRegistry {
	mock := &mockRegistry{accounts: map[string]*tessalyv1.Account{}, profilePath: filepath.Join(t.TempDir(), "client.toml")}
	certificates := pkitest.NewCluster(t)
	credentials := certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "gateway"})
	server := grpc.NewServer(grpc.Creds(credentials.TransportCredentials(credentials.PublicServerConfig())), grpc.ChainUnaryInterceptor(mock.interceptCall))
	tessalyv1.RegisterRegistryServiceServer(server, callstreamtest.Registry{Intercept: mock.interceptCall})
	tessalyv1.RegisterCheckServiceServer(server, mock)
	tessalyv1.RegisterRecoveryServiceServer(server, tessalyv1.UnimplementedRecoveryServiceServer{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	files := certificates.IssueFiles(t, pki.Identity{Role: pki.RoleOperator, Name: "tester"})
	profile := fmt.Sprintf("ca_file = %q\ncertificate_file = %q\nkey_file = %q\n[[endpoints]]\naddress = %q\n",
		files.LiveCAFile, files.CertificateFile, files.KeyFile, listener.Addr())
	require.NoError(t, os.WriteFile(mock.profilePath, []byte(profile), 0o600))
	return mock
}

func (m *mockRegistry) runLocked(run func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	run()
}

func (m *mockRegistry) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch request := request.(type) {
	case *tessalyv1.BatchWriteRequest:
		response := &tessalyv1.BatchWriteResponse{}
		for _, operation := range request.Operations {
			if operation.GetRevokeToken() != nil {
				response.Results = append(response.Results, &tessalyv1.WriteResult{Error: &tessalyv1.Error{Reason: client.ReasonPermissionDenied, Message: "denied"}})
			} else {
				response.Results = append(response.Results, m.createAccount(operation.GetCreateAccount()))
			}
		}
		return response, nil
	case *tessalyv1.ImportTokensRequest:
		response := &tessalyv1.ImportTokensResponse{}
		for _, imported := range request.Tokens {
			m.importedDigests = append(m.importedDigests, imported.Sha256)
			response.Results = append(response.Results, &tessalyv1.WriteResult{CommitTime: mockCommitTime, ImportOutcome: client.ImportImported})
		}
		return response, nil
	case *tessalyv1.GetRecoveryRequest, *tessalyv1.AcceptLossRequest:
		return m.answerRecovery(ctx, request), nil
	case *tessalyv1.GetTokenRequest:
		return &tessalyv1.Token{CreateTime: timestamppb.Now()}, m.getTokenErr
	case *tessalyv1.GetAccountRequest:
		return m.accounts[request.Name], nil
	case *tessalyv1.ListAccountsRequest:
		response := &tessalyv1.ListAccountsResponse{IncludesDocuments: request.IncludeDocuments && !m.listsNoDocuments}
		for _, name := range slices.Sorted(maps.Keys(m.accounts)) {
			response.Accounts = append(response.Accounts, proto.CloneOf(m.accounts[name]))
		}
		return response, nil
	default:
		m.lastWrite = request.(proto.Message)
		return &tessalyv1.WriteResult{CommitTime: mockCommitTime}, m.writeErr
	}
}

func (m *mockRegistry) createAccount(request *tessalyv1.CreateAccountRequest) *tessalyv1.WriteResult {
	if m.accounts[request.Name] != nil {
		return &tessalyv1.WriteResult{Error: &tessalyv1.Error{Reason: client.ReasonAlreadyExists, Message: "account exists"}}
	}
	account := &tessalyv1.Account{Name: request.Name, Scopes: request.Scopes, Document: request.Document, State: client.StateActive}
	if request.Disabled {
		account.State = client.StateDisabled
	}
	m.accounts[request.Name] = account
	return &tessalyv1.WriteResult{CommitTime: mockCommitTime}
}

func (m *mockRegistry) CheckStream(stream tessalyv1.CheckService_CheckStreamServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		response := &tessalyv1.CheckStreamResponse{CheckIds: []uint64{request.FirstCheckId}}
		m.runLocked(func() { m.lastToken, response.Results = request.Tokens[0], append(response.Results, m.checkAnswer) })
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// runCommand runs a space-separated command line against the mock and requires an exit code.
func (m *mockRegistry) runCommand(t *testing.T, expectedCode int, stdin, commandLine string) (stdout, stderr string) {
	t.Helper()
	var output, messages bytes.Buffer
	args := strings.Fields(commandLine)
	for name, value := range map[string]string{"--config": m.profilePath, "--timeout": "30s"} {
		if !strings.Contains(commandLine, name) {
			args = append([]string{name, value}, args...)
		}
	}
	code := Run(t.Context(), args, strings.NewReader(stdin), &output, &messages)
	require.Equal(t, expectedCode, code, "%s\nstdout: %s\nstderr: %s", commandLine, &output, &messages)
	return output.String(), messages.String()
}

// runJSON is runCommand with --json. It requires exactly one document on stdout.
func (m *mockRegistry) runJSON(t *testing.T, expectedCode int, stdin, commandLine string) map[string]any {
	t.Helper()
	stdout, _ := m.runCommand(t, expectedCode, stdin, commandLine+" --json")
	var document map[string]any
	require.NoError(t, json.Unmarshal([]byte(stdout), &document), stdout)
	return document
}

func TestEveryCommandHasExamples(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand(&application{})}; len(commands) > 0; commands = commands[1:] {
		command := commands[0]
		if !command.Hidden {
			require.NotEmpty(t, command.Example, command.CommandPath())
			commands = append(commands, command.Commands()...)
		}
	}
}

func TestUsageErrors(t *testing.T) {
	mock := startMockRegistry(t)
	secret, _ := client.GenerateToken("a", time.Now())
	for commandLine, expectedMessage := range map[string]string{
		"acount":                                                "did you mean account",
		"account creat":                                         "did you mean create",
		"account create":                                        "expected one NAME",
		"account create a --unknown":                            "unknown flag",
		"account update a":                                      "document-file",
		"account delete a":                                      "pass --yes",
		"account revoke a":                                      "pass --yes",
		"account get a --timeout 0s":                            "--timeout=0s",
		"account get a --endpoint nothing":                      "expected host:port",
		"account get a --config absent":                         "absent",
		"token issue a --ttl -1s":                               "--ttl=-1s",
		"token issue a --ttl 1ms":                               "expected at least 1s",
		"token issue a --ttl 0d":                                "--ttl=0",
		"token issue a --ttl 2w":                                "units d, h",
		"token issue a --scope x,y":                             "repeat the flag",
		"token issue a --audience x,y":                          "repeat the flag",
		"token issue a --revocations-per-minute 0":              "expected a positive value",
		"token check --scope tessaly:raed":                      "expected one of",
		"account list --limit 0":                                "expected a positive value",
		"account disable a --expected-revision 0":               "expected a positive value",
		"account disable a --expected-revision 0x0":             "expected a positive value",
		"token revoke --account a --account b --yes":            "--account is repeated",
		"token check --audience a --audience b":                 "--audience is repeated",
		"account get a --timeout 1s --timeout=2s":               "--timeout is repeated",
		"account delete a --yes=false -y":                       "--yes is repeated",
		"dev up --dir unused --set a.b=1 --set a.b=2":           "--set a.b is repeated",
		"recovery force --new-node a=x,a=y":                     "--new-node a is repeated",
		"token revoke --prefix a/":                              "pass --yes",
		"token revoke --prefix=":                                "not empty",
		"restore run --yes --prefix= --to 2027-01-07T14:30:00Z": "--prefix is empty",
		"token revoke x --account a":                            "expected one of",
		"token revoke " + secret:                                "token secret",
		"token check " + secret:                                 "on stdin",
		"token " + secret:                                       "[redacted]",
	} {
		failure := mock.runJSON(t, exitUsage, "y\n", commandLine)["error"].(map[string]any)
		require.Contains(t, failure["message"], expectedMessage)
		require.NotContains(t, failure["message"], secret)
	}
	mock.runLocked(func() { require.Nil(t, mock.lastWrite) })
}

// An unset shell variable must not select a flag's default: another cluster, no filter or an empty document.
func TestEmptyFlagValueIsRejected(t *testing.T) {
	mock := startMockRegistry(t)
	t.Setenv(profileVariable, mock.profilePath)
	_, tokenID := client.GenerateToken("a", time.Now())
	for flagName, commandLine := range map[string]string{
		"document-file": "token update " + tokenID,
		"config":        "account delete a --yes",
		"request-id":    "account create a",
		"prefix":        "account export",
		"end":           "account list --start a",
		"scope":         "token check",
		"changed-by":    "restore open --prefix a/ --to 1mago --yes",
	} {
		_, stderr := mock.runCommand(t, exitUsage, "", commandLine+" --"+flagName+"=")
		require.Contains(t, stderr, "--"+flagName+" is empty")
	}
	mock.runLocked(func() { require.Nil(t, mock.lastWrite) })
}

func TestWriteCommandsSendRequests(t *testing.T) {
	mock := startMockRegistry(t)
	secret, id := client.GenerateToken("a", time.Now())
	for commandLine, expected := range map[string]proto.Message{
		`account create a --scope x\,y --document-file -`: &tessalyv1.CreateAccountRequest{RequestId: "r", Name: "a", Scopes: []string{"x,y"}, Document: []byte(secret)},
		"account update a --clear-scopes":                 &tessalyv1.UpdateAccountRequest{RequestId: "r", Name: "a", Scopes: &tessalyv1.ScopeList{}},
		"account update a --document-file " + os.DevNull:  &tessalyv1.UpdateAccountRequest{RequestId: "r", Name: "a", Document: []byte{}},
		"account disable a --expected-revision 4":         &tessalyv1.UpdateAccountRequest{RequestId: "r", Name: "a", Disabled: new(true), ExpectedRevision: 4},
		"account enable a":                                &tessalyv1.UpdateAccountRequest{RequestId: "r", Name: "a", Disabled: new(false)},
		"account delete a --yes":                          &tessalyv1.DeleteAccountRequest{RequestId: "r", Name: "a"},
		"account revoke a --yes":                          &tessalyv1.RevokeAccountRequest{RequestId: "r", Name: "a"},
		"token revoke " + id:                              &tessalyv1.RevokeTokenRequest{RequestId: "r", TokenId: id},
		"token revoke -":                                  &tessalyv1.RevokeTokenRequest{RequestId: "r", TokenId: id},
		"token revoke --account a --yes":                  &tessalyv1.RevokeAccountTokensRequest{RequestId: "r", Account: "a"},
		"token revoke --prefix a/ --yes":                  &tessalyv1.RevokePrefixRequest{RequestId: "r", Prefix: "a/"},
		"token delete --yes " + id:                        &tessalyv1.DeleteTokenRequest{RequestId: "r", TokenId: id},
		"token update --document-file - " + id:            &tessalyv1.UpdateTokenRequest{RequestId: "r", TokenId: id, Document: []byte(secret)},
	} {
		document := mock.runJSON(t, exitSuccess, secret, commandLine+" --request-id r")
		require.Equal(t, "2027-01-02T03:04:05.000000000Z", document["commit_time"])
		mock.runLocked(func() { require.True(t, proto.Equal(expected, mock.lastWrite), "%s: %v", commandLine, mock.lastWrite) })
	}
}

func TestIssuePrintsOnlyTheToken(t *testing.T) {
	mock := startMockRegistry(t)
	stdout, stderr := mock.runCommand(t, exitSuccess, "", "token issue a")
	tokenID, err := client.ComputeTokenID(strings.TrimSuffix(stdout, "\n"))
	require.NoError(t, err)
	require.Contains(t, stderr, tokenID)

	document := mock.runJSON(t, exitSuccess, stdout, "token rotate -")
	newTokenID, err := client.ComputeTokenID(document["token"].(string))
	require.NoError(t, err)
	require.Equal(t, newTokenID, document["token_id"])
	require.NotEqual(t, tokenID, newTokenID)
}

func TestTokenFileIsNotLeftReadableByEveryUser(t *testing.T) {
	mock := startMockRegistry(t)
	for mode, expected := range map[os.FileMode]os.FileMode{0o644: 0o600, 0o640: 0o640} {
		file, err := os.Create(filepath.Join(t.TempDir(), "ledger.token"))
		require.NoError(t, err)
		require.NoError(t, file.Chmod(mode))
		require.Equal(t, exitSuccess, Run(t.Context(), []string{"token", "issue", "a", "--config", mock.profilePath}, nil, file, new(bytes.Buffer)))
		info, err := file.Stat()
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.Equal(t, expected, info.Mode())
	}
}

func TestWriteFailureExitCodes(t *testing.T) {
	mock := startMockRegistry(t)
	for _, testCase := range []struct {
		reason                   client.ErrorReason
		timeout, expectedOutcome string
		expectedCode             int
	}{
		{client.ReasonAlreadyExists, "30s", "rejected", exitFailure},
		{client.ReasonPermissionDenied, "30s", "rejected", exitDenied},
		{client.ReasonUnavailable, "100ms", "unknown", exitUnavailable},
	} {
		mock.runLocked(func() { mock.writeErr = apierror.New(testCase.reason, "failure") })
		failure := mock.runJSON(t, testCase.expectedCode, "", "account create a --timeout "+testCase.timeout)["error"].(map[string]any)
		require.Equal(t, testCase.expectedOutcome, failure["outcome"])
		require.NotEmpty(t, failure["request_id"])
	}
}

func TestTokenCheck(t *testing.T) {
	mock := startMockRegistry(t)
	for expected, testCase := range map[string]struct {
		result       tessalyv1.CheckResult
		expectedCode int
	}{
		"valid":       {tessalyv1.CheckResult_CHECK_RESULT_VALID, exitSuccess},
		"invalid":     {tessalyv1.CheckResult_CHECK_RESULT_INVALID, exitFailure},
		"unavailable": {tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, exitUnavailable},
	} {
		mock.runLocked(func() { mock.checkAnswer = &tessalyv1.CheckResponse{Result: testCase.result} })
		require.Equal(t, expected, mock.runJSON(t, testCase.expectedCode, "\ufeff secret\r\n", "token check")["result"])
		mock.runLocked(func() { require.Equal(t, "secret", mock.lastToken) })
	}
}

func TestImportExportRoundTrip(t *testing.T) {
	lines := []string{
		`{"name":"a","scopes":["x","y"],"disabled":true,"document":"{ \"k\": 1.0 }\r\n\u0000<é>"}`,
		`{"name":"b","document_base64":"/wA="}`,
	}
	for index := range maxImportBatchCount {
		lines = append(lines, fmt.Sprintf(`{"name":"c/%04d"}`, index))
	}
	mock := startMockRegistry(t)
	input := "\ufeff" + strings.Join(lines, "\r\n\r\n")
	require.EqualValues(t, len(lines), mock.runJSON(t, exitSuccess, input, "account import -")["created_count"])

	stdout, _ := mock.runCommand(t, exitSuccess, "", "account export")
	require.Equal(t, strings.Join(lines, "\n")+"\n", stdout)
	stdout, _ = mock.runCommand(t, exitSuccess, "", "account get b --document")
	require.Equal(t, "\xff\x00", stdout)
	require.Len(t, mock.runJSON(t, exitSuccess, "", "account list --limit 3")["accounts"], 3)

	mock.runLocked(func() { mock.accounts["a"].State = client.StateRevoked })
	path := filepath.Join(t.TempDir(), "accounts.jsonl")
	require.EqualValues(t, 1, mock.runJSON(t, exitSuccess, "", "account export "+path)["revoked_count"])
	require.EqualValues(t, len(lines)-1, mock.runJSON(t, exitSuccess, "", "account import --skip-existing "+path)["skipped_count"])
}

func TestExportFailsIfTheServerListsNoDocuments(t *testing.T) {
	mock := startMockRegistry(t)
	mock.runLocked(func() { mock.listsNoDocuments = true })
	_, stderr := mock.runCommand(t, exitFailure, "", "account export")
	require.Contains(t, stderr, "finish the upgrade")
}

func TestImportSendsNothingAfterItsFirstInvalidLine(t *testing.T) {
	var lines []string
	for index := range 5 * maxImportBatchCount {
		lines = append(lines, fmt.Sprintf(`{"name":"c/%04d"}`, index))
	}
	lines[2*maxImportBatchCount-1], lines[2*maxImportBatchCount] = lines[0], "{"
	mock := startMockRegistry(t)
	_, stderr := mock.runCommand(t, exitFailure, strings.Join(lines, "\n"), "account import -")
	require.Contains(t, stderr, `line 2000: name="c/0000" is also on line 1`)
	mock.runLocked(func() {
		for name := range mock.accounts {
			require.Less(t, name, "c/1000")
		}
	})
}

func TestRejectedImportCreatesEveryEarlierLineAndResumes(t *testing.T) {
	const lineCount, rejectedIndex = 2 * maxConcurrentImportBatches * maxImportBatchCount, 2*maxImportBatchCount + 7
	formatName := func(index int) string { return fmt.Sprintf("c/%05d", index) }
	var lines strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&lines, `{"name":%q,"document":"%d"}`+"\n", formatName(index), index)
	}
	mock := startMockRegistry(t)
	existing := map[int]bool{rejectedIndex: true, rejectedIndex + maxImportBatchCount: true}
	for index := range existing {
		mock.runCommand(t, exitSuccess, fmt.Sprintf(`{"name":%q}`, formatName(index)), "account import -")
	}
	_, stderr := mock.runCommand(t, exitFailure, lines.String(), "account import -")
	require.Contains(t, stderr, fmt.Sprintf("line %d:", rejectedIndex+1))
	var accountCount int
	mock.runLocked(func() {
		accountCount = len(mock.accounts)
		for index := range rejectedIndex {
			require.NotNil(t, mock.accounts[formatName(index)], index)
		}
	})

	output := mock.runJSON(t, exitSuccess, lines.String(), "account import --skip-existing -")
	require.EqualValues(t, accountCount, output["skipped_count"])
	mock.runLocked(func() {
		for index := range lineCount {
			if document := string(mock.accounts[formatName(index)].Document); existing[index] {
				require.Empty(t, document)
			} else {
				require.Equal(t, fmt.Sprint(index), document)
			}
		}
	})
}

func TestImportErrorsNameTheLine(t *testing.T) {
	mock := startMockRegistry(t)
	for _, line := range []string{
		`{"name":"a"}`, `{"name":""}`, `{"name":"b"`, `{"name":"b"} {}`, `{"nam":"b"}`, `{"name":"b","document":7}`,
		`{"name":"b","document_base64":"?"}`, "{\"name\":\"b\",\"document\":\"\xff\"}", strings.Repeat("x", importfile.MaxLineSize+1),
		`{"name":"c","disabled":true,"disabled":false}`, `{"name":"d","document":"\udc80"}`,
		`{"name":"e","disabled":true,"Disabled":false}`, `["a"]`, `{"name":"f","scopes":"x"}`,
	} {
		_, stderr := mock.runCommand(t, exitFailure, "{\"name\":\"a\"}\n\n"+line+"\n", "account import --skip-existing -")
		require.Contains(t, stderr, "line 3: ")
		require.NotContains(t, stderr, "Go ")
	}
}

func TestImportKeepsTheTextOfAnObjectDocument(t *testing.T) {
	const document = `{ "owner": "\u00e9",  "limit": 1.0 }`
	mock := startMockRegistry(t)
	mock.runCommand(t, exitSuccess, `{"name": "a", "document": `+document+` }`, "account import -")
	stdout, _ := mock.runCommand(t, exitSuccess, "", "account get a --document")
	require.Equal(t, document, stdout)
}

func TestDurationFlagsAcceptDays(t *testing.T) {
	document := startMockRegistry(t).runJSON(t, exitSuccess, "", "token issue a --ttl 89d12h")
	expireTime, err := time.Parse(time.RFC3339, document["expire_time"].(string))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add((89*24+12)*time.Hour), expireTime, time.Minute)
}

func TestTableEscapesControlCharacters(t *testing.T) {
	var output bytes.Buffer
	printTable(&output, []string{"NAME", "STATE"}, [][]string{{"a\x1b[2J\n\tb\u202e", ""}})
	require.Equal(t, "NAME                 STATE\n"+`a\x1b[2J\n\tb\u202e  -`+"\n", output.String())
}
