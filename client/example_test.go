package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/ferrowise/cellgate/client"
)

func Example() {
	c, err := client.New(client.Config{
		Gateways: []string{"https://gw1.example.com:8443", "https://gw2.example.com:8443"},
		Token:    os.Getenv("CELLGATE_WALLET_TOKEN"),
	})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	// A key made from the job's own id also covers a crash of this process.
	debit, err := c.Transfer(context.Background(), "ann", "bob", 2500, client.WithKey("order-81734"))
	switch {
	case err == nil:
		fmt.Println("sent; ann has", debit.Balance)
	case errors.Is(err, client.ErrInsufficientFunds):
		fmt.Println("declined")
	case errors.Is(err, client.ErrOutcomeUnknown):
		fmt.Println("maybe sent; make the same call again later")
	default:
		fmt.Println("not sent:", err)
	}
}
