// Package profiling serves Go's profiles to the holders of one certificate role. It omits the command line.
package profiling

import (
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/tessaly/registry/internal/pki"
)

// Path is the pattern of NewHandler's result.
const Path = "/debug/pprof/"

// NewOpenHandler returns a handler that needs no certificate.
func NewOpenHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(Path, pprof.Index)
	mux.HandleFunc(Path+"profile", pprof.Profile)
	mux.HandleFunc(Path+"symbol", pprof.Symbol)
	mux.HandleFunc(Path+"trace", pprof.Trace)
	return mux
}

// NewHandler returns a handler for a TLS server, which requires a certificate of the role.
func NewHandler(credentials *pki.Credentials, role pki.Role) http.Handler {
	open := NewOpenHandler()
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.TLS != nil && len(request.TLS.PeerCertificates) > 0 {
			if identity, err := credentials.Identify(request.TLS.PeerCertificates); err == nil && identity.Role == role {
				open.ServeHTTP(response, request)
				return
			}
		}
		http.Error(response, fmt.Sprintf("profiles require a certificate with role=%s", role), http.StatusForbidden)
	})
}
