// Package hostile makes the frames that are slowest to replay, as a hostile operator would.
//
// Each [Attack] spends a block's work in its own way. Fillers then spend the signatures,
// frames and bytes that are left. The supply never ends, so it serves both a benchmark
// of a few blocks and a drill of a whole window.
package hostile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// Attack is a way to spend work.
type Attack string

// The attacks.
const (
	Signatures  Attack = "signatures"  // no work at all
	Transfers   Attack = "transfers"   // of any asset, to accounts that are not in the cache
	Keys        Attack = "keys"        // each of which must be decoded
	Withdrawals Attack = "withdrawals" // each of whose addresses must be decoded
	References  Attack = "references"  // transfers that each add to a deep index
	Aliases     Attack = "aliases"     // the same, with three aliases each
	Dust        Attack = "dust"        // a unit of every asset to every account
	Young       Attack = "young"       // forged frames that pay to name a key from the block before
	Sweeps      Attack = "sweeps"      // every book is filled, and then bought
	Cancels     Attack = "cancels"     // the same, and then each maker cancels all at once
	Singles     Attack = "singles"     // the same, with an account and a signature for each order and each cancel
	Queues      Attack = "queues"      // as Cancels, at the prices where resting costs the least work
	Takers      Attack = "takers"      // as Queues, and then the orders are bought
)

// scatter is a prime, so steps of it come to every account before any comes again.
const scatter = 1_000_003

// Config describes an operator.
type Config struct {
	Chain      frame.ChainID
	Population *workload.Population // none of whom may have sent anything
	Attack     Attack
	// Resting is how many orders the books are filled with, if they have the room.
	Resting int
	// ForgedEvery has one filler frame in this many forged.
	ForgedEvery int
	// FreshKeys has each forged filler name a key that the call before made.
	FreshKeys bool
	// Padding has the fillers spend their bytes on operations that no work pays for, and not on signatures.
	Padding bool
	// Edition is that of the chain's rules. From 2 they skip a filler, which declares no work, unless it has expired, as padding then has.
	Edition uint32
	Seed    uint64
}

// Frame is a sequenced frame, and whether its signatures are false.
type Frame struct {
	Bytes  []byte
	Forged bool
}

// Operator makes the frames. Each call's must be run after the last one's, and after block 1.
type Operator struct {
	Config
	rng        *rand.Rand
	sequences  []uint32
	dealers    []uint64 // hold every asset
	books      books
	dusted     int    // transfers of dust so far
	idle       uint64 // the last signer of a filler
	opened     uint64 // keys made so far
	referenced uint64 // references made so far
	fresh      uint64 // one that the last call made, or 0

	drafts []draft
	left   room
}

// room is what a call may still use.
type room struct {
	ledger.Load
	bytes int
}

// draft is a frame that is yet to be signed.
type draft struct {
	signers []uint64
	bodies  [][]byte
	size    int
	work    uint32
	forged  bool
}

// New returns an operator for a chain with the workload's markets.
func New(cfg Config) (*Operator, error) {
	if cfg.ForgedEvery < 1 {
		return nil, fmt.Errorf("cannot forge one frame in %d", cfg.ForgedEvery)
	}
	o := &Operator{Config: cfg, rng: rand.New(rand.NewPCG(cfg.Seed, 0)), sequences: make([]uint32, cfg.Population.Size())}
	number, setup := uint64(0), workload.Setup()
	o.books.markets = make([]market, len(setup.Markets))
	for account := range cfg.Population.Opening() {
		home := int(account.Holdings[1].Asset) - 1
		if len(account.Holdings) == setup.Assets {
			o.dealers, home = append(o.dealers, number), len(o.dealers)%len(setup.Markets)
		}
		o.books.markets[home].free = append(o.books.markets[home].free, number)
		number++
	}
	return o, nil
}

// Unfinished reports whether the attack has yet to reach its worst, as dust has until every account holds every asset.
func (o *Operator) Unfinished() bool { return o.Attack == Dust && o.dusted < o.allDust() }

func (o *Operator) allDust() int { return o.Population.Size() * (workload.Setup().Assets - 1) }

// Next returns frames that fill a load, within so many bytes. It signs on all cores.
func (o *Operator) Next(load ledger.Load, bytes int) []Frame {
	o.drafts, o.left = nil, room{load, bytes}
	var fresh uint64
	if o.FreshKeys || o.Attack == Young {
		fresh = uint64(o.Population.Size()) + o.opened
		o.addHeavy(o.dealers[0], []frame.Op{o.openAccount()}, exchange.KeyWork)
	}
	if o.Attack == Young {
		o.spendOnYoungKeys()
	} else {
		o.spendWork()
	}
	o.fill()
	o.fresh = fresh

	frames := make([]Frame, len(o.drafts))
	parallel.For(len(frames), func(i int) {
		if d := &o.drafts[i]; d.forged {
			frames[i] = Frame{o.Population.ForgeFrame(d.signers, d.bodies, d.work), true}
		} else {
			frames[i].Bytes = o.Population.SignFrame(o.Chain, d.signers, d.bodies, d.work)
		}
	})
	return frames
}

// spendWork stops while the largest transaction would still fit, since each is made only once.
func (o *Operator) spendWork() {
	for o.left.Work >= frame.TxWork+exchange.OrderWork && o.left.Signatures > 1 && o.left.Frames > 1 && o.left.bytes >= 2*frame.MaxFrameSize {
		signer, ops, work := o.heavyTx()
		if len(ops) == 0 {
			return
		}
		o.addHeavy(signer, ops, work)
	}
}

// heavyTx returns the attack's next transaction, or no operations if there is none.
func (o *Operator) heavyTx() (signer uint64, ops []frame.Op, work uint32) {
	accounts, assets := o.Population.Size(), workload.Setup().Assets
	switch o.Attack {
	case Transfers:
		for range frame.MaxOps {
			ops = append(ops, frame.Op{Kind: frame.Transfer, Asset: uint16(o.rng.IntN(assets)), Account: o.anyone(), Amount: 1})
		}
	case Dust:
		for range min(frame.MaxOps, o.allDust()-o.dusted) {
			asset, account := 1+o.dusted/accounts, o.dusted%accounts*scatter%accounts
			ops = append(ops, frame.Op{Kind: frame.Transfer, Asset: uint16(asset), Account: uint64(account), Amount: 1})
			o.dusted++
		}
	case Keys:
		for range frame.TxWork / exchange.KeyWork {
			ops = append(ops, o.openAccount())
		}
	case Withdrawals:
		for range frame.TxWork / exchange.WithdrawWork {
			ops = append(ops, frame.Op{Kind: frame.Withdraw, Asset: uint16(o.rng.IntN(assets)), PublicKey: o.Population.PublicKey(o.anyone()), Amount: 1})
		}
	case References, Aliases:
		var aliases frame.Aliases
		if o.Attack == Aliases {
			aliases.Count = frame.MaxAliases
		}
		for range frame.TxWork / (exchange.ReferenceWork + exchange.AliasWork*int(aliases.Count)) {
			o.referenced++
			reference := frame.NewReference(strconv.FormatUint(o.referenced, 36))
			aliases.Names = [frame.MaxAliases]uint64{o.rng.Uint64(), o.rng.Uint64(), o.rng.Uint64()}
			ops = append(ops, frame.Op{Kind: frame.Transfer, Asset: uint16(o.rng.IntN(assets)), Account: o.anyone(), Amount: 1, Reference: reference, Aliases: aliases})
		}
		return o.dealers[0], ops, workOf(ops)
	case Sweeps, Cancels, Singles, Queues, Takers:
		return o.bookTx()
	}
	return o.dealer(), ops, workOf(ops)
}

func workOf(ops []frame.Op) (work uint32) {
	for i := range ops {
		work += exchange.WorkOf(&ops[i])
	}
	return work
}

func (o *Operator) anyone() uint64 { return o.rng.Uint64N(uint64(o.Population.Size())) }

func (o *Operator) dealer() uint64 { return o.dealers[o.rng.IntN(len(o.dealers))] }

func (o *Operator) openAccount() frame.Op {
	o.opened++
	return frame.Op{Kind: frame.OpenAccount, PublicKey: o.Population.PublicKey(o.anyone())}
}

func (o *Operator) addHeavy(signer uint64, ops []frame.Op, work uint32) {
	body := o.body(signer, 0, ops, true)
	if len(o.drafts) == 0 || !o.drafts[len(o.drafts)-1].holds(body, work) {
		o.begin(false)
	}
	o.add(signer, body, work)
}

func (d *draft) holds(body []byte, work uint32) bool {
	return d.work+work <= frame.MaxFrameWork && len(d.bodies) < frame.MaxSignatures && d.size+len(body)+frame.PointSize <= frame.MaxFrameSize
}

func (o *Operator) begin(forged bool) {
	o.drafts = append(o.drafts, draft{size: frame.Overhead, forged: forged})
	o.left.Frames, o.left.bytes = o.left.Frames-1, o.left.bytes-frame.Overhead
}

func (o *Operator) add(signer uint64, body []byte, work uint32) {
	d, size := &o.drafts[len(o.drafts)-1], len(body)+frame.PointSize
	d.signers, d.bodies, d.size, d.work = append(d.signers, signer), append(d.bodies, body), d.size+size, d.work+work
	o.left.Signatures, o.left.Work, o.left.bytes = o.left.Signatures-1, o.left.Work-uint64(work), o.left.bytes-size
}

func (o *Operator) body(signer, lastBlock uint64, ops []frame.Op, counts bool) []byte {
	body := frame.AppendExpiringBody(nil, signer, uint64(o.sequences[signer]), lastBlock, ops)
	if counts {
		o.sequences[signer]++
	}
	return body
}

// cheapest is the shortest operation, and fillerSize the most that a transaction of just that takes in a frame.
var cheapest = frame.Op{Kind: frame.CancelAll}

const fillerSize = 4 + 1 + 2 + frame.PointSize

// fill spreads the signatures that are left over all the frames that are left, and the bytes over those.
func (o *Operator) fill() {
	ops := []frame.Op{cheapest}
	if o.Padding {
		ops = slices.Repeat(ops, frame.MaxOps)
	}
	size := fillerSize + 2*(len(ops)-1) + 1 + 2*int(o.fillersLastBlock())
	for o.left.Frames > 0 {
		signatures := min(o.left.Signatures, (o.left.bytes-o.left.Frames*frame.Overhead)/size)
		if signatures <= 0 {
			return
		}
		count := min(frame.MaxSignatures, (frame.MaxFrameSize-frame.Overhead)/size, (signatures+o.left.Frames-1)/o.left.Frames)
		// Padding costs nothing in a frame that is skipped.
		o.addFiller(!o.Padding && (o.left.Frames-1)%o.ForgedEvery == 0, o.FreshKeys, count, ops, 0)
	}
}

func (o *Operator) spendOnYoungKeys() {
	// Small frames are the dearest to check.
	count := min(frame.MaxSignatures, o.left.Signatures/o.left.Frames+1)
	for o.left.Work >= uint64(count)*exchange.YoungKeyWork && o.left.Signatures >= count && o.left.Frames > 0 && o.left.bytes >= frame.MaxFrameSize {
		o.addFiller(true, true, count, []frame.Op{cheapest}, exchange.YoungKeyWork)
	}
}

func (o *Operator) addFiller(forged, young bool, count int, ops []frame.Op, workEach uint32) {
	o.begin(forged)
	if forged && young && o.fresh != 0 {
		o.add(o.fresh, frame.AppendBody(nil, o.fresh, 0, ops), workEach)
		count--
	}
	for range count {
		o.idle = (o.idle + scatter) % uint64(o.Population.Size())
		o.add(o.idle, o.body(o.idle, o.fillersLastBlock(), ops, !forged && (o.Edition < 2 || o.Padding)), workEach)
	}
}

// fillersLastBlock is 0 for none.
func (o *Operator) fillersLastBlock() uint64 {
	if o.Padding && o.Edition >= 2 {
		return 1
	}
	return 0
}
