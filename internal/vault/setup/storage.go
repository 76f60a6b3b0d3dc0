package setup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/tessaly/registry/internal/base/dial"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

const s3ConnectTimeout = 30 * time.Second

// maxIdleS3Connections keeps the connections of a restore's parallel reads open.
const maxIdleS3Connections = 256

// globalEndpointRegion is the region of the Amazon endpoints that name none.
const globalEndpointRegion = "us-east-1"

// Storage selects the object store: S3 if it is set, and otherwise a directory.
type Storage struct {
	// Directory defaults to "objects" in the data directory. On the data directory's file system, segments are
	// linked into it instead of copied.
	Directory string    `toml:"directory,omitempty" config:"path"`
	S3        S3Storage `toml:"s3,omitempty"`
}

// S3Storage names a bucket that has Object Lock. A copy's keys are PREFIX/ZONE/NAME.
type S3Storage struct {
	// Endpoint is an https URL, or an http URL with a loopback address.
	Endpoint string `toml:"endpoint,omitempty"`
	Region   string `toml:"region,omitempty"`
	Bucket   string `toml:"bucket,omitempty"`
	Prefix   string `toml:"prefix,omitempty"`
	// CredentialsFile is an AWS shared credentials file with a [default] profile. It is the only source of
	// credentials, so the vault never inherits those of its machine.
	CredentialsFile string `toml:"credentials_file,omitempty" config:"path"`
	// CAFile replaces the system's CAs.
	CAFile string `toml:"ca_file,omitempty" config:"path"`
}

func (s *Storage) validate() error {
	switch {
	case s.S3 == S3Storage{}:
		return nil
	case s.Directory != "":
		return errors.New("storage.directory and storage.s3 are both set, expected one")
	case s.S3.Region == "" || s.S3.Bucket == "" || s.S3.CredentialsFile == "":
		return errors.New("storage.s3.region, storage.s3.bucket and storage.s3.credentials_file must not be empty")
	}
	endpoint, err := s.S3.parseEndpoint()
	if err != nil {
		return err
	}
	if region := cmp.Or(s3utils.GetRegionFromURL(*endpoint), globalEndpointRegion); s3utils.IsAmazonEndpoint(*endpoint) && region != s.S3.Region {
		return fmt.Errorf("storage.s3.region=%q, but storage.s3.endpoint is in region %s", s.S3.Region, region)
	}
	return nil
}

// parseEndpoint omits the value from its error, because a URL can hold a password.
func (s *S3Storage) parseEndpoint() (*url.URL, error) {
	endpoint, err := url.Parse(s.Endpoint)
	if err != nil || endpoint.Host == "" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" ||
		endpoint.Scheme != "https" && (endpoint.Scheme != "http" || !net.ParseIP(endpoint.Hostname()).IsLoopback()) {
		return nil, errors.New("storage.s3.endpoint is not https://HOST[:PORT], or http:// with a loopback address")
	}
	return endpoint, nil
}

// OpenObjectStore writes nothing, so that offline verification can use it.
func (c *Config) OpenObjectStore(ctx context.Context) (objectstore.Store, error) {
	bucket := c.Storage.S3
	if bucket == (S3Storage{}) {
		return objectstore.NewDirectory(vfs.Default, c.getObjectDirectory()), nil
	}
	client, err := bucket.createClient()
	if err != nil {
		return nil, fmt.Errorf("open storage.s3: %w", err)
	}
	return objectstore.NewS3(ctx, client, bucket.Bucket, strings.TrimPrefix(path.Join(bucket.Prefix, c.GetSelf().Zone), "/")+"/")
}

func (s *S3Storage) createClient() (*minio.Client, error) {
	endpoint, err := s.parseEndpoint()
	if err != nil {
		return nil, err
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	// The default would send requests to the host in HTTPS_PROXY.
	transport.Proxy, transport.MaxIdleConnsPerHost = nil, maxIdleS3Connections
	transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, s3ConnectTimeout)
		defer cancel()
		return dial.Connect(ctx, address)
	}
	if s.CAFile != "" && isSecure {
		if transport.TLSClientConfig.RootCAs, err = pki.LoadCertificatePool(s.CAFile); err != nil {
			return nil, fmt.Errorf("ca_file=%s: %w", s.CAFile, err)
		}
	}
	return s.createClientWithTransport(&s3Transport{base: transport, readTimeout: transport.ResponseHeaderTimeout})
}

// createClientWithTransport returns a client that sends requests to the configured host only.
func (s *S3Storage) createClientWithTransport(transport *s3Transport) (*minio.Client, error) {
	endpoint, err := s.parseEndpoint()
	if err != nil {
		return nil, err
	}
	transport.hostnames = []string{endpoint.Hostname(), s.Bucket + "." + endpoint.Hostname()}
	provider := &redactingProvider{credentials.FileAWSCredentials{Filename: s.CredentialsFile, Profile: "default"}}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.New(provider), Secure: endpoint.Scheme == "https", Region: s.Region, Transport: transport,
	})
	if err != nil {
		return nil, err
	}
	// minio-go replaces an Amazon host with the one that its own table has for the region, which is us-east-1's for a
	// region that it does not know. Only the acceleration setting overrides that, and not for a name with a dot.
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	if !strings.Contains(s.Bucket, ".") {
		client.SetS3TransferAccelerate(endpoint.Host)
	}
	return client, nil
}
