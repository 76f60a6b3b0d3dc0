package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/base/dial"
)

// The values that zero fields of Options select.
const (
	DefaultCheckTimeout         = 2 * time.Second
	DefaultRequestTimeout       = 10 * time.Second
	DefaultHedgeDelay           = 40 * time.Millisecond
	DefaultMaxOutstandingChecks = 1 << 18
)

// MaxRequestTimeout keeps every retry well within the 10 minutes for which a shard remembers a
// request ID.
const MaxRequestTimeout = 5 * time.Minute

// Endpoint is the public gRPC listener of one gateway.
type Endpoint struct {
	// Address has the form host:port.
	Address string
	// Zone is the gateway's zone, if known.
	Zone string
}

// Options configures a Client. Endpoints and TLS are required.
type Options struct {
	// Endpoints lists the gateways. With one endpoint and no discovery there is no failover.
	Endpoints []Endpoint
	// DiscoverEndpoints makes the client follow the cluster's membership, in addition to Endpoints.
	DiscoverEndpoints bool
	// Zone is the caller's zone. Gateways of other zones are used only while no gateway of this zone
	// is healthy. If it is empty, load is spread over all gateways.
	Zone string

	// TLS holds the cluster's CA and, unless AdminToken is set, the client certificate.
	TLS *tls.Config
	// AdminToken is a token with reserved scopes that authenticates the caller.
	AdminToken string

	// CheckTimeout limits one check, including failover.
	CheckTimeout time.Duration
	// RequestTimeout limits one write, read or page of a listing, including retries. It must be at most
	// MaxRequestTimeout.
	RequestTimeout time.Duration
	// HedgeDelay is how long a check waits before it is also sent to another gateway. If it is zero, the delay follows the
	// observed latency, between 5 ms and DefaultHedgeDelay, but at most half of CheckTimeout.
	HedgeDelay time.Duration
	// MaxOutstandingChecks bounds unanswered checks. Further ones fail with ReasonOverloaded.
	MaxOutstandingChecks int
	// OmitSendTime keeps gateways from answering under their leases, so that every check waits for a
	// quorum round and correctness depends on no clock. It costs a round trip between zones
	// per check. Set it if the caller's wall clock may stop together with a gateway's.
	OmitSendTime bool
	// CheckOnly makes gateways deny the checks of a credential that can also read, write or revoke. Set it in a
	// process that runs on many hosts, so that such a credential is never left there by mistake.
	CheckOnly bool

	// Logger receives a warning if a profile's files cannot be reloaded, or if the clock seems to be slow.
	// Nil selects slog.Default.
	Logger *slog.Logger

	// source is set by LoadProfile.
	source *profileSource
	// connect opens every connection. Nil selects dial.Connect.
	connect func(ctx context.Context, address string) (net.Conn, error)
}

// resolve validates the options and returns them with defaults applied.
func (o Options) resolve() (Options, error) {
	if len(o.Endpoints) == 0 {
		return o, errors.New("option Endpoints is empty, expected at least one gateway")
	}
	for _, endpoint := range o.Endpoints {
		if host, port, err := net.SplitHostPort(endpoint.Address); err != nil || host != "" && !dial.IsValidHost(host) || !isValidPort(port) {
			return o, fmt.Errorf("endpoint address=%q, expected host:port", endpoint.Address)
		}
	}
	if o.TLS == nil {
		return o, errors.New("option TLS is nil, expected a configuration that trusts the cluster's CA")
	}
	if strings.ContainsFunc(o.AdminToken, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return o, errors.New("option AdminToken contains whitespace or a character outside printable ASCII")
	}
	if o.RequestTimeout > MaxRequestTimeout {
		return o, fmt.Errorf("option RequestTimeout=%s, expected at most %s", o.RequestTimeout, MaxRequestTimeout)
	}
	if o.connect == nil {
		o.connect = dial.Connect
	}
	o.Logger = cmp.Or(o.Logger, slog.Default())
	err := errors.Join(
		applyDefault("CheckTimeout", &o.CheckTimeout, DefaultCheckTimeout),
		applyDefault("RequestTimeout", &o.RequestTimeout, DefaultRequestTimeout),
		applyDefault("HedgeDelay", &o.HedgeDelay, min(DefaultHedgeDelay, o.CheckTimeout/2)),
		applyDefault("MaxOutstandingChecks", &o.MaxOutstandingChecks, DefaultMaxOutstandingChecks),
	)
	return o, err
}

func applyDefault[T int | time.Duration](name string, value *T, defaultValue T) error {
	if *value < 0 {
		return fmt.Errorf("option %s=%v, expected zero or a positive value", name, *value)
	}
	*value = cmp.Or(*value, defaultValue)
	return nil
}

// isValidPort accepts a number or a service name, as net.Dial does.
func isValidPort(port string) bool {
	number, err := net.LookupPort("tcp", port)
	return err == nil && number != 0
}
