package workload

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
)

// Script signs chosen operations into frames, and counts sequence numbers from
// zero. It is for tests, where a [Generator]'s random traffic will not do.
type Script struct {
	Population *Population
	Chain      frame.ChainID
	sequences  map[uint64]uint64
}

// Tx signs an account's next sequenced transaction.
func (s *Script) Tx(account uint64, ops ...frame.Op) []byte {
	if s.sequences == nil {
		s.sequences = map[uint64]uint64{}
	}
	s.sequences[account]++
	return frame.Sign(s.Population.PrivateKey(account), s.Chain, frame.DomainSequenced, account, s.sequences[account]-1, ops)
}

// Frame aggregates transactions from [Script.Tx] into a frame that declares that much work.
func (s *Script) Frame(work uint32, txs ...[]byte) frame.Placed {
	var challenges []sig.Challenge
	var scalars [][32]byte
	for _, data := range txs {
		tx := must(frame.ParseTx(data))
		message := frame.AppendMessage(nil, s.Chain, frame.DomainSequenced, tx.Body)
		challenges = append(challenges, sig.ChallengeOf((*[32]byte)(tx.Signature[:]), &s.Population.keys[tx.Key], message))
		scalars = append(scalars, *frame.S(data))
	}
	aggregate := sig.Aggregate(challenges, scalars)
	return frame.Placed{Kind: frame.Sequenced, Bytes: frame.AppendFrame(nil, txs, &aggregate, work)}
}

// Heavy is a frame that is as costly as we know how to make it in one way.
type Heavy struct {
	Name    string
	Prepare []frame.Placed // to be run first, from the population's opening state
	Frame   frame.Placed   // it declares the most work, and is as long as its operations allow
}

// The heavy frames trade the last market, whose credit no account keeps in its own cell.
const (
	heavyMarket = uint16(marketCount - 1)
	heavyOrders = frame.MaxFrameWork / exchange.CancelWork
)

// HeavyFrames returns the frames that come nearest to the machine's step
// limit. The population needs two accounts.
func (p *Population) HeavyFrames(chain frame.ChainID) []Heavy {
	maker, taker := p.account(0), p.account(1)
	const txs = frame.MaxFrameWork / frame.TxWork
	sweep := frame.Op{
		Kind: frame.PlaceOrder, Market: heavyMarket, Side: frame.Buy, TimeInForce: frame.ImmediateOrCancel,
		Price: awkwardAsk(heavyOrders).Price, Lots: frame.TxWork / exchange.FillWork,
	}
	var asks, cancels, nibbles []frame.Op
	for n := range uint32(heavyOrders) {
		asks = append(asks, awkwardAsk(n))
		cancels = append(cancels, frame.Op{Kind: frame.Cancel, Market: heavyMarket, OrderID: asks[n].OrderID})
		nibble := awkwardAsk(n) // takes one ask, and rests the remainder at a new best price
		nibble.Side, nibble.Lots = frame.Buy, 2
		nibbles = append(nibbles, nibble)
	}
	repeat := func(op frame.Op, n int) []frame.Op { return slices.Repeat([]frame.Op{op}, n) }

	var frames []Heavy
	for _, c := range []struct {
		name     string
		book     []frame.Op
		account  uint64
		opsPerTx int
		ops      []frame.Op
	}{
		{"sweep", asks, taker, 1, repeat(sweep, txs)},
		{"self-trade", asks, maker, 1, repeat(sweep, txs)},
		{"cancel all", asks, maker, 1, repeat(frame.Op{Kind: frame.CancelAll, Market: heavyMarket}, txs)},
		{"cancels", asks, maker, frame.MaxOps, cancels},
		{"orders", nil, maker, frame.MaxOps, asks},
		{"fill and rest", asks, taker, frame.MaxOps, nibbles},
		{"transfers", nil, taker, frame.MaxOps, repeat(frame.Op{Kind: frame.Transfer, Asset: creditOf(heavyMarket), Amount: 1}, frame.MaxFrameSize)},
		{"withdrawals", nil, taker, frame.MaxOps, repeat(frame.Op{Kind: frame.Withdraw, Asset: creditOf(heavyMarket), Amount: 1, PublicKey: p.keys[0]}, frame.MaxFrameSize)},
		{"new accounts", nil, taker, frame.MaxOps, repeat(frame.Op{Kind: frame.OpenAccount, PublicKey: p.keys[0]}, frame.MaxFrameSize)},
		{"signatures", nil, taker, 1, repeat(frame.Op{Kind: frame.Transfer, Amount: 1}, frame.MaxSignatures)},
		{"empty cancel-alls", asks, maker, frame.MaxOps, repeat(frame.Op{Kind: frame.CancelAll, Market: heavyMarket ^ 8}, frame.MaxFrameSize)},
	} {
		s := Script{Population: p, Chain: chain}
		heavy := Heavy{Name: c.name}
		for ops := range slices.Chunk(c.book, frame.MaxOps) {
			heavy.Prepare = append(heavy.Prepare, s.Frame(frame.TxWork, s.Tx(maker, ops...)))
		}
		heavy.Frame = s.fullFrame(c.account, c.opsPerTx, c.ops)
		frames = append(frames, heavy)
	}
	return frames
}

// awkwardAsk has a price that needs trie nodes of its own, and an id that
// agrees with the others in its low 21 bits, so that the owner's tree is deep.
func awkwardAsk(n uint32) frame.Op {
	return frame.Op{
		Kind: frame.PlaceOrder, Market: heavyMarket, Side: frame.Sell,
		OrderID: n<<21 | (1<<21 - 1), Price: uint64(n)<<16 | 0xffff, Lots: 1,
	}
}

// fullFrame takes as many of ops as a frame has the bytes and the work for.
func (s *Script) fullFrame(account uint64, opsPerTx int, ops []frame.Op) frame.Placed {
	var txs [][]byte
	size, work := frame.Overhead, uint32(0)
	for chunk := range slices.Chunk(ops, opsPerTx) {
		tx := must(frame.ParseBody(frame.AppendBody(nil, account, s.sequences[account], chunk)))
		size, work = size+len(tx.Body)+frame.PointSize, work+exchange.FixedWork(&tx.Entry)
		if size > frame.MaxFrameSize || work > frame.MaxFrameWork || len(txs) == frame.MaxSignatures {
			break
		}
		txs = append(txs, s.Tx(account, chunk...))
	}
	return s.Frame(frame.MaxFrameWork, txs...)
}
