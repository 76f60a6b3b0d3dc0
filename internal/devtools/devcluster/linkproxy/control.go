package linkproxy

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"time"
)

const (
	maxControlRequestBytes = 64 << 20
	controlTimeout         = 30 * time.Second
)

// Route asks for a listener at which Source reaches Destination.
type Route struct {
	Direction
	DestinationAddress string `json:"destination_address"`
}

// Addresses is a proxy process's reply to its routes.
type Addresses struct {
	ControlAddress string `json:"control_address"`
	// ListenAddresses[i] belongs to the route with index i.
	ListenAddresses []string `json:"listen_addresses"`
}

// Setting assigns a condition to a direction.
type Setting struct {
	Direction
	Condition
}

// Serve is the body of a proxy process. It reads a JSON array of Route from input, writes Addresses
// to output once it listens, and then forwards and accepts SendSettings until ctx is canceled.
func Serve(ctx context.Context, input io.Reader, output io.Writer) error {
	var routes []Route
	if err := json.NewDecoder(input).Decode(&routes); err != nil {
		return fmt.Errorf("read routes: %w", err)
	}
	// While a processor is idle, the runtime lets an event loop keep its own during a wait.
	runtime.GOMAXPROCS(maxLoopCount + 2)
	proxy := New()
	defer proxy.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return fmt.Errorf("listen for control requests: %w", err)
	}
	defer listener.Close()
	addresses := Addresses{ControlAddress: listener.Addr().String()}
	for _, route := range routes {
		address, err := proxy.Listen(route.Direction, route.DestinationAddress)
		if err != nil {
			return err
		}
		addresses.ListenAddresses = append(addresses.ListenAddresses, address)
	}
	if err := json.NewEncoder(output).Encode(addresses); err != nil {
		return fmt.Errorf("write addresses: %w", err)
	}

	mux := http.NewServeMux()
	mux.HandleFunc("PUT /v1/settings", proxy.handleSettings)
	mux.HandleFunc("GET /v1/lag", proxy.handleLag)
	server := &http.Server{Handler: mux, ReadTimeout: controlTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve control requests: %w", err)
	}
	return nil
}

func (p *Proxy) handleSettings(writer http.ResponseWriter, request *http.Request) {
	var settings []Setting
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxControlRequestBytes)).Decode(&settings); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	for _, setting := range settings {
		p.SetCondition(setting.Direction, setting.Condition)
	}
}

func newControlClient() *http.Client {
	return &http.Client{Timeout: controlTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
}

// SendSettings returns once the proxy process at controlAddress has applied settings.
func SendSettings(controlAddress string, settings []Setting) error {
	body, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	request, err := http.NewRequest(http.MethodPut, "http://"+controlAddress+"/v1/settings", bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := newControlClient().Do(request)
	if err != nil {
		return fmt.Errorf("configure link proxy: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("configure link proxy: status=%q, expected 200", response.Status)
	}
	return nil
}
