package execute

import (
	"crypto/ed25519"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

const testAssets = 9

var goodKey = [32]byte(ed25519.NewKeyFromSeed(make([]byte, 32)).Public().(ed25519.PublicKey))

// venue runs frames on a plain host as they are made, and keeps them.
type venue struct {
	exchange.View
	opening   *state.Store
	host      *exchange.Host
	record    exchange.Recorder
	frames    []frame.Placed
	authentic []bool
	counts    []int         // frames in each wave
	roots     []merkle.Hash // after each
	height    uint64
	sent      map[uint64]uint64 // by key, since the last frame
}

func newVenue(tb testing.TB, setup exchange.Setup, funds []uint64) *venue {
	var accounts []exchange.OpeningAccount
	for _, amount := range funds {
		account := exchange.OpeningAccount{PublicKey: goodKey}
		for asset := range uint16(setup.Assets - 2) { // the rest come by deposit, so that wallets grow
			account.Holdings = append(account.Holdings, exchange.Holding{Asset: asset, Amount: amount})
		}
		accounts = append(accounts, account)
	}
	return openVenue(tb, setup, slices.Values(accounts))
}

func openVenue(tb testing.TB, setup exchange.Setup, accounts iter.Seq[exchange.OpeningAccount]) *venue {
	store := state.New()
	_, err := exchange.Open(store, setup, accounts)
	require.NoError(tb, err)
	v := &venue{View: exchange.NewView(store), opening: store.Clone(), host: exchange.NewHost(store), height: 1, sent: map[uint64]uint64{}}
	v.host.Recorder = &v.record
	return v
}

func unsigned(key, sequence, lastBlock uint64, ops ...frame.Op) []byte {
	return append(frame.AppendExpiringBody(nil, key, sequence, lastBlock, ops), make([]byte, frame.SignatureSize)...)
}

func (v *venue) nextSequence(index uint64) uint64 {
	key, _ := v.Key(index)
	v.sent[index]++
	return key.NextSequence + v.sent[index] - 1
}

func (v *venue) tx(key uint64, ops ...frame.Op) []byte {
	return unsigned(key, v.nextSequence(key), 0, ops...)
}

func sequenced(work uint32, txs ...[]byte) frame.Placed {
	return frame.Placed{Bytes: frame.AppendFrame(nil, txs, new([32]byte), work)}
}

func (v *venue) add(p frame.Placed, authentic bool) {
	if p.First {
		v.height++
	}
	if v.Edition() > 0 || p.Kind == frame.Upgrade {
		p.Height = v.height
	}
	v.host.Apply(p, authentic)
	v.frames, v.authentic = append(v.frames, p), append(v.authentic, authentic)
	clear(v.sent)
}

// endWave makes a wave of the frames that are in none.
func (v *venue) endWave() {
	count := len(v.frames)
	for _, earlier := range v.counts {
		count -= earlier
	}
	v.counts, v.roots = append(v.counts, count), append(v.roots, v.host.State.Root())
}

func (v *venue) forget() { v.frames, v.authentic, v.counts, v.roots = nil, nil, nil, nil }

// traffic is random frames among few accounts, some of them poor.
type traffic struct {
	*venue
	tb                testing.TB
	random            *rand.Rand
	accounts, markets int
	rarity            int // one choice in about so many is an odd one
	turns             int // that were applied
}

// lastWithTurns is the last edition that reads a width. A chain that has one stays on it.
const lastWithTurns = 3

// newTraffic has a width if the seed is even.
func newTraffic(tb testing.TB, seed uint64) *traffic {
	return newTrafficOn(tb, []uint32{lastWithTurns, exchange.Edition}[seed%2], seed)
}

func newTrafficOn(tb testing.TB, edition uint32, seed uint64) *traffic {
	random := rand.New(rand.NewPCG(seed, 0))
	g := &traffic{tb: tb, random: random, accounts: 2 + random.IntN(30), markets: 1 + random.IntN(1<<random.IntN(7)), rarity: 8 << random.IntN(8)}
	setup := exchange.Setup{
		Edition: edition, Assets: testAssets, DayBlocks: 1, ReferenceRoom: 50,
		Fees: exchange.Fees{OpenAccount: 7, AddKey: 5, Withdrawal: 3},
		Room: exchange.Room{NewKeys: 40, Orders: uint32(g.markets) << (3 + random.IntN(10)), CrowdFee: 50, Outbox: 100},
	}
	if seed%2 == 0 {
		setup.Width = 2 + uint32(seed/2%(exchange.MaxWidth-1))
	}
	if seed%8 == 7 {
		setup.Edition = 0
	}
	for range g.markets {
		base := random.IntN(testAssets)
		quote := (base + 1 + random.IntN(testAssets-1)) % testAssets
		setup.Markets = append(setup.Markets, exchange.Market{Base: uint16(base), Quote: uint16(quote), Lot: 1 + random.Uint64N(9), Tick: 1})
	}
	funds := make([]uint64, g.accounts)
	for i := range funds {
		funds[i] = 1 + random.Uint64N(1<<(8+random.IntN(20)))
	}
	g.venue = newVenue(tb, setup, funds)
	return g
}

func (g *traffic) rarely() bool { return g.random.IntN(g.rarity) == 0 }

func (g *traffic) below(n int) uint64 {
	if g.rarely() {
		return g.random.Uint64() >> g.random.IntN(64)
	}
	return uint64(g.random.IntN(n))
}

func (g *traffic) op() frame.Op {
	op := frame.Op{
		Side: frame.Side(g.random.IntN(2)), TimeInForce: frame.TimeInForce(g.random.IntN(5) % 3), TradeOnly: g.random.IntN(2) == 0,
		Asset: uint16(g.below(testAssets)), Market: uint16(g.below(g.markets) >> g.random.IntN(3)), OrderID: uint32(g.below(200)),
		Account: g.below(g.accounts), Key: g.below(g.accounts + 40), Amount: g.below(500), Lots: 1 + g.below(9), PublicKey: goodKey,
	}
	op.Price = 20 + 12*uint64(op.Side) + g.below(16)
	switch roll := g.random.IntN(100); {
	case g.rarely():
		op.Kind = frame.OpKind(1 + g.random.IntN(8))
		op.Lots, op.Price = 100*op.Lots, 60-59*uint64(op.Side) // it sweeps
		if op.Kind == frame.CancelAll && roll < 60 {
			op.Market = frame.AllMarkets
		}
		if op.Kind == frame.Transfer && g.Edition() > 0 {
			op.Reference, op.Account, op.Asset, op.Amount = frame.NewReference(strconv.Itoa(roll%8)), 0, 0, 1+op.Amount%2
		}
	case roll < 15:
		op.Kind = frame.Transfer
	case roll < 40:
		op.Kind = frame.Cancel
	default:
		op.Kind = frame.PlaceOrder
	}
	return op
}

func (g *traffic) ops() []frame.Op {
	ops := make([]frame.Op, 1+g.random.IntN(1<<g.random.IntN(4)))
	for i := range ops {
		ops[i] = g.op()
	}
	return ops
}

func (g *traffic) randomTx() []byte { return g.txOf(g.ops()) }

func (g *traffic) txOf(ops []frame.Op) []byte {
	key, lastBlock := uint64(g.random.IntN(g.accounts)), uint64(0)
	if g.rarely() {
		key = g.random.Uint64N(g.KeyCount())
	}
	if g.rarely() && g.Edition() > 0 {
		lastBlock = g.height + g.random.Uint64N(3) - 1
	}
	if g.rarely() {
		k, _ := g.Key(key)
		return unsigned(key, k.NextSequence+g.random.Uint64N(4)-1, lastBlock, ops...)
	}
	return unsigned(key, g.nextSequence(key), lastBlock, ops...)
}

func (g *traffic) addFrame() {
	var p frame.Placed
	var hasTurn bool
	switch roll := g.random.IntN(200); {
	case roll < 10:
		item := frame.DepositItem{Account: g.below(g.accounts), Asset: uint16(g.below(testAssets)), Amount: 1 + g.below(1<<16)}
		p = frame.Placed{Kind: frame.Deposit, Bytes: item.Append(nil)}
	case roll < 20:
		key, _ := g.Key(g.random.Uint64N(g.KeyCount()))
		p = frame.Placed{Kind: frame.Forced, Bytes: unsigned(key.Index, key.NextForced, 0, g.ops()...)}
	case roll == 20:
		item := frame.UpgradeItem{Image: retired.Images()[exchange.Edition].Hash, TradesFrom: g.height + 3, DayBlocks: 1, ReferenceRoom: 50}
		if g.Edition() == 0 {
			item.Image = retired.Images()[1].Hash
		} else if g.Width() > 1 {
			item.Image = retired.Images()[lastWithTurns].Hash
		}
		p = frame.Placed{Kind: frame.Upgrade, First: true, Bytes: item.Append(nil)}
	case roll < 25 && g.Width() > 1:
		p = g.setFees()
	case roll >= 80 && g.Width() > 1:
		p, hasTurn = g.turnFrame(), true
	default:
		txs, work := make([][]byte, 1+g.random.IntN(1<<g.random.IntN(7))), uint32(frame.MaxFrameWork)
		for i := range txs {
			txs[i] = g.randomTx()
		}
		if g.rarely() {
			work = uint32(g.random.IntN(20 * len(txs)))
		}
		p = sequenced(work, txs...)
	}
	if g.rarely() && p.Kind != frame.Upgrade {
		p.Bytes[g.random.IntN(len(p.Bytes))] ^= 1 << g.random.IntN(8)
	}
	p.First, p.Paid = p.First || g.random.IntN(10) == 0, uint64(len(g.record.Withdrawals)/2)
	g.add(p, !g.rarely())
	if hasTurn && g.record.Frames[len(g.record.Frames)-1].Verdict == exchange.Applied {
		g.turns++
	}
}
