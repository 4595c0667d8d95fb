package bench

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/parallel"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sig"
	"github.com/tidewell/quayside/internal/workload"
)

// ReplayAttack is a hostile operator's way to make blocks slow to replay. Each
// spends a block's work in its own way, and then all the signatures and frames
// that are left, on distinct keys and with forged frames among them. The cap on
// bytes is ignored, which only favours the attacker.
type ReplayAttack string

// The attacks.
const (
	AttackSignatures ReplayAttack = "signatures" // no work at all
	AttackTransfers  ReplayAttack = "transfers"  // of any asset, to accounts that are not in the cache
	AttackKeys       ReplayAttack = "keys"       // each of which must be decoded
	AttackSweeps     ReplayAttack = "sweeps"     // orders rest for half the blocks, and are then bought
	AttackCancels    ReplayAttack = "cancels"    // the same, and are then cancelled all at once
	AttackDust       ReplayAttack = "dust"       // a unit of every asset to every account, in as many blocks as that takes
)

const (
	attackBlocks = 6
	// scatter is a prime, so steps of it come to every account before any comes again.
	scatter = 1_000_003
	// A maker's ids differ only in their top bits, so its orders form one long
	// chain. Each has a price of its own, and so a path of its own in the book.
	makerOrders   = 32
	makerIDShift  = 27
	maxMakerPrice = 1 << 26
	sweepLots     = (frame.TxWork - rules.OrderWork) / rules.FillWork
)

// draft is a frame that is yet to be signed.
type draft struct {
	signers []uint64
	bodies  [][]byte
	size    int
	work    uint32
	forged  bool
}

type attacker struct {
	*postedData
	cfg       ReplayConfig
	rng       *rand.Rand
	sequences []uint32
	dealers   []uint64 // hold every asset
	makers    []uint64 // hold the credit of market 0
	quoted    int      // makers that have placed orders
	cleared   int      // and those that have cancelled them
	resting   int      // orders that are still to be bought
	dusted    int      // transfers of dust so far
	idle      uint64   // the last signer of a filler

	drafts []draft // of this block
}

func (d *postedData) addAttack(ctx context.Context, cfg ReplayConfig) error {
	if cfg.ForgedEvery < 1 {
		return fmt.Errorf("cannot forge one frame in %d", cfg.ForgedEvery)
	}
	a := &attacker{postedData: d, cfg: cfg, rng: rand.New(rand.NewPCG(cfg.Seed, 0)), sequences: make([]uint32, cfg.Accounts)}
	number, setup := uint64(0), workload.Setup()
	for account := range d.population.Opening() {
		if len(account.Holdings) == setup.Assets {
			a.dealers = append(a.dealers, number)
		} else if account.Holdings[1].Asset == setup.Markets[0].Base {
			a.makers = append(a.makers, number)
		}
		number++
	}
	a.makers = slices.Concat(a.makers, a.dealers)
	d.forged = map[*byte]bool{}
	for block := 0; (block < attackBlocks || a.dustLeft() > 0) && ctx.Err() == nil; block++ {
		a.drafts = nil
		a.spendSignatures(cfg.Limits.BlockSignatures - a.spendWork(block))
		a.sign()
	}
	return ctx.Err()
}

func (a *attacker) dustLeft() int {
	if a.cfg.Attack != AttackDust {
		return 0
	}
	return a.cfg.Accounts*(workload.Setup().Assets-1) - a.dusted
}

// spendWork drafts frames up to the block's cap on work, and returns their signatures.
func (a *attacker) spendWork(block int) (signatures int) {
	for left := a.cfg.Limits.BlockWork; left >= frame.TxWork && signatures < a.cfg.Limits.BlockSignatures; signatures++ {
		signer, ops, work := a.heavyTx(block)
		if len(ops) == 0 {
			break
		}
		body := a.body(signer, ops, true)
		last := len(a.drafts) - 1
		if last < 0 || a.drafts[last].work+work > frame.MaxFrameWork ||
			frame.Overhead+a.drafts[last].size+len(body)+frame.PointSize > frame.MaxFrameSize {
			a.drafts, last = append(a.drafts, draft{}), last+1
		}
		a.drafts[last].add(signer, body, work)
		left -= uint64(work)
	}
	return signatures
}

// heavyTx returns the attack's next transaction, or no operations if there is none.
func (a *attacker) heavyTx(block int) (signer uint64, ops []frame.Op, work uint32) {
	signer = a.dealers[a.rng.IntN(len(a.dealers))]
	anyone := func() uint64 { return a.rng.Uint64N(uint64(a.cfg.Accounts)) }
	switch attack := a.cfg.Attack; {
	case attack == AttackSignatures:
	case attack == AttackTransfers:
		assets := workload.Setup().Assets
		for range frame.MaxOps {
			ops = append(ops, frame.Op{Kind: frame.Transfer, Asset: uint8(a.rng.IntN(assets)), Account: anyone(), Amount: 1})
		}
	case attack == AttackDust:
		for range min(frame.MaxOps, a.dustLeft()) {
			asset, account := 1+a.dusted/a.cfg.Accounts, a.dusted%a.cfg.Accounts*scatter%a.cfg.Accounts
			ops = append(ops, frame.Op{Kind: frame.Transfer, Asset: uint8(asset), Account: uint64(account), Amount: 1})
			a.dusted++
		}
	case attack == AttackKeys:
		for range frame.TxWork / rules.KeyWork {
			ops = append(ops, frame.Op{Kind: frame.OpenAccount, PublicKey: a.population.PublicKey(anyone())})
		}
	case block < attackBlocks/2 && a.quoted < len(a.makers):
		for n := range uint32(makerOrders) {
			ops = append(ops, frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, OrderID: n << makerIDShift, Price: 1 + a.rng.Uint64N(maxMakerPrice), Lots: 1})
		}
		signer = a.makers[a.quoted]
		a.quoted++
		a.resting += makerOrders
	case attack == AttackSweeps && a.resting > 0:
		a.resting -= sweepLots
		buy := frame.Op{Kind: frame.PlaceOrder, Side: frame.Buy, TimeInForce: frame.ImmediateOrCancel, OrderID: 1, Price: maxMakerPrice, Lots: sweepLots}
		return signer, []frame.Op{buy}, frame.TxWork
	case attack == AttackCancels && a.cleared < a.quoted:
		a.cleared++
		// In random order, so that each chain is cold.
		i := a.cleared + a.rng.IntN(a.quoted-a.cleared+1) - 1
		a.makers[a.cleared-1], a.makers[i] = a.makers[i], a.makers[a.cleared-1]
		return a.makers[a.cleared-1], []frame.Op{{Kind: frame.CancelAll}}, rules.BaseWork + makerOrders*rules.CancelWork
	}
	for i := range ops {
		work += rules.WorkOf(ops[i].Kind)
	}
	return signer, ops, work
}

// spendSignatures spreads that many over all the frames that the block has left.
func (a *attacker) spendSignatures(signatures int) {
	for frames := a.cfg.Limits.BlockFrames - len(a.drafts); frames > 0 && signatures > 0; frames-- {
		filler := draft{forged: frames%a.cfg.ForgedEvery == 0}
		for range min(frame.MaxSignatures, (signatures+frames-1)/frames) {
			a.idle = (a.idle + scatter) % uint64(a.cfg.Accounts)
			filler.add(a.idle, a.body(a.idle, []frame.Op{{Kind: frame.Transfer, Amount: 1}}, !filler.forged), 0)
			signatures--
		}
		a.drafts = append(a.drafts, filler)
	}
}

func (a *attacker) body(signer uint64, ops []frame.Op, counts bool) []byte {
	body := frame.AppendBody(nil, signer, uint64(a.sequences[signer]), ops)
	if counts {
		a.sequences[signer]++
	}
	return body
}

func (f *draft) add(signer uint64, body []byte, work uint32) {
	f.signers, f.bodies = append(f.signers, signer), append(f.bodies, body)
	f.size += len(body) + frame.PointSize
	f.work += work
}

// sign turns the drafts into a block, on all cores.
func (a *attacker) sign() {
	frames := make([][]byte, len(a.drafts))
	parallel.For(len(frames), func(i int) { frames[i] = a.signFrame(&a.drafts[i]) })
	a.startBlock()
	for i, data := range frames {
		a.add(data)
		a.forged[&data[0]] = a.drafts[i].forged
	}
}

// signFrame gives a forged frame real points and an s in range, so that only the equation can fail.
func (a *attacker) signFrame(f *draft) []byte {
	txs, challenges, scalars := make([][]byte, len(f.bodies)), make([]sig.Challenge, len(f.bodies)), make([][32]byte, len(f.bodies))
	for i, body := range f.bodies {
		key, message := a.population.PublicKey(f.signers[i]), frame.AppendMessage(nil, a.chain, frame.DomainSequenced, body)
		signature := append(key[:], make([]byte, frame.ScalarSize)...)
		if !f.forged {
			signature = ed25519.Sign(a.population.PrivateKey(f.signers[i]), message)
		}
		txs[i], scalars[i] = slices.Concat(body, signature), *frame.S(signature)
		challenges[i] = sig.ChallengeOf((*[32]byte)(signature), &key, message)
	}
	s := sig.Aggregate(challenges, scalars)
	return frame.AppendFrame(nil, txs, &s, f.work)
}
