package middleware_test

import (
	"fmt"
	"log"
	"net/http"

	"google.golang.org/grpc"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/client/middleware"
)

func Example() {
	options, err := client.LoadProfile("client.toml")
	if err != nil {
		log.Fatal(err)
	}
	registry, err := client.New(options)
	if err != nil {
		log.Fatal(err)
	}
	requirement, err := client.NewRequirement([]string{"ledger:read"}, "ledger")
	if err != nil {
		log.Fatal(err)
	}
	readers := middleware.New(registry, requirement)

	http.Handle("GET /balance", readers.Handler(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		fmt.Fprintln(response, "hello,", middleware.FromContext(request.Context()).Account)
	})))
	_ = grpc.NewServer(grpc.UnaryInterceptor(readers.InterceptUnary), grpc.StreamInterceptor(readers.InterceptStream))
}
