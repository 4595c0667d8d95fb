package audit

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/audit/model"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/ledger/signed"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sig"
	"github.com/tidewell/quayside/internal/state"
	"github.com/tidewell/quayside/internal/uplink"
)

// Block is a signed block, with what it did on the ledger.
type Block struct {
	*chain.Effects
	State    merkle.Hash // of the ledger after it
	Evidence int         // proofs in it that a validator signed twice
}

// Blocks streams the blocks of the record in dir, having checked their signatures.
func Blocks(dir string, g *genesis.Genesis) iter.Seq2[Block, error] {
	return func(yield func(Block, error) bool) {
		ledger, err := chain.New(g)
		if err != nil {
			yield(Block{}, err)
			return
		}
		validators := signed.NewValidators(g)
		apply := func(piece []byte) (Block, error) {
			record, err := validators.Record(piece, ledger.Height()+1)
			if err != nil {
				return Block{}, fmt.Errorf("block %d of the record: %w", ledger.Height()+1, err)
			}
			effects, err := uplink.NewBlock(record).Apply(ledger)
			return Block{effects, ledger.Hash(), len(record.Block.Evidence.Evidence)}, err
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

// openModel returns the model at genesis.
func openModel(g *genesis.Genesis, opening []byte) (*model.Exchange, error) {
	terms := model.Terms{
		Assets: len(g.Assets), UsableKey: sig.UsableKey,
		OpenAccountFee: g.Fees.OpenAccount, AddKeyFee: g.Fees.AddKey, WithdrawalFee: g.Fees.Withdrawal,
		Room: model.Room{NewKeys: uint64(g.Room.NewKeys), Orders: uint64(g.Room.Orders), Outbox: uint64(g.Room.Outbox), CrowdFee: uint64(g.Room.CrowdFee)},
	}
	for _, m := range g.Markets {
		terms.Markets = append(terms.Markets, model.Market{Base: m.Base, Quote: m.Quote, Lot: m.Lot, Tick: m.Tick})
	}
	exchange := model.New(terms)
	return exchange, rules.ReadOpening(bytes.NewReader(opening), func(a rules.OpeningAccount) bool {
		account := exchange.Open(a.PublicKey)
		for _, holding := range a.Holdings {
			exchange.Fund(account, holding.Asset, holding.Amount)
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
	host  *rules.Host
}

func openHasher(g *genesis.Genesis, opening []byte) (hasher, error) {
	store := state.New()
	_, err := rules.OpenFrom(store, g.Setup(), bytes.NewReader(opening))
	return hasher{store, rules.NewHost(store)}, err
}

func (h hasher) apply(frames []frame.Placed, authentic []bool) {
	for i, placed := range frames {
		h.host.Apply(placed, authentic[i])
	}
}
