package adapter

import (
	"fmt"
	corev3 "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/proto"
	"strings"
	"testing"
)

func BenchmarkXEnvoy(b *testing.B) {
	h := map[string]string{"authorization": "Bearer " + strings.Repeat("a", 60)}
	for i := range 14 {
		h[fmt.Sprint("x-header-", i)] = strings.Repeat("v", 30)
	}
	peer := &authv3.AttributeContext_Peer{Address: &corev3.Address{Address: &corev3.Address_SocketAddress{SocketAddress: &corev3.SocketAddress{Address: "192.0.2.1"}}}}
	e, _ := proto.Marshal(&authv3.CheckRequest{Attributes: &authv3.AttributeContext{Source: peer, Destination: peer, Request: &authv3.AttributeContext_Request{Http: &authv3.AttributeContext_HttpRequest{Id: "1", Method: "GET", Path: "/a", Host: "h", Headers: h}}}})
	c := &tessalyv1.CheckResponse{Account: strings.Repeat("n", 80), Scopes: []string{"aaaaaaaaaaaaaaaaaaaaaaaaaaa", "bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb"}}
	b.Run("wire", func(b *testing.B) {
		for b.Loop() {
			parseEnvoyRequest(e)
			encodeApproval(c)
		}
	})
	b.Run("generated", func(b *testing.B) {
		for b.Loop() {
			var r authv3.CheckRequest
			proto.Unmarshal(e, &r)
			for n := range r.Attributes.Request.Http.Headers {
				refuseIdentityAlias(n)
			}
			ok := &authv3.OkHttpResponse{}
			for i, v := range listIdentityValues(c) {
				ok.Headers = append(ok.Headers, buildHeaderOption(envoyIdentityHeaders[i], v))
			}
			proto.Marshal(&authv3.CheckResponse{Status: &statuspb.Status{}, HttpResponse: &authv3.CheckResponse_OkResponse{OkResponse: ok}})
		}
	})
}
