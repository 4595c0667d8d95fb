package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

func TestEachDepositIsToldItsOwnOutcome(t *testing.T) {
	e := start(t, devnet.Options{Ledgers: 4})
	const payers = 6
	for i := range payers {
		e.check(e.LedgerSend(e.ctx, e.cluster.Faucet, client.AddressOf(keyOf(fmt.Sprint("payer", i))), usd, 100_00))
	}
	// Three make each new key's first deposit at once.
	var accounts [payers]uint64
	var group errgroup.Group
	for i := range payers {
		group.Go(func() (err error) {
			accounts[i], err = e.DepositTo(e.ctx, keyOf(fmt.Sprint("payer", i)), client.AddressOf(keyOf(fmt.Sprint("owner", i%2))), usd, 10_00)
			return err
		})
	}
	e.check(group.Wait())
	for i, account := range accounts {
		own, err := e.OwnKey(e.ctx, client.AddressOf(keyOf(fmt.Sprint("owner", i%2))))
		e.check(err)
		require.Equal(t, own.Account, account)
		e.wantBalance(account, usd, 30_00)
	}

	err := e.Deposit(e.ctx, keyOf("payer0"), accounts[0], usd, 1000_00)
	require.ErrorIs(t, err, client.ErrNotTaken)
}

func TestAStakeIsSeenAndReleased(t *testing.T) {
	t.Parallel() // it waits out a window
	e := start(t, devnet.Options{Ledgers: 4})
	node := e.cluster.Of("verifier")[0]
	key, err := client.ReadKey(filepath.Join(node.Home, "node.key"))
	e.check(err)
	owner := client.AddressOf(key)
	e.join("someone", usd, 100) // so that there is a batch to back
	e.until("the challenger has a stake", func() bool {
		stakes, err := e.Stakes(e.ctx, owner)
		return err == nil && len(stakes) > 0
	})
	node.Kill()
	before, err := e.LedgerAccount(e.ctx, owner)
	e.check(err)
	stake := before.Stakes[0]
	e.check(e.ReleaseStake(e.ctx, key, stake))
	after, err := e.LedgerAccount(e.ctx, owner)
	e.check(err)
	require.Empty(t, after.Stakes)
	require.Equal(t, before.Balances[usd]+stake.Amount, after.Balances[usd])
	require.ErrorContains(t, e.ReleaseStake(e.ctx, key, stake), "has no stake")
}
