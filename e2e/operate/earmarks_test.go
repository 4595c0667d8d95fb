package operate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// do has a key file's account send one transaction, which must succeed.
func (s *site) do(file string, ops ...client.Op) *api.Transaction {
	s.t.Helper()
	key, err := keyfile.Read(s.path(file))
	require.NoError(s.t, err)
	signer, err := s.client.Signer(s.ctx, key)
	require.NoError(s.t, err)
	defer signer.Close()
	tx, err := signer.Do(s.ctx, ops...)
	require.NoError(s.t, err)
	return tx
}

// earmarks says how some invoices of a payer stand.
func (s *site) earmarks(payer uint64, invoices ...string) (all []string) {
	found, err := s.client.References(s.ctx, payer, invoices)
	require.NoError(s.t, err)
	for _, used := range found.Used {
		all = append(all, fmt.Sprintf("%s %s %d", used.Reference, used.Earmark.Status, used.Amount))
	}
	return all
}

// earmarkLines returns the reason, the money and the earmark of each such line of a statement.
func (s *site) earmarkLines(account uint64) (all []string) {
	statement, err := s.client.LatestStatement(s.ctx, account)
	require.NoError(s.t, err)
	for _, l := range statement.Lines {
		if e := l.Earmark; e != nil {
			all = append(all, fmt.Sprintf("%s %d +%d -%d %s %s %d", l.Reason, l.EarmarkStep, l.Credit, l.Debit, e.Reference, e.Status, e.Remaining))
		}
	}
	return all
}

// One load is funded before the backup. The lost blocks have a part of its release, and the funding of another.
func TestEarmarksRewindWithARestoreAndAreThenSettledOrRunOut(t *testing.T) {
	devnettest.Parallel(t)
	s := foundSplit(t, nil, 1)
	shipper, carrier, judge := s.newAccount("shipper.key", "1000"), s.newAccount("carrier.key", "1"), s.newAccount("judge.key", "1")
	on := func(kind frame.OpKind, invoice string, remaining, amount uint64) client.Op {
		return client.Op{Kind: kind, Account: shipper, Reference: frame.NewReference(invoice), Lots: remaining, Amount: amount}
	}
	fund := func(invoice string, cents, blocks uint64) client.Op {
		op := on(frame.Earmark, invoice, 1+judge, cents)
		op.Account, op.LastBlock = carrier, s.account(s.client, shipper).Position.Height+blocks
		return op
	}
	s.settle()
	opening := s.cents(s.client, shipper)
	s.do("shipper.key", fund("INV-7", 900, 100_000))
	s.backUp("ledger.tar")

	lost := s.do("shipper.key", on(frame.ReleaseEarmark, "INV-7", 900, 100), fund("INV-8", 50, 100_000))
	require.EqualValues(t, 800, lost.Operations[0].Earmark.Remaining)
	require.Equal(t, []string{"INV-7 open 100", "INV-8 open 0"}, s.earmarks(shipper, "INV-7", "INV-8"))
	for _, n := range s.Of(deploy.Ledger) {
		require.NoError(t, n.Wipe())
	}
	s.afterAct("Restore", "")
	s.client = s.dial()
	require.Equal(t, []string{"INV-7 open 0"}, s.earmarks(shipper, "INV-7", "INV-8"))
	require.EqualValues(t, 900, s.account(s.client, shipper).Balances[0].Held)

	s.do("judge.key", on(frame.ReleaseEarmark, "INV-7", 900, 600), on(frame.ReturnEarmark, "INV-7", 300, 0))
	s.do("shipper.key", fund("INV-8", 70, 120))
	s.until("the sequencer has returned the second", func() bool { return s.account(s.client, shipper).Balances[0].Held == 0 })
	require.Equal(t, []string{"INV-7 returned 600", "INV-8 returned 0"}, s.earmarks(shipper, "INV-7", "INV-8"))
	require.Equal(t, opening-600, s.cents(s.client, shipper))
	for account, release := range map[uint64]string{shipper: "transfer 600 +0 -600", carrier: "transfer 600 +600 -0", judge: "release 600 +0 -0"} {
		require.Equal(t, []string{
			"earmark 900 +0 -0 INV-7 open 900", release + " INV-7 open 300", "return 300 +0 -0 INV-7 returned 0",
			"earmark 70 +0 -0 INV-8 open 70", "return 70 +0 -0 INV-8 returned 0",
		}, s.earmarkLines(account))
	}
	s.audit()
}
