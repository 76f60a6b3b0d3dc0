package dial

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
)

// maxNameserverCount is the limit of resolv.conf.
const maxNameserverCount = 3

var errSkippedNameserver = errors.New("another look-up asks this nameserver")

// lookupFunc returns the IP addresses of host. Unless isSelected is nil, it asks only the nameservers whose address that accepts.
type lookupFunc func(ctx context.Context, host string, isSelected func(nameserver string) bool) ([]string, error)

// lookupSystemHost is the lookupFunc of the system's configuration.
func lookupSystemHost(ctx context.Context, host string, isSelected func(nameserver string) bool) ([]string, error) {
	if isSelected == nil {
		return net.DefaultResolver.LookupHost(ctx, host)
	}
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, nameserver string) (net.Conn, error) {
		if !isSelected(nameserver) {
			return nil, errSkippedNameserver
		}
		return new(net.Dialer).DialContext(ctx, network, nameserver)
	}}
	return resolver.LookupHost(ctx, host)
}

// askEveryNameserver starts one look-up per nameserver, which the resolver would ask 5 s apart. The channel receives only successes.
func askEveryNameserver(ctx context.Context, lookupHost lookupFunc, host string) <-chan []string {
	// The resolver reveals a nameserver only by dialing it, and with "options rotate" in any order.
	var mutex sync.Mutex
	var nameservers []string
	findIndex := func(nameserver string) int {
		mutex.Lock()
		defer mutex.Unlock()
		if !slices.Contains(nameservers, nameserver) {
			nameservers = append(nameservers, nameserver)
		}
		return slices.Index(nameservers, nameserver)
	}
	answers := make(chan []string, maxNameserverCount)
	for index := range maxNameserverCount {
		go func() {
			if ipAddresses, err := lookupHost(ctx, host, func(nameserver string) bool { return findIndex(nameserver) == index }); err == nil {
				answers <- ipAddresses
			}
		}()
	}
	return answers
}
