package benchmark

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

// captureProfiles writes a CPU profile of the generator and of every gateway process for the next
// duration, as NAME.pprof. The servers need testing.fault_injection, which local clusters have.
func (t *Target) captureProfiles(ctx context.Context, directory string, duration time.Duration) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	errs := make([]error, len(t.endpoints)+1)
	var captures sync.WaitGroup
	for index, endpoint := range t.endpoints {
		captures.Go(func() {
			profile, err := t.fetchProfile(ctx, endpoint, duration)
			errs[index] = saveProfile(directory, endpoint.Name, profile, err)
		})
	}
	profile, err := profileOwnProcess(ctx, duration)
	errs[len(t.endpoints)] = saveProfile(directory, "generator", profile, err)
	captures.Wait()
	return errors.Join(errs...)
}

func saveProfile(directory, name string, profile []byte, err error) error {
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, name+".pprof"), profile, 0o644)
	}
	if err != nil {
		return fmt.Errorf("profile %s: %w", name, err)
	}
	return nil
}

func profileOwnProcess(ctx context.Context, duration time.Duration) ([]byte, error) {
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		return nil, err
	}
	err := loadgen.SleepUntil(ctx, time.Now().Add(duration))
	pprof.StopCPUProfile()
	return profile.Bytes(), err
}

func (t *Target) fetchProfile(ctx context.Context, endpoint *tessalyv1.Endpoint, duration time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, duration+client.DefaultRequestTimeout)
	defer cancel()
	url := fmt.Sprintf("https://%s/debug/pprof/profile?seconds=%.0f", endpoint.HttpAddress, duration.Seconds())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{TLSClientConfig: t.profile.TLS.Clone(), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status=%d, expected 200", url, response.StatusCode)
	}
	return io.ReadAll(response.Body)
}
