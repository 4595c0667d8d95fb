package workload

import (
	"cmp"
	"crypto/sha512"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"filippo.io/edwards25519"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// Mix names a kind of traffic.
type Mix string

// The mixes.
const (
	// Transfers is payments in USD and nothing else.
	Transfers Mix = "transfers"
	// Exchange is mostly orders and cancels, with fills, payments, and a few withdrawals and new accounts.
	Exchange Mix = "exchange"
	// Tight is traders with no spare funds, each of whom cancels a bid and at once puts that money into another.
	Tight Mix = "tight"
	// Lean is a fifth Tight, and the rest Exchange.
	Lean Mix = "lean"
)

// ParseMix returns the mix with that name.
func ParseMix(name string) (Mix, error) {
	if mix := Mix(name); mix == Transfers || mix == Exchange || mix == Lean || mix == Tight {
		return mix, nil
	}
	return "", fmt.Errorf("there is no mix %q: choose %s, %s, %s or %s", name, Transfers, Exchange, Lean, Tight)
}

// Config says what a generator sends.
type Config struct {
	Chain    frame.ChainID
	Mix      Mix
	Skew     Skew // Zipf by default
	Part     Part // of hot traffic
	OpsPerTx int  // 0 means 1
	// Edition is that of the chain's rules. From 1, the exchange mix has some references and last blocks.
	Edition uint32

	// The generator sends for every Shards-th rank, from Shard on, so no two
	// shards share a key. Each skews its own senders, and receivers are drawn
	// from the whole population. Shards of 0 means 1.
	Shard, Shards int
	// Reserved accounts, those numbered below it, never send and are left for other clients.
	Reserved int
}

// Generator makes the signed traffic of one shard, for a chain on which its
// keys have sent nothing yet. A key's transactions must be taken in the order
// made, with none dropped. It is for one goroutine.
type Generator struct {
	population *Population
	config     Config
	random     *rand.Rand
	nonces     *nonces
	senders    []sender // by rank within the shard
	skew       struct{ senders, receivers, dealers, markets, depth zipf }
	quotes     []quote // resting, and not yet cancelled
	bookTarget int     // the length that quotes tends to
	tight      tight

	ops       []frame.Op // of the last transaction
	hashed    []byte     // its R ‖ key ‖ message
	challenge sig.Challenge
	held      []byte // a transaction that did not fit the last frame
}

// sender has all that signing needs in one place, so it costs one cache miss.
type sender struct {
	sequence, orders uint32
	key              [32]byte
	secret           edwards25519.Scalar // worked out for the first transaction
}

// NewGenerator returns a generator for one shard of the population.
func (p *Population) NewGenerator(config Config) (*Generator, error) {
	config.OpsPerTx, config.Shards = cmp.Or(config.OpsPerTx, 1), cmp.Or(config.Shards, 1)
	config.Skew = cmp.Or(config.Skew, Zipf)
	if _, err := ParseMix(string(config.Mix)); err != nil {
		return nil, err
	}
	if err := config.checkSkew(p); err != nil {
		return nil, err
	}
	if config.OpsPerTx < 1 || config.OpsPerTx > frame.MaxOps {
		return nil, fmt.Errorf("a transaction has 1 to %d operations, not %d", frame.MaxOps, config.OpsPerTx)
	}
	if config.Shard < 0 || config.Shard >= config.Shards {
		return nil, fmt.Errorf("there is no shard %d among %d", config.Shard, config.Shards)
	}
	stream, ranks := uint64(config.Shard), p.Size()
	if config.Skew == Hot && config.Part == HotSender {
		stream, ranks = math.MaxUint32, hotSenderRank+1
	}
	g := &Generator{
		population: p,
		config:     config,
		random:     rand.New(rand.NewPCG(p.seed, stream)),
		nonces:     newNonces(seeded.Derive("nonce", p.seed, uint64(config.Shards)<<32|stream)),
		senders:    make([]sender, (ranks-config.Shard+config.Shards-1)/config.Shards),
		bookTarget: max(int(restingQuotes*config.share())/config.Shards/config.OpsPerTx, 1),
	}
	if !g.hasSender() {
		return nil, fmt.Errorf("shard %d of %d has no sender among %d accounts with %d reserved: use more accounts or fewer shards",
			config.Shard, config.Shards, p.Size(), config.Reserved)
	}
	g.skew.senders, g.skew.receivers = newZipf(uint64(len(g.senders))), newZipf(uint64(p.Size()))
	g.skew.dealers, g.skew.markets = newZipf(uint64(min(dealers, p.Size()))), p.markets
	g.skew.depth = newZipf(quoteLevels)
	return g, nil
}

// Resume takes each sender's next sequence number from a state in which it may have sent something.
func (g *Generator) Resume(state exchange.View) {
	for i := range g.senders {
		key, _ := state.Key(g.population.account(g.rank(i)))
		g.senders[i].sequence = uint32(key.NextSequence)
	}
}

func (g *Generator) rank(sender int) uint64 { return uint64(sender*g.config.Shards + g.config.Shard) }

// reserved reports whether a sender must not be drawn by its rank.
func (g *Generator) reserved(sender int) bool {
	rank := g.rank(sender)
	if g.config.Skew == Hot && rank == hotSenderRank {
		return g.config.Part != HotSender
	}
	return g.config.Reserved > 0 && int(g.population.account(rank)) < g.config.Reserved
}

func (g *Generator) hasSender() bool {
	for sender := range g.senders {
		if !g.reserved(sender) {
			return true
		}
	}
	return false
}

// Tx is a signed transaction.
type Tx struct {
	Bytes    []byte // body ‖ R ‖ s
	Key      uint64 // which is also the sender's account
	Sequence uint64
	Ops      int
	Cancels  bool // it only takes orders away
}

// Next makes the next transaction. Its bytes are placed after buffer's, in
// buffer's spare capacity if they fit there. Buffer may be nil.
func (g *Generator) Next(buffer []byte) Tx {
	g.ops = g.ops[:0]
	from := g.chooseOps()
	signer := &g.senders[from]
	tx := Tx{Key: g.population.account(g.rank(from)), Sequence: uint64(signer.sequence), Ops: len(g.ops)}
	tx.Cancels = !slices.ContainsFunc(g.ops, func(op frame.Op) bool { return op.Kind != frame.Cancel && op.Kind != frame.CancelAll })
	if signer.key == [32]byte{} {
		signer.key = g.population.keys[tx.Key]
		g.population.secretScalar(&signer.secret, tx.Key)
	}
	signer.sequence++

	nonce, r := g.nonces.next()
	g.hashed = append(append(g.hashed[:0], r[:]...), signer.key[:]...)
	g.hashed = frame.AppendMessage(g.hashed, g.config.Chain, frame.DomainSequenced, nil)
	bodyAt := len(g.hashed)
	g.hashed = frame.AppendExpiringBody(g.hashed, tx.Key, tx.Sequence, g.lastBlock(), g.ops)
	g.challenge = sha512.Sum512(g.hashed)

	var s edwards25519.Scalar
	s.MultiplyAdd(must(s.SetUniformBytes(g.challenge[:])), &signer.secret, nonce)
	body := g.hashed[bodyAt:]
	tx.Bytes = slices.Grow(buffer[len(buffer):], len(body)+frame.SignatureSize)
	tx.Bytes = append(append(append(tx.Bytes, body...), r[:]...), s.Bytes()...)
	return tx
}

// Frame returns a sequenced frame of the next transactions: that many, or as
// many as fit, and at least one. It declares ample work without running them.
// Use either Frame or Next on one generator, since Frame may look one ahead.
func (g *Generator) Frame(count int) []byte {
	count = min(max(count, 1), frame.MaxSignatures)
	txs, challenges, scalars := make([][]byte, 0, count), make([]sig.Challenge, 0, count), make([][32]byte, 0, count)
	size, work, most := frame.Overhead, uint32(0), uint32(frame.MaxFrameWork)
	if g.config.Edition >= 4 {
		most = frame.SafeFrameWork
	}
	for len(txs) < count {
		if g.held == nil {
			g.held = g.Next(nil).Bytes
		}
		txWork := ampleWork(g.ops)
		if size+frame.PostedSize(g.held) > frame.MaxFrameSize || work+txWork > most {
			break
		}
		size, work = size+frame.PostedSize(g.held), work+txWork
		txs, challenges = append(txs, g.held), append(challenges, g.challenge)
		scalars, g.held = append(scalars, *frame.S(g.held)), nil
	}
	s := sig.Aggregate(challenges, scalars)
	return frame.AppendFrame(make([]byte, 0, size), txs, &s, work)
}

// ampleWork allows a taker one fill for each lot, and as many of its own orders to remove, and a maker a new price.
func ampleWork(ops []frame.Op) uint32 {
	var work uint32
	for i := range ops {
		work += exchange.WorkOf(&ops[i])
		if ops[i].TimeInForce == frame.ImmediateOrCancel {
			work += 2 * exchange.FillWork * uint32(ops[i].Lots)
		} else if ops[i].Kind == frame.PlaceOrder {
			work += exchange.FillWork
		}
	}
	return min(work, frame.TxWork)
}
