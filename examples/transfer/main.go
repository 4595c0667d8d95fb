// Transfer pays one account with the Go client.
//
//	transfer .quayside shipper.key 2 "12.50 USD"
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/tidewell/quayside/client"
)

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: transfer NETWORK KEY ACCOUNT AMOUNT")
	}
	if err := transfer(os.Args[1], os.Args[2], os.Args[3], os.Args[4]); err != nil {
		log.Fatal(err)
	}
}

func transfer(network, keyFile, account, amount string) error {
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
	to, err := strconv.ParseUint(account, 10, 64)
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
	tx, err := signer.Do(ctx, client.Transfer(to, asset, units))
	if err != nil {
		return err
	}
	fmt.Printf("paid %s in block %d\n", c.FormatAmount(asset, units), tx.Height)
	return nil
}
