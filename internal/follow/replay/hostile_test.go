package replay

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"

	ed "filippo.io/edwards25519"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

var hostileKeys = sync.OnceValue(func() (keys []ed25519.PrivateKey) {
	for n := range uint64(24) {
		keys = append(keys, seeded.PrivateKey(9, n))
	}
	return keys
})

func hostileKey(n uint64) [32]byte { return [32]byte(hostileKeys()[n%uint64(len(hostileKeys()))][32:]) }

var edges = []uint64{
	0, 1, 2, 127, 128, 255, 256, 1<<16 - 1, 1 << 16, 1<<31 - 1, 1 << 31, 1<<32 - 1, 1 << 32,
	1 << 36, 1 << 40, 1 << 62, 1<<63 - 1, 1 << 63, math.MaxUint64 - 1, math.MaxUint64,
}

// hostile makes frames for a state that its caller moves. Its accounts are few and some are poor.
type hostile struct {
	exchange.View
	store  *state.Store
	rng    *rand.Rand
	setup  exchange.Setup
	height uint64
	old    []frame.Placed
	// deep books take several frames to move, and a sweep of them runs out of work. Their blocks are long.
	deep bool

	// The mood of a batch.
	favour frame.OpKind // most operations are of this kind, unless it is 0
	calm   bool         // few frames have to run alone

	inTurn int // how many more transactions are to fit one
}

func (g *hostile) oneIn(n int) bool { return g.rng.IntN(n) == 0 }

func pick[T any](g *hostile, from ...T) T { return from[g.rng.IntN(len(from))] }

// newHostile opens a chain with rooms from tiny to ample. The larger numbers of accounts cross a page, a chunk, and the least that has spare keys.
func newHostile(seed uint64) *hostile {
	g := &hostile{rng: rand.New(rand.NewPCG(seed, 77)), store: state.New()}
	g.View, g.height = exchange.NewView(g.store), pick[uint64](g, 0, 0, 1<<32-20)
	g.setup = exchange.Setup{
		Edition: uint32(seed % 2 * (1 + seed/2%2)), Assets: pick(g, 2, 5, 13, 64),
		Fees: exchange.Fees{OpenAccount: pick[uint64](g, 0, 3), AddKey: pick[uint64](g, 0, 2), Withdrawal: pick[uint64](g, 0, 1, 600)},
		Room: exchange.Room{
			NewKeys: pick[uint32](g, 0, 10, 600, 1<<20), Orders: pick[uint32](g, 1, 30, 500, 1<<15, 1<<15),
			CrowdFee: pick[uint32](g, 0, 5), Outbox: pick[uint32](g, 1, 4, 700, 1<<20),
		},
		DayBlocks: pick[uint32](g, 2, 3), ReferenceRoom: pick[uint32](g, 1, 8, 100, 1<<20),
	}
	for range pick(g, 1, 2, 3, 3, 7, 36) { // presence has a word for 32
		base := g.rng.IntN(g.setup.Assets)
		quote := (base + 1 + g.rng.IntN(g.setup.Assets-1)) % g.setup.Assets
		g.setup.Markets = append(g.setup.Markets, exchange.Market{
			Base: uint16(base), Quote: uint16(quote), Lot: pick[uint64](g, 1, 1, 100, 1<<40), Tick: pick[uint64](g, 1, 1, 7, 1<<20),
		})
	}
	if g.deep = seed%8 >= 6; g.deep { // they are slow, so only a longer run has them
		g.setup.Room.Orders, g.setup.Markets = 1<<15, []exchange.Market{{Base: 1, Lot: 1, Tick: 1}, {Quote: 1, Lot: 1, Tick: 1}}
	}
	accounts := make([]exchange.OpeningAccount, pick(g, 3, 12, 12, 250, 250, 65530))
	for n := range accounts {
		accounts[n].PublicKey = hostileKey(uint64(n % 6))
		for asset := range uint16(g.setup.Assets) {
			if (n < 12 || n+12 > len(accounts)) && !g.oneIn(4) {
				accounts[n].Holdings = append(accounts[n].Holdings, exchange.Holding{Asset: asset, Amount: pick[uint64](g, 500, 1<<14, 1<<30, 1<<59, 1<<59)})
			}
		}
	}
	must(exchange.Open(g.store, g.setup, slices.Values(accounts)))
	return g
}

func (g *hostile) changeMood() {
	g.favour = pick(g, 0, 0, 0, frame.PlaceOrder, frame.PlaceOrder, frame.Withdraw, frame.Transfer, frame.OpenAccount, frame.AddKey, frame.Cancel)
	if g.deep && (g.Edition() == 0 || g.oneIn(2)) {
		g.favour = frame.PlaceOrder
	}
	g.calm = g.favour != frame.AddKey && !g.oneIn(3)
}

func (g *hostile) number(limit uint64) uint64 {
	if g.oneIn(25) {
		return pick(g, edges...)
	}
	return g.rng.Uint64N(max(limit, 1))
}

// subject gives an asset or a market that the edition in force can spell.
func (g *hostile) subject(count int) uint16 {
	number := uint16(g.number(uint64(count)))
	if number >= 255 && g.Edition() < 2 {
		return frame.AllMarkets
	}
	return number
}

// near gives one of the first few or the last few of count things.
func (g *hostile) near(count uint64) uint64 {
	n := g.rng.Uint64N(min(count, 12))
	return pick(g, n, count-1-n)
}

// public gives a signer's key, or now and then bytes that are of small order, not canonical, or no point.
func (g *hostile) public() (key [32]byte) {
	switch g.rng.IntN(12) {
	case 0:
		key[0] = byte(g.rng.IntN(4))
	case 1:
		key = [32]byte(slices.Repeat([]byte{0xff}, 32))
		key[0], key[31] = 0xec+byte(g.rng.IntN(20)), pick[byte](g, 0x7f, 0xff)
	default:
		key = hostileKey(g.rng.Uint64())
	}
	return key
}

func (g *hostile) op(account uint64, modern bool) frame.Op {
	if g.Edition() >= frame.EarmarksEdition && !g.deep && g.oneIn(4) {
		return workload.Dealing{Random: g.rng, View: g.View, Height: g.height}.Earmarking(account)
	}
	if g.Edition() >= 2 && !g.deep && g.oneIn(4) {
		op := workload.Dealing{Random: g.rng, View: g.View, PublicKey: g.public()}.Op(account)
		if g.oneIn(10) {
			op.Price, op.Lots, op.Amount = g.number(40), g.number(20), g.number(1000)
		}
		return op
	}
	op := frame.Op{
		Kind: frame.OpKind(1 + g.rng.IntN(8)), Side: frame.Side(g.rng.IntN(2)), TimeInForce: frame.TimeInForce(g.rng.IntN(5) % 3),
		TradeOnly: g.oneIn(2), Asset: g.subject(g.setup.Assets), Market: g.subject(len(g.setup.Markets)),
		OrderID: uint32(g.number(64)), Account: g.near(g.AccountCount() + 1), Key: g.near(g.KeyCount() + 1),
		Amount: g.number(1000), Price: g.number(40), Lots: g.number(20), PublicKey: g.public(),
	}
	if g.favour != 0 && !g.oneIn(8) {
		op.Kind = g.favour
	} else if op.Kind == frame.RevokeKey && !g.oneIn(10) || g.calm && op.Kind >= frame.AddKey || g.oneIn(3) {
		op.Kind = frame.PlaceOrder
	}
	op.Once = op.Kind == frame.OpenAccount && op.TradeOnly && g.Edition() >= 2
	roll, priceBits := g.rng.IntN(120), 20
	if g.deep && roll != 60 && !g.oneIn(20) {
		roll, priceBits, op.TimeInForce = 20, 10, frame.GoodTillCancelled
	}
	switch {
	case roll < 20: // far apart in both tries
		op.OrderID, op.Price = g.rng.Uint32()<<g.rng.IntN(32), uint64(bits.Reverse32(g.rng.Uint32N(4096)))
	case roll < 60: // they do not cross, so the book grows
		op.OrderID, op.Price = g.rng.Uint32(), uint64(op.Side)<<20+1+g.rng.Uint64N(1<<pick(g, 3, priceBits))
	case roll == 60 && (!g.deep || g.oneIn(20)):
		op.Price, op.Lots = 1+uint64(op.Side^1)<<21, 1<<14
	case roll == 61 && int(op.Asset) < g.setup.Assets: // it starves what follows, or has its fee waived
		op.Amount = g.Balance(account, op.Asset).Available
	case roll < 70 && op.Kind == frame.CancelAll:
		op.Market = frame.AllMarkets
	}
	if modern && g.oneIn(3) {
		op.Reference = frame.NewReference(pick(g, "", "é") + strconv.Itoa(g.rng.IntN(pick(g, 4, 400))))
		if op.Kind == frame.Transfer && g.oneIn(2) { // the same payment again
			op.Account, op.Asset, op.Amount = 0, 0, 1
		}
		if g.Edition() >= 2 && g.oneIn(2) {
			op.Aliases = frame.Aliases{Count: pick[uint8](g, 1, 2, 3), Names: [frame.MaxAliases]uint64{g.number(2), g.number(9), g.number(400)}, After: g.number(9)}
		}
	}
	return op
}

// tx counts itself in sent. Only a modern one has references or a last block.
func (g *hostile) tx(domain frame.Domain, sent map[uint64]uint64, mostOps int, modern bool) (tx []byte, public [32]byte) {
	index := g.near(g.UsableKeys())
	if g.oneIn(200) {
		index = g.number(g.KeyCount() + 2)
	} else if len(sent) == 0 && g.oneIn(8) { // it may be usable only if this frame begins a block
		index = g.KeyCount() - 1
	}
	key, _ := g.Key(index)
	sequence, lastBlock := key.NextSequence, uint64(0)
	if domain == frame.DomainForced {
		sequence = key.NextForced
	}
	if sequence += sent[index]; g.oneIn(30) {
		sequence = g.number(50)
	} else {
		sent[index]++
	}
	if modern && g.oneIn(4) {
		lastBlock = pick(g, g.height-1, g.height, g.height+1, g.number(g.height))
	}
	ops := make([]frame.Op, 1+g.rng.IntN(mostOps))
	for i := range ops {
		ops[i] = g.op(key.Account, modern)
	}
	if g.inTurn > 0 {
		g.inTurn--
		g.shareDesk(ops)
	}
	private := hostileKeys()[max(0, slices.IndexFunc(hostileKeys(), func(k ed25519.PrivateKey) bool { return [32]byte(k[32:]) == key.PublicKey }))]
	tx = frame.SignExpiring(private, testChain, domain, index, sequence, lastBlock, ops)
	if r := g.public(); !sig.UsableKey(&r) && (isPoint(r) || g.oneIn(40)) {
		return signWithR(private, domain, tx[:len(tx)-frame.SignatureSize], r), key.PublicKey
	}
	return tx, key.PublicKey
}

func (g *hostile) shareDesk(ops []frame.Op) {
	market, asset := uint16(g.rng.IntN(len(g.setup.Markets))), uint16(g.rng.IntN(g.setup.Assets))
	for i := range ops {
		op := &ops[i]
		op.Market, op.Asset, op.Reference, op.Aliases, op.Capped = market, asset, frame.Reference{}, frame.Aliases{}, false
		if ops[0].Kind == frame.Transfer {
			op.Kind = frame.Transfer
		} else if !slices.Contains([]frame.OpKind{frame.PlaceOrder, frame.Replace, frame.CancelAll, frame.RemoveEnded}, op.Kind) {
			op.Kind = frame.Cancel
		}
	}
}

// turn returns a frame with one, which declares about its span.
func (g *hostile) turn() []byte {
	turn := frame.Turn{Txs: pick(g, 1, 4, 30, 256), Spare: pick(g, 0, 8, 100, g.rng.Uint32N(frame.TxWork+2))}
	g.inTurn = turn.Txs
	txs, s := g.txs(true)
	g.inTurn, turn.Txs = 0, min(turn.Txs, len(txs))
	data := frame.AppendFrame(nil, txs, &s, frame.MaxFrameWork)
	if len(data)+frame.MaxTurnSize+len(txs)*frame.MaxExtraSize > frame.MaxFrameSize {
		return data
	}
	entries, extras := make([]frame.Entry, len(txs)), make([]uint32, len(txs))
	for i := range txs {
		entries[i], extras[i] = must(frame.ParseTx(txs[i])).Entry, pick[uint32](g, 0, 8, 16)
		entries[i].Extra = extras[i]
	}
	span, _ := exchange.SpanOf(g.Spread(), entries, turn)
	young := uint32(len(txs)) * exchange.YoungKeyWork
	return frame.AppendTurn(nil, data, min(pick(g, span-1, span, span+young, frame.MaxFrameWork, frame.MaxFrameWork), frame.MaxFrameWork), turn, extras)
}

func isPoint(encoded [32]byte) bool {
	_, err := new(ed.Point).SetBytes(encoded[:])
	return err == nil
}

// signWithR gives a signature that holds if r is of small order, however it is encoded.
func signWithR(private ed25519.PrivateKey, domain frame.Domain, body []byte, r [32]byte) []byte {
	seed := sha512.Sum512(private.Seed())
	h := sig.ChallengeOf(&r, (*[32]byte)(private[32:]), frame.AppendMessage(nil, testChain, domain, body))
	s := must(ed.NewScalar().SetUniformBytes(h[:]))
	return slices.Concat(body, r[:], s.Multiply(s, must(ed.NewScalar().SetBytesWithClamping(seed[:32]))).Bytes())
}

// txs returns some that fit a frame, and their aggregate.
func (g *hostile) txs(modern bool) (txs [][]byte, s [32]byte) {
	var challenges []sig.Challenge
	var scalars [][32]byte
	sent, size, mostOps := map[uint64]uint64{}, frame.Overhead, pick(g, 1, 4, 30, 256)
	for range pick(g, 1, 5, 5, 40, 40, 256) {
		tx, key := g.tx(frame.DomainSequenced, sent, mostOps, modern)
		if size += frame.PostedSize(tx); size > frame.MaxFrameSize {
			break
		}
		body := tx[:len(tx)-frame.SignatureSize]
		txs, scalars = append(txs, tx), append(scalars, *frame.S(tx))
		challenges = append(challenges, sig.ChallengeOf((*[32]byte)(tx[len(body):]), &key, frame.AppendMessage(nil, testChain, frame.DomainSequenced, body)))
	}
	return txs, sig.Aggregate(challenges, scalars)
}

// frame returns any that a ledger could post, but an upgrade's.
func (g *hostile) frame() (p frame.Placed) {
	modern := g.Edition() >= 1 || g.oneIn(8)
	switch roll := g.rng.IntN(40); {
	case roll == 0 && len(g.old) > 0:
		p = pick(g, g.old...)
	case roll < 4:
		d := frame.DepositItem{
			Account: pick(g, g.near(g.AccountCount()+1), frame.NewAccount), PublicKey: g.public(),
			Asset: uint16(g.number(uint64(g.setup.Assets))), Amount: g.number(1 << 30),
		}
		p.Kind, p.Bytes = frame.Deposit, d.Append(nil)
	case roll < 7 && g.Edition() >= frame.ListingEdition && !g.deep:
		p.Kind, p.Bytes = frame.Listing, g.listing().Append(nil)
	case roll < 10:
		p.Kind = frame.Forced
		p.Bytes, _ = g.tx(frame.DomainForced, map[uint64]uint64{}, pick(g, 1, 4, 30, 256), modern)
	case roll == 10 || roll < 25 && g.Width() > 1:
		p.Bytes = g.turn()
	default:
		txs, s := g.txs(modern)
		young := uint32(len(txs)) * exchange.YoungKeyWork
		work := pick(g, g.rng.Uint32N(60), g.rng.Uint32N(frame.MaxFrameWork), young-1, young, frame.MaxFrameWork)
		if g.calm && !g.oneIn(4) {
			work = frame.MaxFrameWork
		}
		p.Bytes = frame.AppendFrame(nil, txs, &s, work)
		if g.oneIn(20) || g.Edition() >= frame.ExtrasEdition && g.oneIn(2) {
			extras := make([]uint32, len(txs))
			for i := range extras {
				extras[i] = pick(g, 0, 0, 8, g.rng.Uint32N(1+min(frame.TxWork, work%frame.MaxFrameWork/uint32(len(txs)))))
			}
			p.Bytes = withExtras(p.Bytes, extras)
		}
	}
	if g.oneIn(12) {
		p.Bytes = g.garble(p)
	}
	g.old = append(g.old, p)
	return p
}

func (g *hostile) listing() *frame.ListingItem {
	assets, markets := g.Counts()
	switch action := pick(g, frame.ListAsset, frame.ListMarket, frame.ListMarket, frame.HaltMarket, frame.ReopenMarket, frame.ReopenMarket, frame.CloseMarket); action {
	case frame.ListAsset:
		return &frame.ListingItem{Action: action, Number: uint16(assets)}
	case frame.ListMarket:
		return &frame.ListingItem{Action: action, Number: uint16(markets), Base: uint16(assets - 1), Quote: g.subject(assets), Lot: 1, Tick: g.number(9)}
	default:
		return &frame.ListingItem{Action: action, Number: g.subject(markets)}
	}
}

// withExtras leaves them out of a frame that may have no room for them.
func withExtras(data []byte, extras []uint32) []byte {
	if len(data)+len(extras)*frame.MaxExtraSize > frame.MaxFrameSize {
		return data
	}
	_, work := frame.Cost(frame.Sequenced, data)
	return frame.AppendDeclared(nil, data, work, extras)
}

// garble flips a bit, but keeps what the ledger checks of a header.
func (g *hostile) garble(p frame.Placed) []byte {
	data, from := slices.Clone(p.Bytes), 0
	if p.Kind == frame.Sequenced {
		if from = frame.HeaderSize; g.oneIn(4) {
			binary.LittleEndian.PutUint16(data[2:], uint16(g.rng.IntN(frame.MaxSignatures+1)))
		}
	}
	data[from+g.rng.IntN(len(data)-from)] ^= 1 << g.rng.IntN(8)
	return data
}

// authentic is docs/programmers/signing.md, with none of the product's arithmetic.
func (g *hostile) authentic(p frame.Placed) bool {
	if !frame.WellFormed(p.Kind, p.Bytes) {
		return false
	}
	var points []*ed.Point
	var challenges [][64]byte
	transcript, reader := []byte(sig.AggregateDomain), frame.NewReader(p.Kind, p.Bytes)
	for tx := (frame.Entry{}); reader.Next(&tx); {
		key, exists := g.Key(tx.Key)
		r, err := new(ed.Point).SetBytes(tx.R(p.Bytes)[:])
		if !exists || err != nil {
			return false
		}
		h := sha512.Sum512(slices.Concat(tx.R(p.Bytes)[:], key.PublicKey[:], frame.AppendMessage(nil, testChain, p.Kind.Domain(), tx.Body(p.Bytes))))
		points = append(points, r, must(new(ed.Point).SetBytes(key.PublicKey[:])))
		challenges, transcript = append(challenges, h), append(transcript, h[:]...)
	}
	s, err := ed.NewScalar().SetCanonicalBytes(frame.S(p.Bytes)[:])
	if err != nil {
		return false
	}
	seed, scalars := sha512.Sum512(transcript), []*ed.Scalar(nil)
	for i, h := range challenges {
		z := [32]byte{1}
		if p.Kind == frame.Sequenced {
			block := sha512.Sum512(binary.LittleEndian.AppendUint32(seed[:], uint32(i/4)))
			copy(z[:16], block[i%4*16:])
		}
		coefficient := must(ed.NewScalar().SetCanonicalBytes(z[:]))
		scalars = append(scalars, coefficient, ed.NewScalar().Multiply(coefficient, must(ed.NewScalar().SetUniformBytes(h[:]))))
	}
	sum := new(ed.Point).VarTimeMultiScalarMult(scalars, points)
	sum.Subtract(sum, new(ed.Point).ScalarBaseMult(s))
	return sum.MultByCofactor(sum).Equal(ed.NewIdentityPoint()) == 1
}
