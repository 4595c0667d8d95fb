package cli

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// parseAddress reads a public key that is only to be looked up, so it needs no checksum.
func parseAddress(text string) (client.Address, error) {
	address, err := genesis.ParseAddress(text)
	if err == nil && !address.Usable() {
		err = fmt.Errorf("%s is not a public key that can own money: check it for a typing mistake", text)
	}
	return address, usage(err)
}

// decodeAddress reads a flag whose address must have its checksum.
func decodeAddress(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("address")
	if err != nil {
		return err
	}
	address, err := parseAddress(token.String())
	if err == nil {
		_, err = genesis.ParseChecksummed(token.String())
	}
	target.Set(reflect.ValueOf(address))
	return err
}

// addressOr reads an address to look up, or if there is none, takes that of a key file.
func addressOr(text, keyFile string) (client.Address, error) {
	if text != "" {
		return parseAddress(text)
	} else if keyFile == "" {
		return client.Address{}, usage(errors.New("say whose ledger address, with --key or --address"))
	}
	key, err := client.ReadKey(keyFile)
	if err != nil {
		return client.Address{}, err
	}
	return client.AddressOf(key), nil
}

// recipient reads an address that is to get money or rights. About half of all typing errors give another valid key,
// so one with no checksum is taken only if it is the key file's own, or the ledger has an account for it.
func recipient(ctx context.Context, c *client.Client, text, keyFile string) (client.Address, error) {
	address, err := parseAddress(text)
	if err != nil || text == address.Checksummed() {
		return address, err
	}
	own, err := addressOr("", keyFile)
	if err != nil || address == own {
		return address, err
	}
	account, err := c.LedgerAccount(ctx, address)
	if err != nil {
		return address, fmt.Errorf("nothing was sent: the address has no checksum, and the ledger could not say whether it is in use: %w", err)
	}
	if account.NextSequence == 0 && !slices.ContainsFunc(account.Balances, func(units uint64) bool { return units > 0 }) {
		return address, usage(fmt.Errorf("nothing was sent: %w", genesis.ErrNoChecksum))
	}
	return address, nil
}

// payee reads --to, or without it takes the key's own address.
func payee(ctx context.Context, c *client.Client, to *string, keyFile string) (client.Address, error) {
	if to == nil {
		return addressOr("", keyFile)
	} else if *to == "" {
		return client.Address{}, usage(errors.New("--to is empty; give an address, or leave the flag out to pay the key's own"))
	}
	return recipient(ctx, c, *to, keyFile)
}

// checksummed returns an address from the API as people should see it.
func checksummed(hex string) string {
	address, err := client.AddressFromAPI(hex)
	if err != nil {
		return hex
	}
	return address.Checksummed()
}
