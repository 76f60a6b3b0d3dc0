package workload

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
)

// maxReconnectDelay is short, so that a node is asked in the first moments after its restart.
const maxReconnectDelay = 100 * time.Millisecond

// Endpoint is one gateway or vault copy.
type Endpoint struct {
	Name, Address, Zone string
	// HTTPAddress is a gateway's HTTPS listener. If it is empty, DiscoverHTTPAddresses looks it up.
	HTTPAddress string
}

// Target is the public side of a cluster.
type Target struct {
	Gateways []Endpoint
	// TLS holds the live CA, which is in CAFile, and an operator certificate.
	TLS    *tls.Config
	CAFile string
	// VaultCopies has one node of each copy. Without any, no vault promise and no restore is tested.
	VaultCopies []Endpoint
	VaultTLS    *tls.Config
	// NodeCertificates are further live credentials that the vault must refuse, by node name.
	NodeCertificates map[string]tls.Certificate
}

// LoadTarget reads the live operator's profile and, unless its path is empty, the vault operator's.
// Gateways are named by their addresses, and vault copies by their zones.
func LoadTarget(profilePath, vaultProfilePath string) (Target, error) {
	profile, err := client.LoadProfile(profilePath)
	if err != nil {
		return Target{}, err
	}
	if profile.AdminToken != "" {
		return Target{}, fmt.Errorf("profile=%s has an admin token, expected an operator certificate", profilePath)
	}
	files, err := config.LoadProfile(profilePath)
	if err != nil {
		return Target{}, err
	}
	target := Target{TLS: profile.TLS}
	if target.CAFile, err = filepath.Abs(files.CAFile); err != nil {
		return Target{}, err
	}
	for _, endpoint := range profile.Endpoints {
		target.Gateways = append(target.Gateways, Endpoint{Name: endpoint.Address, Address: endpoint.Address, Zone: endpoint.Zone})
	}
	if vaultProfilePath == "" {
		return target, nil
	}
	if err := target.loadVaultProfile(vaultProfilePath); err != nil {
		return Target{}, fmt.Errorf("vault profile=%s: %w", vaultProfilePath, err)
	}
	return target, nil
}

func (t *Target) loadVaultProfile(path string) error {
	profile, err := config.LoadProfile(path)
	if err != nil {
		return err
	}
	certificate, err := tls.LoadX509KeyPair(profile.CertificateFile, profile.KeyFile)
	if err != nil {
		return err
	}
	authorities, err := os.ReadFile(profile.CAFile)
	if err != nil {
		return err
	}
	t.VaultTLS = &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool()}
	if !t.VaultTLS.RootCAs.AppendCertsFromPEM(authorities) {
		return fmt.Errorf("ca_file=%s has no certificate", profile.CAFile)
	}
	for _, endpoint := range profile.Endpoints {
		if !slices.Contains(ListNames(t.VaultCopies), endpoint.Zone) {
			t.VaultCopies = append(t.VaultCopies, Endpoint{Name: endpoint.Zone, Address: endpoint.Address})
		}
	}
	return nil
}

// ListNames returns the names of endpoints.
func ListNames(endpoints []Endpoint) (names []string) {
	for _, endpoint := range endpoints {
		names = append(names, endpoint.Name)
	}
	return names
}

// gateway holds the connections to one gateway. None of them fails over or hedges to another.
// A caller that fails over has the same type, with only the connections that its checkProtocols need.
type gateway struct {
	name, address string
	// checkProtocols is set only for a caller.
	checkProtocols []string
	// httpAddress is empty if it is unknown. The gateway then gets no HTTP request.
	httpScheme, httpAddress string
	httpClient              *http.Client
	cluster                 tessalyv1.ClusterServiceClient
	registry                tessalyv1.RegistryServiceClient
	checks                  tessalyv1.CheckServiceClient
	restores                tessalyv1.RestoreServiceClient
	envoy                   authv3.AuthorizationClient
	// leaseClient sends its time with each check, and barrierClient does not.
	leaseClient, barrierClient *client.Client
}

// vaultCopy holds the vault operator's connection to one copy.
type vaultCopy struct {
	Endpoint
	vault    vaultv1.VaultServiceClient
	restores vaultv1.RestoreServiceClient
}

func dial(address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	return dialTarget("passthrough:///"+address, credentials.NewTLS(tlsConfig))
}

func dialTarget(target string, transportCredentials credentials.TransportCredentials) (*grpc.ClientConn, error) {
	delays := backoff.Config{BaseDelay: maxReconnectDelay / 5, Multiplier: 2, MaxDelay: maxReconnectDelay}
	return grpc.NewClient(target, grpc.WithTransportCredentials(transportCredentials), grpc.WithNoProxy(),
		grpc.WithDisableRetry(), grpc.WithConnectParams(grpc.ConnectParams{Backoff: delays, MinConnectTimeout: longTimeout}))
}

func (w *Workload) connectGateway(endpoint Endpoint) error {
	connection, err := dial(endpoint.Address, w.target.TLS)
	if err != nil {
		return err
	}
	w.closers = append(w.closers, connection)
	connected := &gateway{
		name: endpoint.Name, address: endpoint.Address, httpScheme: "https", httpAddress: endpoint.HTTPAddress,
		httpClient: &http.Client{Transport: &http.Transport{TLSClientConfig: w.target.TLS.Clone(), MaxIdleConnsPerHost: finalReaderCount}},
		cluster:    tessalyv1.NewClusterServiceClient(connection), registry: tessalyv1.NewRegistryServiceClient(connection),
		checks: tessalyv1.NewCheckServiceClient(connection), restores: tessalyv1.NewRestoreServiceClient(connection), envoy: authv3.NewAuthorizationClient(connection),
	}
	w.gateways = append(w.gateways, connected)
	return w.connectClients(connected, client.Options{Endpoints: []client.Endpoint{{Address: endpoint.Address}}, TLS: w.target.TLS, CheckTimeout: longTimeout})
}

func (w *Workload) connectClients(connected *gateway, options client.Options) (err error) {
	for _, destination := range []**client.Client{&connected.leaseClient, &connected.barrierClient} {
		if *destination, err = client.New(options); err != nil {
			return err
		}
		w.closers, options.OmitSendTime = append(w.closers, *destination), true
	}
	return nil
}

func (w *Workload) connectCopy(endpoint Endpoint) error {
	connection, err := dial(endpoint.Address, w.target.VaultTLS)
	if err != nil {
		return err
	}
	w.closers = append(w.closers, connection)
	w.copies = append(w.copies, &vaultCopy{endpoint, vaultv1.NewVaultServiceClient(connection), vaultv1.NewRestoreServiceClient(connection)})
	return nil
}

// Close closes every connection.
func (w *Workload) Close() (err error) {
	for _, connected := range slices.Concat(w.gateways, w.callers) {
		if connected.httpClient != nil {
			connected.httpClient.CloseIdleConnections()
		}
	}
	for _, closer := range w.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}
