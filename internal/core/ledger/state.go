package ledger

import (
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// State is the ledger after some number of blocks.
type State struct {
	genesis  *genesis.Genesis
	id       frame.ChainID
	machines Machines

	height uint64

	listed listed
	bank   bank
	escrow []Escrow // by asset
	burned uint64   // fees, fines and forfeited stakes
	paid   uint64   // withdrawals settled
	sold   deeds

	chunks    uint64 // taken so far
	lastChunk merkle.Hash
	inbox     inbox
	posted    uint64
	clock     Clock
	payouts   []payoutStep // of the last few blocks

	open       merkle.Frontier // the frames since the last seal
	sealed     []Batch         // the last batch so far of each undecided period, in order
	earlier    merkle.Frontier // the records of the open period's other batches
	finalBatch Batch
	game       *game.State

	operator           Address
	rotations, decrees uint64
	image              merkle.Hash
	upgrade            *Upgrade

	era  atomic.Pointer[era.Era]
	acts []era.Act // that opened the era
	skip skip

	inForce   atomic.Pointer[genesis.Terms]
	amendment *Amendment
	hold      Hold
	heldBack  uint64 // the last batch that a hold has delayed, until it is final
	reserved  uint64
	weights   weights
	excess    uint64
	moved     moved
	sized     bool // the hash covers a bound on the length of [State.Marshal]

	followsHolds bool // is this copy's own, and is not saved

	// The rest follows from the above, or only saves work.
	tree     *merkle.Tree
	sizing   sizing
	actsHash merkle.Hash
	actsSize int
	proposal decoded // the last block decoded
	pooled   decoded // what the pool holds, apart from the game's
	plays    *lru.Cache[signature, *Tx]
	steps    *lru.Cache[merkle.Hash, merkle.Hash]
}

// Batch is a sealed run of frames.
type Batch struct {
	Number uint64      // from 1; batch 0 is the opening state
	Frames merkle.Hash // the root of the list of its frames' leaves
	Count  uint32      // of frames
	Height uint64      // the block that sealed it, whose frames are its last
	Posted uint64      // [State.Posted] at that block

	Chain frame.ChainID // the signing id that its frames run under
	Image merkle.Hash   // that judges it; zero once it is final
	// EarlierRoot is the root of the records of its period's earlier batches. It is zero if there are none, and once it is final.
	EarlierRoot merkle.Hash
}

// New returns the ledger before block 1, with the [BuiltIn] machines.
func New(g *genesis.Genesis) (*State, error) { return BuiltIn().New(g) }

// New returns the ledger before block 1, judging disputes by these machines.
func (m Machines) New(g *genesis.Genesis) (*State, error) {
	if err := g.Validate(); err != nil {
		return nil, err
	}
	s := m.blank(g)
	s.operator, s.image, s.game = g.Operator, g.Image, game.New(s.gameConfig())
	if err := s.CheckImage(); err != nil {
		return nil, err
	}
	for asset, total := range g.Opening.Totals {
		s.escrow[asset] = Escrow{Held: total, Deposited: total}
	}
	for _, balance := range g.Balances {
		s.bank.credit(holding{balance.Address, balance.Asset}, balance.Amount)
	}
	for _, reserve := range g.Reserves {
		s.setAside(reserve.Address, reserve.Amount)
	}
	s.rehash()
	return s, nil
}

func (m Machines) blank(g *genesis.Genesis) *State {
	s := &State{genesis: g, id: g.ID(), machines: m.On(g), bank: newBank(), sold: newDeeds()}
	s.inForce.Store(new(g.Terms()))
	s.era.Store(new(era.First(g)))
	s.foundCatalog()
	// A cache fails only for a size below 1.
	s.plays, _ = lru.New[signature, *Tx](rememberedPlays)
	s.steps, _ = lru.New[merkle.Hash, merkle.Hash](rememberedPlays)
	return s
}
