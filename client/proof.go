package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
)

// A proof has the second version only if it needs handovers, so that earlier releases can check the others.
const plainProof, proofVersion = 1, 2

// ErrBadProof means that a proof does not show what it claims.
var ErrBadProof = errors.New("the proof is wrong")

// ErrProofUnconfirmed means that the ledger could not say whether it has a proof's block.
var ErrProofUnconfirmed = errors.New("the ledger did not confirm the proof")

// BalanceProof shows an account's balances at a final root. It can be
// saved as JSON and checked anywhere, with nothing but the genesis:
//
//	genesis → handovers → validators' signatures → block header → final root → the account's cells
//
// It states no balance of its own, so there is none to be misread as proved.
type BalanceProof struct {
	Version      int               `json:"version"`
	ChainID      string            `json:"chain_id"`
	Account      uint64            `json:"account"`
	Handovers    []string          `json:"handovers,omitempty"` // to the header's era, each in hex
	SignedHeader string            `json:"signed_header"`       // a tendermint.types.SignedHeader, in hex
	FinalRoot    wallet.FinalProof `json:"final_root"`
	Cells        []ProvedCell      `json:"cells"`
	// ListedCells show the balances of assets that were listed after genesis, and their symbols.
	ListedCells []ProvedCell `json:"listed_cells,omitempty"`
}

// ProvedCell is a cell of the state, with the siblings that tie it to the root.
type ProvedCell struct {
	Index    uint64        `json:"index"`
	Cell     string        `json:"cell"` // in hex
	Siblings []merkle.Hash `json:"siblings"`
}

// Proved is what a [BalanceProof] shows.
type Proved struct {
	Account  uint64
	Balances []*api.Balance // those that are not zero
	// Assets has the symbol and the decimals of each balance's asset.
	Assets map[uint16]AssetInfo
	// Whole means that the account had no others. OnlyFounding means that the proof covers just the genesis's assets, as it does until others are listed.
	Whole, OnlyFounding bool

	Batch  uint64
	Root   string
	AsOf   uint64    // the last ledger block that the root covers
	Signed time.Time // when the validators signed that it was the newest final root
	// Retired means that so many of the signers have since been replaced that their old keys could have forged the proof.
	Retired bool
	// Confirmed means that the ledger has the signed block now, so the proof is neither forged nor of a lost history. Only [Client.CheckProof] sets it.
	Confirmed bool
}

// ProveBalance returns a checked proof of an account's balances at the last final root.
func (c *Client) ProveBalance(ctx context.Context, account uint64) (*BalanceProof, error) {
	root, err := insist(ctx, c.ledger.FinalRoot)
	if err != nil {
		return nil, err
	}
	request := &api.ProveBalanceRequest{Account: account, AtLeast: &api.Position{Height: root.Height}}
	// A verifier whose proof fails is passed over like one that is down.
	return ask(ctx, &c.verifiers, func(ctx context.Context, v verifier) (*BalanceProof, bool, error) {
		told, err := v.ProveBalance(ctx, request)
		if err != nil {
			return nil, false, err
		}
		root := root
		if told.Batch != root.Batch { // another became final meanwhile
			if root, err = c.ledger.FinalRoot(ctx); err != nil {
				return nil, false, err
			}
		}
		proof := &BalanceProof{
			Version: plainProof, ChainID: c.chain.String(), Account: account,
			SignedHeader: hex.EncodeToString(root.Header), FinalRoot: root.FinalProof,
		}
		eras := c.ledger.Eras.List()
		handovers := eras.Handovers()
		for _, h := range handovers[:len(handovers)-len(eras.After(eras.At(root.Height+1).Number))] {
			proof.Version, proof.Handovers = proofVersion, append(proof.Handovers, hex.EncodeToString(h.Encode()))
		}
		proof.Cells, proof.ListedCells = provedCells(told.Cells), provedCells(told.ListedCells)
		if len(proof.ListedCells) > 0 {
			proof.Version = proofVersion
		}
		if _, err := proof.Check(c.genesis); err != nil {
			return nil, false, err
		}
		return proof, false, nil
	})
}

func provedCells(told []*api.CellProof) (cells []ProvedCell) {
	for _, cell := range told {
		proved := ProvedCell{Index: cell.Index, Cell: cell.Cell, Siblings: make([]merkle.Hash, len(cell.Siblings))}
		for i, sibling := range cell.Siblings {
			_ = proved.Siblings[i].UnmarshalText([]byte(sibling)) // a bad one fails the check
		}
		cells = append(cells, proved)
	}
	return cells
}

func decodeCells(proved []ProvedCell) (cells []exchange.ProvedCell, _ error) {
	for _, cell := range proved {
		content, err := hex.DecodeString(cell.Cell)
		if err != nil || len(content) != state.CellBytes {
			return nil, fmt.Errorf("%w: a cell is %d bytes in hex", ErrBadProof, state.CellBytes)
		}
		cells = append(cells, exchange.ProvedCell{Index: state.Index(cell.Index), Cell: state.Cell(content), Siblings: cell.Siblings})
	}
	return cells, nil
}

// addListed completes what a proof shows of the genesis's assets.
func (p *Proved) addListed(g *Genesis, root merkle.Hash, proved []ProvedCell) error {
	cells, err := decodeCells(proved)
	if err != nil {
		return err
	}
	balances, whole, err := exchange.VerifyListed(root, p.Account, cells)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	p.Assets, p.Whole, p.OnlyFounding = map[uint16]AssetInfo{}, whole, len(cells) == 0
	for number, asset := range g.Assets {
		p.Assets[uint16(number)] = asset
	}
	for _, b := range balances {
		p.Assets[b.Asset] = AssetInfo{Symbol: b.Symbol, Decimals: b.Decimals}
		p.Balances = append(p.Balances, &api.Balance{Asset: uint32(b.Asset), Available: b.Available, Held: b.Held})
	}
	return nil
}

// eras returns what the known handovers prove, and then the proof's own.
func (p *BalanceProof) eras(g *Genesis, known []Handover) (era.List, error) {
	eras := light.NewEras(g)
	err := eras.Learn(known...)
	for _, text := range p.Handovers {
		var h Handover
		encoded, notHex := hex.DecodeString(text)
		if err = cmp.Or(err, notHex); err == nil {
			h, err = era.DecodeHandover(encoded)
		}
		if err == nil {
			err = eras.Learn(h)
		}
	}
	return eras.List(), err
}

// Check returns what the proof shows, trusting only the validators that g names and those to whom they have handed over.
// Given the handovers of a [Network], it also refuses blocks that a restore lost, those that are placed or dated after their signers' era,
// and those whose signers have retired, for which only [Client.CheckProof] can vouch. It does no I/O.
func (p *BalanceProof) Check(g *Genesis, known ...Handover) (*Proved, error) {
	proved, err := p.signed(g, known)
	if err == nil && proved.Retired {
		return nil, fmt.Errorf("%w, or too old to check with no network: its signers have retired, so their keys could have forged it. Check it against the ledger, or ask for a new one", ErrBadProof)
	}
	return proved, err
}

// signed returns what the proof's signers state, even if they have retired.
func (p *BalanceProof) signed(g *Genesis, known []Handover) (*Proved, error) {
	if p.Version > proofVersion {
		return nil, fmt.Errorf("the proof has version %d, and this release reads version %d", p.Version, proofVersion)
	} else if id := g.ID().String(); p.Version < plainProof || p.ChainID != id {
		return nil, fmt.Errorf("%w: it is for chain %.40q, and the genesis is that of %s", ErrBadProof, p.ChainID, id)
	}
	if p.Account >= exchange.MaxAccountNumber { // its cell's index would be that of something else
		return nil, fmt.Errorf("%w: no account has the number %d", ErrBadProof, p.Account)
	}
	header, err := hex.DecodeString(p.SignedHeader)
	if err != nil {
		return nil, fmt.Errorf("%w: its header: %w", ErrBadProof, err)
	}
	eras, err := p.eras(g, known)
	if err != nil {
		return nil, fmt.Errorf("%w: its handovers: %w", ErrBadProof, err)
	}
	root, err := light.CheckFinalRoot(eras, p.FinalRoot, header)
	if len(known) > 0 && (errors.Is(err, era.ErrLost) || errors.Is(err, era.ErrUnknownEra)) {
		return nil, fmt.Errorf("%w: a restore has lost its block, or its signers were not the validators then: %w", ErrBadProof, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	signers := eras.At(root.Height + 1)
	if err := checkDate(eras, signers, root.Time); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	cells, err := decodeCells(p.Cells)
	if err != nil {
		return nil, err
	}
	account, exists, err := exchange.VerifyAccount(root.Root, p.Account, cells)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadProof, err)
	} else if !exists {
		return nil, fmt.Errorf("%w: account %s does not exist at that root", ErrBadProof, FormatAccount(p.Account))
	}
	proved := &Proved{Account: p.Account, Batch: root.Batch, Root: root.Root.String(), AsOf: root.SealedAt, Signed: root.Time.UTC()}
	set := signers.Validators
	proved.Retired = len(set.Without(eras.Newest().Validators))+set.Faulty() >= set.Quorum()
	for _, b := range account.Balances {
		proved.Balances = append(proved.Balances, &api.Balance{Asset: uint32(b.Asset), Available: b.Available, Held: b.Held})
	}
	if err := proved.addListed(g, root.Root, p.ListedCells); err != nil {
		return nil, err
	}
	return proved, nil
}

// CheckProof is [BalanceProof.Check] with all that the ledger knows now. It also refuses a proof whose block is not the ledger's, such as one that
// retired keys have forged. If too few nodes answer, or they have pruned that block, it returns what was signed, and the error wraps [ErrProofUnconfirmed].
func (c *Client) CheckProof(ctx context.Context, p *BalanceProof) (*Proved, error) {
	tip := c.ledger.Tip(ctx) // and any newer eras
	proved, err := p.signed(c.genesis, c.ledger.Eras.List().Handovers())
	if err != nil {
		return nil, err
	}
	eras, _ := p.eras(c.genesis, c.ledger.Eras.List().Handovers()) // all three have just passed
	encoded, _ := hex.DecodeString(p.SignedHeader)
	header, _ := eras.Header(encoded)
	kept, unknown := c.ledger.BlockHash(ctx, header.Height)
	switch {
	case unknown != nil && tip != 0 && tip < header.Height:
		return proved, fmt.Errorf("%w: it names block %d, and the nodes show %d", ErrProofUnconfirmed, header.Height, tip)
	case unknown != nil:
		return proved, fmt.Errorf("%w: %w", ErrProofUnconfirmed, unknown)
	case kept != header.Hash:
		return nil, fmt.Errorf("%w: the ledger has another block %d, so this one was forged with validators' keys, or was lost", ErrBadProof, header.Height)
	case !c.ledger.OutnumbersLiars():
		return proved, fmt.Errorf("%w: the network lists too few ledger nodes", ErrProofUnconfirmed)
	}
	proved.Confirmed = true
	return proved, nil
}

// checkDate refuses a header that is dated after the era that followed its signers' had begun.
func checkDate(eras era.List, signers era.Era, signed time.Time) error {
	later := eras.After(signers.Number)
	if len(later) == 0 {
		return nil
	}
	next, err := eras.Header(later[0].Header)
	if err == nil && signed.After(next.Time) {
		return fmt.Errorf("it is dated %s, and its signers handed over at %s", signed.UTC().Format(time.RFC3339), next.Time.Format(time.RFC3339))
	}
	return err
}
