//go:build integration && linux

package helm

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

// dnsCacheSeconds is how long an answer is repeated, even a negative one. CoreDNS usually has 30.
const dnsCacheSeconds = 3

// listReadyEndpoints maps POD.SERVICE.NAMESPACE.svc.cluster.local. to the address of each ready endpoint, and the Service's name to all.
func (c *testCluster) listReadyEndpoints() (map[string][]netip.Addr, error) {
	var list struct {
		Items []struct {
			Metadata  objectMetadata
			Endpoints []struct {
				Hostname   string
				Addresses  []netip.Addr
				Conditions struct{ Ready bool }
			}
		}
	}
	err := c.callAPI(http.MethodGet, "/apis/discovery.k8s.io/v1/endpointslices", nil, &list)
	addresses := map[string][]netip.Addr{}
	for _, slice := range list.Items {
		for _, endpoint := range slice.Endpoints {
			if service := slice.Metadata.Labels["kubernetes.io/service-name"]; endpoint.Conditions.Ready {
				name := fmt.Sprintf("%s.%s.svc.cluster.local.", service, slice.Metadata.Namespace)
				addresses[endpoint.Hostname+"."+name], addresses[name] = endpoint.Addresses[:1], append(addresses[name], endpoint.Addresses[0])
			}
		}
	}
	return addresses, err
}

func (c *testCluster) startDNSServer() {
	connection, err := net.ListenPacket("udp", hostIP+":53")
	require.NoError(c.t, err)
	context.AfterFunc(c.ctx, func() { _ = connection.Close() })
	var addresses map[string][]netip.Addr
	var refreshTime time.Time
	buffer := make([]byte, 1500)
	c.startLoop(0, func() error {
		size, sender, err := connection.ReadFrom(buffer)
		if err != nil {
			return err
		}
		if time.Since(refreshTime) > dnsCacheSeconds*time.Second {
			refreshTime = time.Now()
			if addresses, err = c.listReadyEndpoints(); err != nil {
				return err
			}
		}
		response, err := buildDNSResponse(buffer[:size], addresses)
		if err == nil {
			_, _ = connection.WriteTo(response, sender) // The sender's pod may be gone.
		}
		return err
	})
}

func buildDNSResponse(query []byte, addresses map[string][]netip.Addr) ([]byte, error) {
	var message dnsmessage.Message
	if err := message.Unpack(query); err != nil {
		return nil, err
	}
	message.Response, message.Authoritative = true, true
	question := message.Questions[0]
	if len(addresses[question.Name.String()]) == 0 {
		message.RCode = dnsmessage.RCodeNameError
	}
	for _, address := range addresses[question.Name.String()] {
		if question.Type == dnsmessage.TypeA {
			message.Answers = append(message.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: &dnsmessage.AResource{A: address.As4()},
			})
		}
	}
	return message.Pack()
}
