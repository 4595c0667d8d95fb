package audit

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/sig"
)

// sales is the audit's own account of who has bought which withdrawal, from the purchases in the blocks.
type sales struct {
	deeds map[claim]ledger.Deed // kept after the payout too
	bases []merkle.Hash         // the last 64 states
}

type claim struct {
	number uint64
	frame.Withdrawal
}

// checkSales runs before the block's payouts are counted. It holds that the block bought what the rules say, and no more.
func (j *judge) checkSales(b Block) {
	s, paid := &j.money.sales, j.money.paid
	var want []ledger.Bought
	for _, tx := range b.Txs {
		if payout, ok := tx.Body.(*ledger.Payout); ok {
			paid = payout.First + uint64(len(payout.Cells))
		}
		purchase, ok := tx.Body.(*ledger.Purchase)
		if !ok || !slices.Contains(s.bases, purchase.Basis) {
			continue
		}
		for _, sale := range purchase.Sales {
			c := claim{sale.Number, sale.Withdrawal}
			if _, sold := s.deeds[c]; !sold && sale.Number >= paid && sale.LastBlock >= b.Height && signedByPayee(sale, b.SigningID) {
				s.deeds[c] = ledger.Deed{Buyer: tx.Signer, Price: sale.Price, Height: b.Height}
				want = append(want, ledger.Bought{Number: sale.Number, Withdrawal: sale.Withdrawal, Deed: s.deeds[c]})
			}
		}
	}
	j.Sales += len(want)
	if !slices.Equal(b.Bought, want) {
		j.violate(PaidWhenFinal, "block %d sells %d withdrawals, which are not the %d that its purchases may buy", b.Height, len(b.Bought), len(want))
	}
	s.bases = append(s.bases[max(0, len(s.bases)-63):], b.State)
}

func signedByPayee(s ledger.Sale, signingID frame.ChainID) bool {
	le := binary.LittleEndian
	message := slices.Concat([]byte{'L'}, signingID[:], []byte{0xfc}, le.AppendUint64(nil, s.Number), s.To[:], le.AppendUint32(nil, uint32(s.Asset)))
	for _, field := range []uint64{s.Amount, s.Price, s.LastBlock} {
		message = le.AppendUint64(message, field)
	}
	return sig.Verify(s.To[:], message, s.Signature[:])
}

// checkWhoIsPaid holds that a payout goes to the withdrawal's buyer if it has one, and otherwise to its payee.
func (j *judge) checkWhoIsPaid(height uint64, p ledger.Payment) {
	deed, sold := j.money.sales.deeds[claim{p.Number, p.Withdrawal}]
	if sold != (p.Sold != nil) || sold && *p.Sold != deed {
		j.violate(PaidWhenFinal, "block %d pays withdrawal %d under the deed %+v, and the purchases give %+v", height, p.Number, p.Sold, deed)
	}
}

func (j *judge) faultInSale(number uint64, got *api.GetWithdrawalResponse) string {
	if got.GetSaleUnknown() {
		return ""
	}
	w := j.exchange.Withdrawals[number]
	var sale *api.Sale
	if deed, sold := j.money.sales.deeds[claim{number, frame.Withdrawal{To: w.To, Asset: w.Asset, Amount: w.Amount}}]; sold {
		sale = &api.Sale{Buyer: deed.Buyer.String(), Price: deed.Price, Height: deed.Height}
	}
	if !proto.Equal(got.GetSale(), sale) {
		return fmt.Sprintf("the sale {%v}, where the blocks have the sale {%v}", got.GetSale(), sale)
	}
	return ""
}
