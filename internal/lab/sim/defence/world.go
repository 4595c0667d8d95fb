package defence

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

const (
	// ticksPerBlock lets a node's steps fall between blocks.
	ticksPerBlock = 4
	// maxBlocks is far beyond what these attacks can buy.
	maxBlocks = 50 * window
)

// The ways in which a run can fail.
var (
	ErrFalseRoot  = errors.New("a false root is final")
	ErrHonestLoss = errors.New("an honest key lost")
	ErrOverstaked = errors.New("an honest key locked too much")
	ErrStuck      = errors.New("batches are still undecided")
	ErrScheduler  = errors.New("the scheduler broke its contract")
)

var machines = ledger.Machines{
	toyImage: func(_ frame.ChainID, b ledger.Batch, position uint64, pre merkle.Hash, proof []byte) (merkle.Hash, error) {
		return toy.Step(b.Number, position, pre, proof)
	},
}

var truth = cast.Truth{Trace: toy, Roots: func(batch uint64) (merkle.Hash, bool) { return toy.Root(batch), true }}

// Report counts what a run reached, so that a test can tell that it was not idle.
type Report struct {
	Blocks           uint64
	Hash             merkle.Hash // of the ledger's last state
	HonestMoves      int
	Forfeits, Rounds int
	CrashesInDuels   int
	Locks            []int // the stakes that each honest key locked
	Backed           []int // the true roots that each backed
}

type world struct {
	Scenario
	rand    *rand.Rand
	genesis *genesis.Genesis
	state   *ledger.State
	pool    *ledger.Pool
	blocks  [][][]byte
	tick    uint64

	nodes  []*node
	honest map[game.Key]int
	gang   *cast.Gang
	// dataThrough is the last batch that the operator is to fill.
	dataThrough uint64
	report      Report
}

// Run plays a scenario until every batch is decided, and returns the first promise that it broke.
func Run(s Scenario) (Report, error) {
	w := &world{Scenario: s, rand: rand.New(rand.NewPCG(s.Seed, 1)), genesis: s.genesis(), honest: map[game.Key]int{}}
	var err error
	if w.state, err = machines.New(w.genesis); err != nil {
		return w.report, err
	}
	w.pool = ledger.NewPool(w.state)
	w.report.Locks, w.report.Backed = make([]int, len(s.Keys)), make([]int, len(s.Keys))
	for i, twins := range s.Keys {
		key := keyOf("honest", i)
		w.honest[game.Key(addressOf(key))] = i
		for _, machine := range twins {
			w.nodes = append(w.nodes, &node{world: w, Machine: machine, key: key})
		}
	}
	w.begin()
	for err == nil && w.state.Final().Batch < w.dataThrough {
		err = w.step()
	}
	w.report.Blocks, w.report.Hash = w.state.Height(), w.state.Hash()
	if err != nil {
		err = fmt.Errorf("seed %d, block %d: %w", s.Seed, w.state.Height(), err)
	}
	return w.report, err
}

// begin starts a run of batches, and a gang to attack them.
func (w *world) begin() {
	attack := w.Attack
	attack.Batch, w.dataThrough = w.state.Sealed()+1, w.state.Sealed()+uint64(w.Batches)
	salt := w.rand.Uint64()
	w.gang = cast.NewGang(w.state.Game(), game.Key(addressOf(gangKey)), attack, truth, func(i int) cast.Story {
		steps := w.genesis.Game.Steps()
		return cast.Divergence{Story: truth, Steps: steps, At: rand.New(rand.NewPCG(salt, uint64(i))).Uint64N(steps), Salt: salt}
	})
}

// step runs the ticks of one block, and then makes it.
func (w *world) step() error {
	if w.state.Height() >= maxBlocks {
		return fmt.Errorf("%w: %d of %d are final", ErrStuck, w.state.Final().Batch, w.dataThrough)
	}
	// The pool stands for every validator's. One that has just restarted is one of the faulty.
	next := w.state.Height() + 1
	faulty := next%validators < censors
	if faulty && w.rand.IntN(20) == 0 {
		w.pool = ledger.NewPool(w.state)
	}
	w.lie()
	for range ticksPerBlock {
		w.tick++
		for _, n := range w.nodes {
			if err := n.step(); err != nil {
				return err
			}
		}
	}
	w.pool.Skip = func(tx *ledger.Tx) bool {
		_, honest := w.honest[game.Key(tx.Signer)]
		return faulty && honest
	}
	block := w.pool.Build(w.operate()...)
	effects, err := w.state.Apply(block)
	if err != nil {
		return err
	}
	w.pool.Update()
	w.blocks = append(w.blocks, block)
	return w.check(effects)
}

func (w *world) offer(raw []byte) {
	if tx, err := w.state.Decode(raw); err == nil {
		_ = w.pool.Add(tx) // a refusal is usual, and what matters shows in the blocks
	}
}

// operate posts one frame for each batch.
func (w *world) operate() []*ledger.Tx {
	if w.state.Sealed() >= w.dataThrough || w.state.OpenFrames() > 0 {
		return nil
	}
	last, hash := w.state.LastChunk()
	chunk := &ledger.Chunk{Number: last + 1, Prev: hash, Frames: [][]byte{frame.Header{}.Append(nil)}}
	tx, err := w.state.Decode(ledger.Sign(operatorKey, w.state.ID(), chunk))
	if err != nil {
		panic(err)
	}
	return []*ledger.Tx{tx}
}

// lie plays for the gang, which sees each block at once and is never censored.
func (w *world) lie() {
	g := w.state.Game()
	play := func(tx game.Tx) { w.offer(ledger.Sign(gangKey, w.state.ID(), &ledger.Play{Tx: tx})) }
	for _, backing := range w.gang.Backings(g) {
		play(backing)
	}
	for _, turn := range w.gang.Turns(g) {
		if !turn.Now {
			continue
		}
		if move, err := w.gang.Answer(g.Params(), turn); err == nil {
			play(move)
		}
	}
}

// check holds a block to the promises.
func (w *world) check(effects *ledger.Effects) error {
	for _, event := range effects.Game {
		switch e := event.(type) {
		case game.Finalized:
			if e.Root != toy.Root(e.Batch) {
				return fmt.Errorf("%w: batch %d", ErrFalseRoot, e.Batch)
			}
		case game.Out:
			if i, honest := w.honest[e.Stake.Owner]; honest && !w.Keys[i][0].Damaged {
				return fmt.Errorf("%w: stake %d is out by %v", ErrHonestLoss, e.Stake.ID, e.Stake.Out)
			}
		case game.Locked:
			if i, honest := w.honest[e.Stake.Owner]; honest {
				w.report.Locks[i]++
			}
		case game.Backed:
			if i, honest := w.honest[e.Owner]; honest && e.Root == toy.Root(e.Batch) {
				w.report.Backed[i]++
			}
		case game.Split:
			if _, honest := w.honest[e.Duel.Splitter().Owner]; honest {
				w.report.HonestMoves++
			}
		case game.Forfeited:
			w.report.Forfeits++
		case game.Dealt:
			w.report.Rounds++
		}
	}
	for key, i := range w.honest {
		if err := w.checkMoney(key); err != nil && !w.Keys[i][0].Damaged {
			return err
		}
	}
	return nil
}

func (w *world) checkMoney(key game.Key) error {
	wealth, inPlay := w.state.Balance(genesis.Address(key), genesis.BondAsset), 0
	for _, stake := range w.state.Game().StakesOf(key) {
		wealth += stake.Amount
		if stake.Out == game.NotOut {
			inPlay++
		}
	}
	if inPlay > 1 {
		return fmt.Errorf("%w: %d stakes", ErrOverstaked, inPlay)
	}
	if wealth < honestFunds {
		return fmt.Errorf("%w: it has %d of %d left", ErrHonestLoss, wealth, honestFunds)
	}
	return nil
}
