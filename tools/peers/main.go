// Command peers runs the load generator's checks against PostgreSQL, Valkey, and servers that do no work,
// and sends them to Tessaly through stock gRPC clients.
// compare.sh starts the servers and calls it; docs/benchmarks.md describes the comparison.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/base/memory"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

const (
	// heapHeadroomBytes is a node's default, and is used for the generator too.
	heapHeadroomBytes = 256 << 20
	tokensPerAccount  = 15
	usage             = "usage: peers export|serve|measure|stock -system NAME [flags]"
)

type options struct {
	system, addresses, processIDs, certificateFile, keyFile   string
	serverBinary, python                                      string
	isFleet                                                   bool
	tokenCount, rate, connectionCount, concurrency, batchSize int
	expiry                                                    int64
	duration                                                  time.Duration
}

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func run(arguments []string) error {
	if len(arguments) == 0 {
		return errors.New(usage)
	}
	var o options
	flags := flag.NewFlagSet(arguments[0], flag.ExitOnError)
	flags.StringVar(&o.system, "system", "", "postgresql, valkey, or a server that does no work: tls, grpc-go or grpcserver; for stock, grpc-go or python")
	flags.StringVar(&o.addresses, "addresses", "", "the servers' addresses, separated by spaces")
	flags.StringVar(&o.processIDs, "pids", "", "the servers' process IDs, separated by spaces; their children count too")
	flags.StringVar(&o.certificateFile, "certificate", "", "the servers' self-signed certificate")
	flags.StringVar(&o.keyFile, "key", "", "its key, for serve")
	flags.StringVar(&o.serverBinary, "tessaly", "tessaly", "the executable that runs the cluster, for stock")
	flags.StringVar(&o.python, "python", "/usr/bin/python3", "an interpreter that has grpcio, for stock")
	flags.BoolVar(&o.isFleet, "fleet", false, "use varied data, and replace connections as the fleet load does")
	flags.IntVar(&o.tokenCount, "tokens", 1_000_000, "the number of tokens")
	flags.Int64Var(&o.expiry, "expiry", 0, "the tokens' expiry in Unix seconds, which export and measure must share")
	flags.IntVar(&o.rate, "rate", 0, "checks per second, or 0 for a closed loop")
	flags.IntVar(&o.connectionCount, "connections", 96, "connections in total")
	flags.IntVar(&o.concurrency, "concurrency", 96, "checks in flight in a closed loop")
	flags.IntVar(&o.batchSize, "batch", 1, "the most checks in one write")
	flags.DurationVar(&o.duration, "duration", 10*time.Second, "the measured period, in whole seconds")
	if err := flags.Parse(arguments[1:]); err != nil {
		return err
	}
	defer memory.TuneHeap(heapHeadroomBytes)()
	switch ctx := context.Background(); arguments[0] {
	case "export":
		return exportDataset(ctx, &o)
	case "serve":
		return serveEmpty(&o)
	case "measure":
		return measureChecks(ctx, &o)
	case "stock":
		return measureStockClients(ctx, &o)
	default:
		return errors.New(usage)
	}
}

func (o *options) buildDataset() loadgen.Dataset {
	kind := loadgen.DatasetUniform
	if o.isFleet {
		kind = loadgen.DatasetVaried
	}
	return loadgen.Dataset{
		Kind: kind, Prefix: "bench/", Seed: 1, AccountCount: max(o.tokenCount/tokensPerAccount, 1), TokenCount: o.tokenCount, Expiry: token.ExpiryAt(time.Unix(o.expiry, 0)),
	}
}

func (o *options) listAddresses() []string { return strings.Fields(o.addresses) }

func (o *options) loadClientTLS() (*tls.Config, error) {
	encoded, err := os.ReadFile(o.certificateFile)
	roots := x509.NewCertPool()
	if err == nil && !roots.AppendCertsFromPEM(encoded) {
		err = fmt.Errorf("certificate=%s holds no PEM certificate", o.certificateFile)
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, err
}
