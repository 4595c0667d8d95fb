package ledger

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
)

// Send moves money between two ledger accounts.
type Send wallet.Send

// Kind implements [Body].
func (*Send) Kind() Kind { return KindSend }

func (b *Send) appendTo(dst []byte) []byte { return (*wallet.Send)(b).Append(dst) }

func decodeSend(r *reader, listed genesis.Catalog) (Body, error) {
	b := &Send{Sequence: r.u64(), To: r.address(), Asset: r.asset(), Amount: r.u64(), Tip: r.tip()}
	if err := r.done(); err != nil {
		return nil, err
	}
	if !b.To.Usable() {
		return nil, fmt.Errorf("%w: nobody could spend from the address %s", ErrMalformed, b.To)
	}
	return b, checkAmount(listed, b.Asset, b.Amount)
}

func checkAmount(listed genesis.Catalog, asset uint16, amount uint64) error {
	if int(asset) >= len(listed.Assets) {
		return fmt.Errorf("%w: asset %d, of %d", ErrMalformed, asset, len(listed.Assets))
	}
	if a := listed.Assets[asset]; amount == 0 || amount > a.Supply {
		return fmt.Errorf("%w: an amount of %s must be 1 to %d units, not %d", ErrMalformed, a.Symbol, a.Supply, amount)
	}
	return nil
}

// tip leaves a tip of 0 unread, so that done refuses it.
func (r *reader) tip() uint64 {
	if len(r.rest) != 8 || le.Uint64(r.rest) == 0 {
		return 0
	}
	return r.u64()
}

func tipOf(body Body) uint64 {
	switch b := body.(type) {
	case *Send:
		return b.Tip
	case *Inbox:
		return b.Tip
	case *List:
		return b.Tip
	case *Supply:
		return b.Tip
	case *Purchase:
		return b.Tip
	case *Reserve:
		return b.Tip
	}
	return 0
}
