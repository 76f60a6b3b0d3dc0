// Package console serves the operator's web page. Each of its actions runs one command of the CLI, so that both have the same
// workflows, choice of vault copy and checks.
package console

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
)

// maxRequestBytes bounds the parameters of an action.
const maxRequestBytes = 64 << 10

//go:embed static
var staticFiles embed.FS

// CommandFunc runs a command line with --json, and returns its exit code and output streams.
type CommandFunc func(ctx context.Context, args []string) (exitCode int, stdout, stderr []byte)

// Options configure NewHandler.
type Options struct {
	// Address is the listener's HOST:PORT. A request must name it as its host.
	Address string
	// Key is the bearer token of every action.
	Key        string
	RunCommand CommandFunc
	Profiles   Profiles
}

// Profiles says which authorities the commands have, so that the page offers only their actions.
type Profiles struct {
	Live  bool `json:"live"`
	Vault bool `json:"vault"`
}

// NewHandler returns the handler of the page and its actions.
func NewHandler(options Options) http.Handler {
	files, _ := fs.Sub(staticFiles, "static") // The name is valid.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("POST /api/{action}", options.requireKey(options.serveAction))
	mux.HandleFunc("POST /api/profiles", options.requireKey(func(response http.ResponseWriter, _ *http.Request) { writeJSON(response, options.Profiles) }))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		// Another host is a DNS name that a web site has pointed at loopback.
		if origin := request.Header.Get("Origin"); request.Host != options.Address || origin != "" && origin != "http://"+options.Address {
			http.Error(response, "the console accepts only the host and origin http://"+options.Address, http.StatusForbidden)
			return
		}
		mux.ServeHTTP(response, request)
	})
}

func (o Options) requireKey(next http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+o.Key)) != 1 {
			http.Error(response, "the key is missing or wrong; open the URL that 'tessaly console' has printed", http.StatusUnauthorized)
			return
		}
		next(response, request)
	}
}

func (o Options) serveAction(response http.ResponseWriter, request *http.Request) {
	selected, found := actions[request.PathValue("action")]
	if !found {
		http.NotFound(response, request)
		return
	}
	var parameters map[string][]string
	if err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxRequestBytes)).Decode(&parameters); err != nil {
		http.Error(response, "the body is not a JSON object of lists of strings: "+err.Error(), http.StatusBadRequest)
		return
	}
	result, err := selected.run(request.Context(), o.RunCommand, parameters)
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	writeJSON(response, result)
}

func writeJSON(response http.ResponseWriter, document any) {
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(document) // The browser may have gone.
}
