package replica

import (
	"encoding/json"
	"io"
	"slices"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow"
)

// maxVouchers covers the batches by which the engine's final state can trail the ledger's.
const maxVouchers = 64

func vouch(vouchers []follow.Voucher, base *ledger.State) []follow.Voucher {
	kept := vouchers[max(0, len(vouchers)+1-maxVouchers):]
	return append(slices.Clip(kept), follow.Voucher{Height: base.Height(), Proof: base.ProveFinal()})
}

// WriteSnapshot writes the final state, with what proves it.
func (r *Replica) WriteSnapshot(w io.Writer) error { return r.writeState(w, r.Engine.CopyFinal) }

// WriteRecent writes a later state if there is one at hand.
func (r *Replica) WriteRecent(w io.Writer) error { return r.writeState(w, r.Engine.CopyRecent) }

func (r *Replica) writeState(w io.Writer, take func() (func(io.Writer) error, error)) error {
	export, err := take()
	if err != nil {
		return err
	}
	if err := json.NewEncoder(w).Encode(r.Ledger.Get().Vouchers); err != nil {
		return err
	}
	return export(w)
}
