package audit

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/audit/model"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/home"
)

// Block is a signed block, with what it did on the ledger.
type Block struct {
	*ledger.Effects
	State    merkle.Hash // of the ledger after it
	Rules    game.Params // of the game, after it
	Ended    uint64      // the last batch whose period has ended, after it
	Staked   uint64      // the money in stakes, after it
	Restarts uint64      // the most that a window has, after it
	Evidence int         // proofs in it that a validator signed twice

	// Slots and Bytes measure the block as it was signed, where a bundle of moves is one transaction.
	Slots, Bytes int
	Limits       genesis.Limits // in force for it
	HasClock     bool           // its chunks may have stamps
}

// Blocks streams the blocks of the record in dir, having checked their signatures.
func Blocks(dir string, g *genesis.Genesis) iter.Seq2[Block, error] {
	return func(yield func(Block, error) bool) {
		base, err := ledger.New(g)
		handovers, unread := home.LoadHandovers(dir, g)
		eras, unproved := era.NewList(g).Learn(handovers...)
		if err := errors.Join(err, unread, unproved); err != nil {
			yield(Block{}, err)
			return
		}
		validators := signed.NewValidators(g)
		apply := func(piece []byte) (Block, error) {
			if next := eras.At(base.Height() + 1); next.ID != validators.Era.ID {
				validators = signed.ValidatorsOf(g, next)
			}
			b, err := ledgerclient.ReadBlock(validators, bytes.NewReader(piece), int64(len(piece)), base.Height()+1)
			if err != nil {
				return Block{}, fmt.Errorf("block %d of the record: %w", base.Height()+1, err)
			}
			limits, hasClock := base.Terms().Limits, base.HasClock()
			effects, err := b.Apply(base)
			return Block{
				Effects: effects, State: base.Hash(), Rules: base.Game().Params(), Staked: base.Game().Held(), Ended: base.Game().Sealed(),
				Restarts: base.Game().MaxRestarts(),
				Evidence: len(b.Record.Block.Evidence.Evidence), Slots: len(b.Txs), Bytes: sizeOf(b), Limits: limits, HasClock: hasClock,
			}, err
		}
		for piece, err := range readPieces(filepath.Join(dir, blocksFile)) {
			var block Block
			if err == nil {
				block, err = apply(piece)
			}
			if !yield(block, err) || err != nil {
				return
			}
		}
	}
}

// sizeOf counts a block's transactions, and the chunks that they name.
func sizeOf(b ledgerclient.Block) (size int) {
	for _, raw := range b.Txs {
		size += len(raw)
	}
	for _, named := range b.Data {
		size += named.Bytes
	}
	return size
}

// openModel returns the model at genesis.
func openModel(g *genesis.Genesis, opening []byte) (*model.Exchange, error) {
	terms := model.Terms{
		Assets: len(g.Assets), UsableKey: sig.UsableKey,
		OpenAccountFee: g.Fees.OpenAccount, AddKeyFee: g.Fees.AddKey, WithdrawalFee: g.Fees.Withdrawal,
		Room: model.Room{NewKeys: uint64(g.Room.NewKeys), Orders: uint64(g.Room.Orders), Outbox: uint64(g.Room.Outbox), CrowdFee: uint64(g.Room.CrowdFee)},
	}
	setup := g.Setup()
	terms.Width = uint64(setup.Width)
	terms.Edition, terms.DayBlocks, terms.Room.References = int(setup.Edition), uint64(setup.DayBlocks), uint64(setup.ReferenceRoom)
	for _, m := range g.Markets {
		terms.Markets = append(terms.Markets, model.Market{Base: m.Base, Quote: m.Quote, Lot: m.Lot, Tick: m.Tick})
	}
	venue := model.New(terms)
	return venue, exchange.ReadOpening(bytes.NewReader(opening), func(a exchange.OpeningAccount) bool {
		account := venue.Open(a.PublicKey)
		for _, holding := range a.Holdings {
			venue.Fund(account, holding.Asset, holding.Amount)
		}
		return true
	})
}

func readOpening(dir string, g *genesis.Genesis) ([]byte, error) {
	opening, err := os.ReadFile(filepath.Join(dir, openingFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("the record has no blocks yet; fetch them while its ledger is up: %w", err)
	} else if err == nil && sha256.Sum256(opening) != g.Opening.Hash {
		return nil, fmt.Errorf("%s in %s is not the one that the genesis names", openingFile, dir)
	}
	return opening, err
}

// hasher computes true roots, on one thread and with no disk, restarts or disputes.
type hasher struct {
	store *state.Store
	rules *execute.Executor
}

func openHasher(g *genesis.Genesis, opening []byte) (hasher, error) {
	store := state.New()
	_, err := exchange.OpenFrom(store, g.Setup(), bytes.NewReader(opening))
	return hasher{store, execute.New(store)}, err
}

func (h hasher) apply(frames []frame.Placed, authentic []bool) {
	h.rules.Run(frames, authentic, nil)
}
