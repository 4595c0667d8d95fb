// Package e2e tests whole clusters, a process per node, through their public interfaces.
package e2e

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

// Assets and a market of devnet.Sample.
const (
	usd    = 0
	lax    = 1
	laxUSD = 0
)

const patience = 5 * time.Minute

// exchange is a running devnet with a client.
type exchange struct {
	*client.Client
	t       *testing.T
	ctx     context.Context
	cluster *devnet.Cluster
}

func start(t *testing.T, o devnet.Options) *exchange {
	t.Helper()
	cluster := devnettest.Start(t, patience, o)
	c, err := client.New(cluster.Network)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return &exchange{Client: c, t: t, ctx: cluster.Context(), cluster: cluster}
}

func (e *exchange) check(err error) {
	e.t.Helper()
	if err != nil {
		e.t.Fatal(err)
	}
}

func keyOf(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// join opens an account for name's key with a deposit.
func (e *exchange) join(name string, asset uint16, amount uint64) *client.Signer {
	e.t.Helper()
	_, err := e.DepositTo(e.ctx, e.cluster.Faucet, client.AddressOf(keyOf(name)), asset, amount)
	e.check(err)
	signer, err := e.Signer(e.ctx, keyOf(name))
	e.check(err)
	return signer
}

func (e *exchange) wantBalance(account uint64, asset uint16, want uint64) {
	e.t.Helper()
	read, err := e.Account(e.ctx, account)
	e.check(err)
	var got uint64
	for _, balance := range read.Balances {
		if balance.Asset == uint32(asset) {
			got = balance.Available + balance.Held
		}
	}
	if got != want {
		e.t.Errorf("account %d has %s, want %s", account, e.FormatAmount(asset, got), e.FormatAmount(asset, want))
	}
}

// until waits for done, and fails the test if the cluster's time runs out first.
func (e *exchange) until(what string, done func() bool) {
	e.t.Helper()
	for !done() {
		if e.ctx.Err() != nil {
			e.check(fmt.Errorf("waiting until %s: %w", what, context.Cause(e.ctx)))
		}
		time.Sleep(devnettest.BlockTime)
	}
}
