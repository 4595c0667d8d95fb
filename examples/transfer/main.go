// Transfer pays one account with the Go client. Under a reference, it is safe to run again.
//
//	transfer .quayside shipper.key 2 "12.50 USD" INV-0042
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/tidewell/quayside/client"
)

func main() {
	if len(os.Args) != 5 && len(os.Args) != 6 {
		log.Fatal("usage: transfer NETWORK KEY ACCOUNT AMOUNT [REFERENCE]")
	}
	if err := transfer(os.Args[1], os.Args[2], os.Args[3], os.Args[4], strings.Join(os.Args[5:], "")); err != nil {
		log.Fatal(err)
	}
}

func transfer(network, keyFile, account, amount, reference string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, err := client.Open(network)
	if err != nil {
		return err
	}
	defer c.Close()
	key, err := client.ReadKey(keyFile)
	if err != nil {
		return err
	}
	to, err := client.ParseAccount(account)
	if err != nil {
		return err
	}
	asset, units, err := c.ParseAmount(amount)
	if err != nil {
		return err
	}
	signer, err := c.Signer(ctx, key)
	if err != nil {
		return err
	}
	tx, err := signer.Do(ctx, client.Pay(to, asset, units, reference))
	if err != nil {
		return err
	}
	fmt.Printf("paid %s in block %d\n", c.FormatAmount(asset, units), tx.Height)
	return nil
}
