package ledger

import (
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
)

// Reserve is the transaction that carries a [wallet.Reserve].
type Reserve wallet.Reserve

// Kind implements [Body].
func (*Reserve) Kind() Kind { return KindReserve }

func (b *Reserve) appendTo(dst []byte) []byte { return (*wallet.Reserve)(b).Append(dst) }

func decodeReserve(r *reader, listed genesis.Catalog) (Body, error) {
	b := &Reserve{Sequence: r.u64(), Amount: r.u64(), Tip: r.tip()}
	if err := r.done(); err != nil {
		return nil, err
	}
	return b, checkAmount(listed, genesis.BondAsset, b.Amount)
}

// reservedAsset is how the bank names reserves. No chain has so many assets.
const reservedAsset = 1<<16 - 1

func (s *State) setAside(owner Address, amount uint64) {
	s.bank.credit(holding{owner, reservedAsset}, amount)
	s.reserved += amount
}

func (s *State) giveBack(owner Address, amount uint64) {
	s.bank.debit(holding{owner, reservedAsset}, amount)
	s.bank.credit(bond(owner), amount)
	s.reserved -= amount
}

// ReserveOf returns what an address has set aside.
func (s *State) ReserveOf(owner Address) uint64 { return s.bank.balance(holding{owner, reservedAsset}) }

// Reserved returns what all addresses have set aside.
func (s *State) Reserved() uint64 { return s.reserved }

// InUse returns the units of the bond asset that are in accounts, escrow and
// stakes: all that could become stakes. Only an [Amendment] can raise it.
func (s *State) InUse() uint64 { return s.Outstanding(genesis.BondAsset) - s.burned - s.reserved }
