package history

import (
	"encoding/binary"
	"math"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
)

// A page's payload is
//
//	varint time ‖ after a restore: varint 2^64-1 ‖ signing id ‖ varint batch ‖ varint length of the transactions ‖ transactions ‖ events
//	transaction = u8 kind, effect and flags ‖ unless skipped: varint account ‖ body ‖ outcomes ‖ what the flags add
//	event       = u8 transaction ‖ u8 operation ‖ u8 kind and reason ‖ its fields
//
// where a body and its outcomes each follow their length.
const (
	// pageTransactions lets a byte name a transaction of its page.
	pageTransactions = 256
	// eventHeadBytes come before the fields of an event.
	eventHeadBytes = 3
	// pageBytes ends a page early, since a lookup reads all of one.
	pageBytes = 12 << 10

	// signingIDMark is no batch's number.
	signingIDMark = math.MaxUint64

	// Flags. A signed transaction ends with the start of its signature, and a deposit
	// with its number in the inbox, as a varint. Pages of earlier releases have neither.
	hasSignatureTag, hasInboxNumber = 0x80, 0x40
)

// runTransactions of a block are cut into pages on one core.
const runTransactions = 32 << 10

// blockEncoder cuts blocks into pages. It keeps its buffers from one block to the next.
type blockEncoder struct {
	tallier tallier
	runs    []*encoder
	records []segmentlog.Record
}

// pages returns the block's pages, which last until the next call, and the number of the transaction after them.
func (e *blockEncoder) pages(b *Block) (_ []segmentlog.Record, next uint64) {
	next, inbox := b.Summary.FirstTransaction, b.Summary.InboxPlaced
	for _, placed := range b.Frames {
		inbox -= inboxItems(placed)
	}
	runs := 0
	for i := 0; i < len(b.Frames); runs++ {
		if runs == len(e.runs) {
			e.runs = append(e.runs, new(encoder))
		}
		run := e.runs[runs]
		run.from, run.next, run.inbox = i, next, inbox
		for ; i < len(b.Frames) && next-run.next < runTransactions; i++ {
			next, inbox = next+uint64(Count(b.Frames[i])), inbox+inboxItems(b.Frames[i])
		}
		run.to = i
	}
	parallel.For(runs, func(i int) { e.runs[i].pages(b) })
	e.records, next = e.records[:0], b.Summary.FirstTransaction
	for _, run := range e.runs[:runs] {
		for _, record := range run.records {
			next += uint64(record.Count)
		}
		e.records = append(e.records, run.records...)
		b.Summary.Operations += run.operations
		b.Summary.OkOperations += run.ok
		b.Summary.Trades += run.trades
	}
	return e.records, next
}

// encoder makes the pages of a run of a block's frames.
type encoder struct {
	block    *Block
	from, to int
	records  []segmentlog.Record
	payloads []byte
	next     uint64 // the number of the next transaction
	inbox    uint64 // the number of the last inbox item so far

	operations, ok, trades uint32

	// The page in progress.
	count       int
	txs, events []byte
}

func (e *encoder) pages(b *Block) {
	e.block, e.records, e.payloads = b, e.records[:0], e.payloads[:0]
	e.operations, e.ok, e.trades = 0, 0, 0
	for i := e.from; i < e.to; i++ {
		placed := b.Frames[i]
		e.inbox += inboxItems(placed)
		result := b.Results.Frames[i]
		if result.Verdict != exchange.Applied {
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
}

func inboxItems(placed frame.Placed) uint64 {
	if placed.Kind != frame.Sequenced {
		return 1
	}
	return 0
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

func (e *encoder) transaction(placed frame.Placed, tx *exchange.TxResult) {
	results := e.block.Results
	effect, body := api.Effect_EFFECT_APPLIED, placed.Bytes[tx.Start:tx.End]
	if tx.Status != exchange.Executed {
		effect = api.Effect_EFFECT_WRONG_SEQUENCE
	}
	if placed.Kind == frame.Deposit || placed.Kind == frame.Listing {
		body = placed.Bytes
	}
	out := binary.AppendUvarint(append(e.txs, byte(placed.Kind)|byte(effect)<<4), tx.Account)
	out = append(binary.AppendUvarint(out, uint64(len(body))), body...)
	out = binary.AppendUvarint(out, uint64(tx.Ops))
	for _, outcome := range results.OutcomesOf(tx) {
		if out = append(out, byte(outcome)); outcome == exchange.OK {
			e.ok++
		}
	}
	switch head := &out[len(e.txs)]; placed.Kind {
	case frame.Deposit, frame.Listing:
		*head |= hasInboxNumber
		out = binary.AppendUvarint(out, e.inbox)
	case frame.Sequenced, frame.Forced:
		*head |= hasSignatureTag
		out = append(out, placed.Bytes[tx.End:][:api.SignatureTagBytes]...)
	}
	e.txs = out
	e.operations += uint32(tx.Ops)

	events := results.EventsOf(tx)
	for i := range events {
		if e.events = appendEvent(e.events, byte(e.count), &events[i]); events[i].Kind == exchange.Filled {
			e.trades++
		}
	}
	e.endTransaction()
}

func appendEvent(dst []byte, tx byte, v *exchange.Event) []byte {
	dst = binary.AppendUvarint(append(dst, tx, v.Op, byte(v.Kind)|byte(v.Reason)<<4), v.Account)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, v.Amount), v.After)
	switch v.Kind {
	case exchange.Filled:
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, v.Other), uint64(v.OtherOrderID))
		fallthrough
	case exchange.Rested, exchange.Cancelled, exchange.Reduced, exchange.Dropped:
		dst = binary.AppendUvarint(append(dst, byte(v.Market), byte(v.Market>>8)<<1|byte(v.Side)), v.Price)
		return binary.AppendUvarint(dst, uint64(v.OrderID))
	case exchange.EarmarkNoted:
		dst = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, v.Price), uint64(v.OrderID)), uint64(v.OtherOrderID))
		fallthrough
	default:
		return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(v.Asset)), v.Other)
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
	if id := e.block.SigningID; id != nil {
		out = append(binary.AppendUvarint(out, signingIDMark), id[:]...)
	}
	out = binary.AppendUvarint(binary.AppendUvarint(out, e.block.Batch), uint64(len(e.txs)))
	e.payloads = append(append(out, e.txs...), e.events...)
	e.records = append(e.records, segmentlog.Record{
		Kind: pageRecord, Height: e.block.Summary.Height, First: e.next, Count: uint32(e.count), Payload: e.payloads[start:],
	})
	e.next += uint64(e.count)
	e.count, e.txs, e.events = 0, e.txs[:0], e.events[:0]
}
