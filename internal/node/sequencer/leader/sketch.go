package leader

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// sketch is what the session must know of a transaction's bytes. Whoever hands in a job makes them, so that the session seldom reads any.
type sketch struct {
	answer    *job.Answer
	hash      uint64 // see [tickets.hash]
	lastBlock uint64
	// The price that its bytes show, and the most work that it can take.
	fixed, worst       uint16
	places             bool // it has an order or a replacement
	trades, cancelsAll bool
	ends               bool // it has a revocation or a grant, which can end orders
	// It may set a switch, or give an order a last block. Few others are dated.
	dated bool
	// It does nothing but cancel. The session gives it a passage if it is to be accepted even under overload.
	cancels bool
	passage passage
}

// sketched is a job, and a sketch for each of its transactions.
type sketched struct {
	*job.Job
	sketches []sketch
}

func sketchAll(j *job.Job, tickets *tickets, prices exchange.Prices) sketched {
	sketches := make([]sketch, len(j.Txs))
	for i := range j.Txs {
		if tx := &j.Txs[i]; len(tx.Bytes) > 0 {
			parsed := parse(tx)
			sketches[i] = sketch{
				answer: &j.Answers[i], hash: tickets.hash(tx.Posted()), lastBlock: parsed.LastBlock,
				fixed: uint16(exchange.FixedWork(&parsed.Entry) - prices.Rebate(&parsed.Entry)/exchange.Parts), worst: uint16(worstWork(&parsed)),
				places: parsed.Orders+parsed.Replacements > 0, trades: trades(&parsed.Entry), ends: parsed.Revocations+parsed.Grants > 0,
				cancelsAll: parsed.CancelAlls > 0, dated: parsed.Expiring > 0 || parsed.Desk == frame.NoDesk, cancels: job.OnlyCancels(&parsed.Entry),
			}
		}
	}
	return sketched{j, sketches}
}

func parse(tx *job.Tx) frame.Tx {
	parsed, _ := frame.ParseTx(tx.Bytes) // the gate has parsed it
	return parsed
}

// worstWork returns the most work that a transaction can take, in any state.
func worstWork(tx *frame.Tx) uint32 {
	work := exchange.FixedWork(&tx.Entry)
	if tx.Desk != frame.NoDesk && tx.Orders+tx.Replacements+tx.CancelAlls == 0 {
		return work
	}
	for ops, op := tx.OpReader(), (frame.Op{}); ops.Next(&op); {
		switch {
		case op.Places() && op.TimeInForce == frame.PostOnly:
			work += exchange.FillWork
		case op.Kind != frame.Transfer && op.Kind != frame.Cancel && op.Kind != frame.Withdraw && op.Kind != frame.OpenAccount && !op.Kind.IsOnEarmark():
			return frame.TxWork
		}
	}
	return min(work, frame.TxWork)
}
