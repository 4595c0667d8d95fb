package machine

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/rules"
)

// A frame's instructions are at most overhead + rules.UnitInstructions × its
// work. The overhead is loading, parsing and signatures, and whatever of the
// step limit the work cannot use.
const maxOverhead = lastStep - rules.UnitInstructions*frame.MaxFrameWork

const (
	heavyAccounts = 1 << 14
	fullTxs       = frame.MaxFrameWork / frame.TxWork // how many can use their whole allowance
	fillsPerSweep = (frame.TxWork - rules.OrderWork) / rules.FillWork
	makersFrom    = 1024 // accounts below this have sent nothing
	deepMarket    = 0
)

// spread gives prices that share as little of the book's trie as they can, all below 2^31.
func spread(n int) uint64 { return uint64(bits.Reverse32(uint32(n+1)) >> 1) }

func sell(id uint32, price uint64) frame.Op {
	return frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, Market: deepMarket, OrderID: id, Price: price, Lots: 1}
}

// bury makes the path to an account's order 0 as long as any can be, with orders that never trade.
func (x *exchange) bury(account uint64) {
	const dear = 1<<32 - 1
	ops := []frame.Op{sell(2, dear), sell(3, dear), sell(6, dear), sell(7, dear)}
	for digit := range 16 {
		ops = append(ops, sell(1<<(2*digit), dear))
	}
	x.forced(account, ops)
}

// fill returns as many transactions as fit in a frame, each of that many operations.
func fill(opsPerTx int, op func(n int) frame.Op) (txs [][]frame.Op) {
	for size := frame.Overhead; len(txs) < frame.MaxSignatures; {
		ops := make([]frame.Op, opsPerTx)
		for i := range ops {
			ops[i] = op(len(txs)*opsPerTx + i)
		}
		if size += len(frame.AppendBody(nil, makersFrom, 0, ops)) + frame.PointSize; size > frame.MaxFrameSize {
			break
		}
		txs = append(txs, ops)
	}
	return txs
}

func always(op frame.Op) func(int) frame.Op { return func(int) frame.Op { return op } }

// forced prepares a state. It needs no signatures, and leaves the account's
// sequenced transactions starting at 0.
func (x *exchange) forced(account uint64, ops []frame.Op) {
	for chunk := range slices.Chunk(ops, frame.MaxOps) {
		key, _ := rules.NewView(x.host.State).Key(account)
		data := append(frame.AppendBody(nil, account, key.NextForced, chunk), make([]byte, frame.SignatureSize)...)
		x.host.Apply(frame.Placed{Kind: frame.Forced, Bytes: data}, true)
	}
}

var sweep = frame.Op{Kind: frame.PlaceOrder, Side: frame.Buy, TimeInForce: frame.ImmediateOrCancel, OrderID: 0, Price: 1 << 31, Lots: frame.TxWork}

// deepBook rests orders that are each alone at their price, and at the bottom of their owner's tree.
func (x *exchange) deepBook() {
	for n := range fullTxs * fillsPerSweep {
		maker := uint64(makersFrom + 4*n)
		x.bury(maker)
		x.forced(maker, []frame.Op{sell(0, spread(n))})
	}
	for taker := range uint64(fullTxs) {
		x.bury(taker)
	}
}

// deepID gives order ids that agree in their low digits, so that they hang from the end of one chain.
func deepID(n int) uint32 { return uint32(n) << 20 }

func (x *exchange) ownOrders(accounts, each int) {
	for account := range accounts {
		ops := make([]frame.Op, each)
		for i := range ops {
			ops[i] = sell(deepID(i), spread(account*each+i))
		}
		x.forced(uint64(account), ops)
	}
}

// heavyFrames prepares a state for each kind of costly frame, and returns its transactions.
var heavyFrames = map[string]func(*exchange) [][]frame.Op{
	"sweeps": func(x *exchange) [][]frame.Op {
		x.deepBook()
		return slices.Repeat([][]frame.Op{{sweep}}, fullTxs)
	},
	"sweeps, then all the signatures and operations that fit": func(x *exchange) [][]frame.Op {
		x.deepBook()
		txs := fill(14, always(frame.Op{Kind: frame.CancelAll}))
		copy(txs, slices.Repeat([][]frame.Op{{sweep}}, fullTxs))
		return txs
	},
	"sweeps, then the most operations": func(x *exchange) [][]frame.Op {
		x.deepBook()
		return slices.Concat(slices.Repeat([][]frame.Op{{sweep}}, fullTxs), fill(frame.MaxOps, always(frame.Op{Kind: frame.CancelAll}))[1:])
	},
	"sweeps of the taker's own orders": func(x *exchange) [][]frame.Op {
		x.ownOrders(1, fillsPerSweep)
		return [][]frame.Op{{{Kind: frame.PlaceOrder, OrderID: 1, Price: 1 << 31, Lots: 1}}}
	},
	"single fills that then rest": func(x *exchange) [][]frame.Op {
		for n := range 200 {
			x.bury(uint64(n))
			x.bury(uint64(makersFrom + n))
			x.forced(uint64(makersFrom+n), []frame.Op{sell(0, uint64(n+1)<<23)})
		}
		return fill(1, func(n int) frame.Op { return frame.Op{Kind: frame.PlaceOrder, Price: uint64(n+1) << 23, Lots: 2} })[:200]
	},
	"resting orders at the bottom of a tree": func(x *exchange) [][]frame.Op {
		for account := range uint64(frame.MaxSignatures) {
			x.bury(account)
		}
		return fill(1, func(n int) frame.Op { return sell(0, spread(n)) })
	},
	"cancels": func(x *exchange) [][]frame.Op {
		x.ownOrders(10, frame.MaxOps)
		return fill(frame.MaxOps, func(n int) frame.Op { return frame.Op{Kind: frame.Cancel, OrderID: deepID(n % frame.MaxOps)} })
	},
	"cancels at the bottom of a tree": func(x *exchange) [][]frame.Op {
		x.deepBook()
		for account := range uint64(frame.MaxSignatures) {
			x.bury(account)
			x.forced(account, []frame.Op{sell(0, spread(int(account)+1<<14))})
		}
		return fill(1, always(frame.Op{Kind: frame.Cancel}))
	},
	"cancel-alls, then the most operations": func(x *exchange) [][]frame.Op {
		x.ownOrders(fullTxs, frame.TxWork/rules.CancelWork)
		return fill(frame.MaxOps, always(frame.Op{Kind: frame.CancelAll}))
	},
	"cancel-alls": func(x *exchange) [][]frame.Op {
		x.ownOrders(fullTxs, frame.TxWork/rules.CancelWork)
		return slices.Repeat([][]frame.Op{{{Kind: frame.CancelAll, Market: deepMarket}}}, fullTxs)
	},
	"empty cancel-alls": func(x *exchange) [][]frame.Op {
		x.ownOrders(40, 8)
		return fill(frame.MaxOps, always(frame.Op{Kind: frame.CancelAll, Market: 1}))
	},
	"transfers": func(*exchange) [][]frame.Op {
		return fill(frame.MaxOps, func(n int) frame.Op {
			return frame.Op{Kind: frame.Transfer, Asset: 7, Account: uint64(n * 5 % heavyAccounts), Amount: 1}
		})
	},
	"withdrawals": func(*exchange) [][]frame.Op {
		return fill(50, always(frame.Op{Kind: frame.Withdraw, Asset: 7, Amount: 1}))
	},
	"new accounts": func(*exchange) [][]frame.Op {
		return fill(50, always(frame.Op{Kind: frame.OpenAccount, PublicKey: publicKey(1)}))
	},
	"new keys": func(*exchange) [][]frame.Op {
		return fill(50, always(frame.Op{Kind: frame.AddKey, PublicKey: publicKey(1)}))
	},
	"revocations": func(*exchange) [][]frame.Op {
		return fill(frame.MaxOps, always(frame.Op{Kind: frame.RevokeKey, Key: 100}))
	},
}

// heavy replays a frame with all the work that it may declare, and from the same state with none.
func heavy(t testing.TB, name string) (full, idle replayed) {
	x := withOneKey(heavyAccounts)
	full, idle, _ = x.weigh(t, heavyFrames[name](x), 0)
	return full, idle
}

// weigh also returns what the frame did when it had the work. Paid is the ledger's payout cursor.
func (x *exchange) weigh(t testing.TB, txs [][]frame.Op, paid uint64) (full, idle replayed, did *rules.Recorder) {
	data := oneKeyFrame(0, txs)
	x.reopen()
	run := func(work uint32) (replayed, *rules.Recorder) {
		x.frames = []frame.Placed{{First: true, Paid: paid, Bytes: withWork(data, work)}}
		frames, recorder := x.replay(t)
		require.Equal(t, rules.Applied, frames[0].verdict)
		return frames[0], recorder
	}
	full, did = run(frame.MaxFrameWork)
	idle, _ = run(0)
	return full, idle, did
}

func requireFits(t *testing.T, full, idle replayed) {
	t.Helper()
	perUnit := (full.end.Steps - idle.end.Steps) / full.work
	t.Logf("%d instructions: %d of overhead, and %d units of %d; %d cells",
		full.end.Steps, idle.end.Steps, full.work, perUnit, full.run.frame.State.Len())
	require.LessOrEqual(t, perUnit, uint32(rules.UnitInstructions))
	require.LessOrEqual(t, idle.end.Steps, uint32(maxOverhead))
	agree(t, full.run, full.end.Steps-1)
}

func TestHeaviestFramesFitTheStepLimit(t *testing.T) { // faults V7, X3
	for name := range heavyFrames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			full, idle := heavy(t, name)
			requireFits(t, full, idle)
		})
	}
}

// BenchmarkSplit is the first split inside a frame: 64 hashes, over all of it.
func BenchmarkSplit(b *testing.B) {
	steps := make([]uint32, 64)
	for i := range steps {
		steps[i] = uint32(i+1) * FrameSteps / 64
	}
	for name := range heavyFrames {
		full, _ := heavy(b, name)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(must(NewRun(full.run.frame)).Hashes(steps))
			}
			b.ReportMetric(float64(full.end.Steps), "instructions")
		})
	}
}
