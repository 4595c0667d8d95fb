package history

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// deedsPerRecord keeps a lookup's read to 6 KB.
const deedsPerRecord = 64

// storedDeed is a [ledger.Bought] as a record holds it.
type storedDeed struct {
	Number, Amount, Price, Height uint64
	Asset                         uint32
	To, Buyer                     [32]byte
}

var deedBytes = binary.Size(storedDeed{})

// DeedsOf returns what a block sold, and the sold withdrawals that it paid. The
// second is for a history that starts between a sale and its payout.
func DeedsOf(e *ledger.Effects) []ledger.Bought {
	deeds := slices.Clip(e.Bought)
	for _, p := range e.Payments {
		if p.Sold != nil {
			deeds = append(deeds, ledger.Bought{Number: p.Number, Withdrawal: p.Withdrawal, Deed: *p.Sold})
		}
	}
	return deeds
}

func appendDeedRecords(records []segmentlog.Record, record segmentlog.Record, deeds []ledger.Bought) []segmentlog.Record {
	for some := range slices.Chunk(deeds, deedsPerRecord) {
		record.Kind, record.Payload = deedsRecord, nil
		for _, d := range some {
			stored := storedDeed{d.Number, d.Amount, d.Price, d.Height, uint32(d.Asset), d.To, d.Buyer}
			record.Payload, _ = binary.Append(record.Payload, binary.LittleEndian, stored) // its size is fixed
		}
		records = append(records, record)
	}
	return records
}

func deedTerms(dst []segmentlog.Term, r *segmentlog.Record) ([]segmentlog.Term, error) {
	if len(r.Payload)%deedBytes != 0 {
		return nil, fmt.Errorf("history: %w: block %d has %d bytes of deeds", disk.ErrDamaged, r.Height, len(r.Payload))
	}
	for data := range slices.Chunk(r.Payload, deedBytes) {
		dst = append(dst, soldWithdrawals.term(binary.LittleEndian.Uint64(data)))
	}
	return dst, nil
}

// Deed returns who bought a withdrawal, or nil if nobody has. It returns [ErrDropped] if the view may lack the answer.
func (v View) Deed(number uint64, w frame.Withdrawal) (*ledger.Deed, error) {
	made, err := v.heightOfWithdrawal(number)
	if err != nil {
		return nil, err
	}
	term := soldWithdrawals.term(number)
	for r, err := range v.WithOlder().Between(max(made, 1)-1, v.End().Height).FindNewest(term, term) {
		if err != nil {
			return nil, err
		} else if r.Kind != deedsRecord {
			continue
		}
		for data := range slices.Chunk(r.Payload, deedBytes) {
			if binary.LittleEndian.Uint64(data) != number {
				continue
			}
			var d storedDeed
			_, _ = binary.Decode(data, binary.LittleEndian, &d) // the indexer has checked its length
			if d.To == w.To && d.Asset == uint32(w.Asset) && d.Amount == w.Amount {
				return &ledger.Deed{Buyer: d.Buyer, Price: d.Price, Height: d.Height}, nil
			}
		}
	}
	// Silence proves something only if no block is missing since the withdrawal was made.
	if made == 0 && v.LacksTransactions() {
		return nil, ErrDropped
	}
	return nil, nil
}

// heightOfWithdrawal returns 0 if the view lacks it.
func (v View) heightOfWithdrawal(number uint64) (uint64, error) {
	for p, err := range pages(v.FindNewest(withdrawals.term(number), withdrawals.term(number))) {
		if err != nil {
			return 0, err
		} else if slices.ContainsFunc(p.events, func(e event) bool { return e.Kind == exchange.Withdrew && e.After == number }) {
			return p.height, nil
		}
	}
	return 0, nil
}
