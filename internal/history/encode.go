package history

import (
	"encoding/binary"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/history/reel"
	"github.com/tidewell/quayside/internal/rules"
)

// A page's payload is
//
//	varint time ‖ varint batch ‖ varint length of the transactions ‖ transactions ‖ events
//	transaction = u8 kind and effect ‖ unless skipped: varint account ‖ body ‖ outcomes
//	event       = u8 transaction ‖ u8 operation ‖ u8 kind and reason ‖ its fields
//
// where a body and its outcomes each follow their length.
const (
	// pageTransactions lets a byte name a transaction of its page.
	pageTransactions = 256
	// pageBytes ends a page early, since a lookup reads all of one.
	pageBytes = 12 << 10
)

// encoder cuts blocks into pages. It keeps its buffers from one block to the next.
type encoder struct {
	block    *Block
	records  []reel.Record
	payloads []byte
	next     uint64 // the number of the next transaction

	// The page in progress.
	count       int
	txs, events []byte
}

// pages returns the block's pages, which last until the next call.
func (e *encoder) pages(b *Block) []reel.Record {
	e.block, e.records, e.payloads, e.next = b, e.records[:0], e.payloads[:0], b.Summary.FirstTransaction
	for i, placed := range b.Frames {
		result := b.Results.Frames[i]
		if result.Verdict != rules.Applied {
			for range Count(placed) {
				e.txs = append(e.txs, byte(placed.Kind)|byte(api.Effect_EFFECT_SKIPPED)<<4)
				e.endTransaction()
			}
			continue
		}
		txs := b.Results.TxsOf(result)
		for j := range txs {
			e.transaction(placed, &txs[j])
		}
	}
	e.endPage()
	e.block = nil
	return e.records
}

// Count returns how many places in the posted order a frame takes. It goes by
// what the ledger sees, so it is the same whether or not the frame is skipped.
func Count(placed frame.Placed) int {
	if placed.Kind != frame.Sequenced {
		return 1
	}
	signatures, _ := frame.Cost(placed.Kind, placed.Bytes)
	return int(signatures)
}

func (e *encoder) transaction(placed frame.Placed, tx *rules.TxResult) {
	results, summary := e.block.Results, e.block.Summary
	effect, body := api.Effect_EFFECT_APPLIED, placed.Bytes[tx.Start:tx.End]
	if tx.Status != rules.Executed {
		effect = api.Effect_EFFECT_WRONG_SEQUENCE
	}
	if placed.Kind == frame.Deposit {
		body = placed.Bytes
	}
	out := binary.AppendUvarint(append(e.txs, byte(placed.Kind)|byte(effect)<<4), tx.Account)
	out = append(binary.AppendUvarint(out, uint64(len(body))), body...)
	out = binary.AppendUvarint(out, uint64(tx.Ops))
	for _, outcome := range results.OutcomesOf(tx) {
		if out = append(out, byte(outcome)); outcome == rules.OK {
			summary.OkOperations++
		}
	}
	e.txs = out
	summary.Operations += uint32(tx.Ops)

	events := results.EventsOf(tx)
	for i := range events {
		if e.events = appendEvent(e.events, byte(e.count), &events[i]); events[i].Kind == rules.Filled {
			summary.Trades++
		}
	}
	e.endTransaction()
}

func appendEvent(dst []byte, tx byte, v *rules.Event) []byte {
	dst = binary.AppendUvarint(append(dst, tx, v.Op, byte(v.Kind)|byte(v.Reason)<<4), v.Account)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, v.Amount), v.After)
	switch v.Kind {
	case rules.Filled:
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, v.Other), uint64(v.OtherOrderID))
		fallthrough
	case rules.Rested, rules.Cancelled:
		dst = binary.AppendUvarint(append(dst, v.Market, byte(v.Side)), v.Price)
		return binary.AppendUvarint(dst, uint64(v.OrderID))
	default:
		return binary.AppendUvarint(append(dst, v.Asset), v.Other)
	}
}

func (e *encoder) endTransaction() {
	if e.count++; e.count == pageTransactions || len(e.txs)+len(e.events) >= pageBytes {
		e.endPage()
	}
}

func (e *encoder) endPage() {
	if e.count == 0 {
		return
	}
	start := len(e.payloads)
	out := binary.AppendUvarint(e.payloads, uint64(e.block.Summary.TimeMs))
	out = binary.AppendUvarint(binary.AppendUvarint(out, e.block.Batch), uint64(len(e.txs)))
	e.payloads = append(append(out, e.txs...), e.events...)
	e.records = append(e.records, reel.Record{
		Kind: pageRecord, Height: e.block.Summary.Height, First: e.next, Count: uint32(e.count), Payload: e.payloads[start:],
	})
	e.next += uint64(e.count)
	e.count, e.txs, e.events = 0, e.txs[:0], e.events[:0]
}
