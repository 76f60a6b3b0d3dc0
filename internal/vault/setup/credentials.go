package setup

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// redactingProvider keeps the content of an AWS shared credentials file out of logs and alarms.
type redactingProvider struct{ credentials.FileAWSCredentials }

// RetrieveWithCredContext wraps only file system errors, because the INI parser's errors quote a line of the file.
func (p *redactingProvider) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	value, err := p.FileAWSCredentials.RetrieveWithCredContext(credentialContext)
	// The client would send unsigned requests without a key.
	if err == nil && value.AccessKeyID != "" && value.SecretAccessKey != "" {
		return value, nil
	}
	if _, isPathError := errors.AsType[*fs.PathError](err); !isPathError {
		err = fmt.Errorf("expected a UTF-8 INI file whose [%s] profile has aws_access_key_id and aws_secret_access_key", p.Profile)
	}
	return credentials.Value{}, fmt.Errorf("load credentials_file=%s: %w", p.Filename, err)
}
