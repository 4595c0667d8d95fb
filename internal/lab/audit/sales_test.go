package audit

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// soldWithdrawal is what a record has of one sale.
type soldWithdrawal struct {
	purchase ledger.Purchase
	bought   []ledger.Bought
	payment  ledger.Payment
	read     *api.GetWithdrawalResponse
}

func faultsIn(damage func(*soldWithdrawal)) int64 {
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	sale := ledger.Sale{To: [32]byte(key[32:]), Amount: 100, Price: 90, LastBlock: 2}
	sale.Sign(key, [20]byte{})
	deed := ledger.Deed{Buyer: ledger.Address{7}, Price: 90, Height: 2}
	s := &soldWithdrawal{
		purchase: ledger.Purchase{Basis: merkle.Hash{1}, Sales: []ledger.Sale{sale, sale}},
		bought:   []ledger.Bought{{Withdrawal: sale.Withdrawal, Deed: deed}},
		payment:  ledger.Payment{Withdrawal: sale.Withdrawal, Sold: new(deed)},
		read:     &api.GetWithdrawalResponse{Paid: true, Sale: &api.Sale{Buyer: deed.Buyer.String(), Price: 90, Height: 2}},
	}
	damage(s)
	j := &judge{Report: newReport()}
	j.money.sales.deeds = map[claim]ledger.Deed{}
	j.exchange = &model.Exchange{Withdrawals: []model.Withdrawal{{To: sale.To, Amount: 100}}}
	j.checkSales(Block{Effects: &ledger.Effects{Height: 1}, State: merkle.Hash{1}})
	j.checkSales(Block{Effects: &ledger.Effects{Height: 2, Txs: []*ledger.Tx{{Signer: deed.Buyer, Body: &s.purchase}}, Bought: s.bought}})
	j.checkWhoIsPaid(3, s.payment)
	if j.faultInSale(0, s.read) != "" {
		return j.Violations() + 1
	}
	return j.Violations()
}

func TestTheAuditKnowsWhoMustBePaid(t *testing.T) {
	require.Zero(t, faultsIn(func(*soldWithdrawal) {}))
	for what, damage := range map[string]func(*soldWithdrawal){
		"it is sold twice":              func(s *soldWithdrawal) { s.bought = append(s.bought, s.bought[0]) },
		"it is sold in another history": func(s *soldWithdrawal) { s.purchase.Basis[0]++ },
		"the payee did not sign":        func(s *soldWithdrawal) { s.purchase.Sales[0].Signature[0]++; s.purchase.Sales[1].Signature[0]++ },
		"the payee is paid again":       func(s *soldWithdrawal) { s.payment.Sold = nil },
		"a stranger is paid":            func(s *soldWithdrawal) { s.payment.Sold.Buyer[0]++ },
		"a read hides the sale":         func(s *soldWithdrawal) { s.read.Sale = nil },
		"a read names another as paid":  func(s *soldWithdrawal) { s.read.Sale.Buyer = "00" },
	} {
		require.NotZero(t, faultsIn(damage), what)
	}
}
