package app

import (
	"context"
	"crypto/ed25519"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/user/amount"
)

// FaucetPath takes a POST whose body is a public key in hex. With "?once", a key that has an account gets nothing.
const FaucetPath = "/faucet"

const (
	faucetPatience = time.Minute
	maxFaucetBytes = 128
)

// gifts are the amounts of a chain's first assets that one request gets.
var gifts = []string{"10000", "100"}

// Faucet deposits test money from payer into the account that a key opened, or opens one. It is only for a devnet.
func Faucet(c *client.Client, payer ed25519.PrivateKey) http.Handler {
	var turn sync.Mutex // the payer has one nonce
	give := func(ctx context.Context, owner client.Address, once bool) error {
		turn.Lock()
		defer turn.Unlock()
		if opened, err := c.Openers(ctx, []client.Address{owner}); err != nil || once && len(opened) > 0 {
			return err
		}
		assets := c.Genesis().Assets
		for i, asset := range assets[:min(len(assets), len(gifts))] {
			units, err := amount.Unit(asset.Decimals).Parse(gifts[i])
			if err != nil {
				return err
			}
			if _, err := c.DepositTo(ctx, payer, owner, uint16(i), units); err != nil {
				return err
			}
		}
		return nil
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		text, _ := io.ReadAll(io.LimitReader(r.Body, maxFaucetBytes)) // a part of a key is refused below
		owner, err := client.AddressFromAPI(string(text))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), faucetPatience)
		defer cancel()
		if err := give(ctx, owner, r.URL.Query().Has("once")); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}
