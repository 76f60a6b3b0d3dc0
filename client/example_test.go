package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/tessaly/registry/client"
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
	defer registry.Close()

	ctx := context.Background()
	issued, err := registry.Write(ctx, client.IssueToken{Account: "payments/prod/ledger", TTL: 15 * time.Minute})
	if err != nil {
		fmt.Println("the write is", client.OutcomeOf(err), "because of", err)
		return
	}
	switch result, err := registry.Check(ctx, issued.Token); {
	case err != nil:
		fmt.Println("no answer:", err)
	case result.Valid:
		fmt.Println("valid for", result.Account, result.Scopes)
	default:
		fmt.Println("invalid:", result.Reason)
	}
}

func ExampleClient_ListAccounts() {
	var registry *client.Client // See the package example.
	for account, err := range registry.ListAccounts(context.Background(), client.KeyRange{Prefix: "payments/"}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(account.Name, account.State)
	}
}

func ExampleGenerateToken() {
	secret, tokenID := client.GenerateToken("payments/prod/ledger", time.Now().Add(time.Hour))
	// Store secret, then write client.IssueToken{Account: "payments/prod/ledger", TokenID: tokenID}.
	computedID, err := client.ComputeTokenID(secret)
	fmt.Println(computedID == tokenID, err)
	// Output: true <nil>
}
