package client

import (
	"crypto/ed25519"
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func TestAProofNeedsItsHandoversAndKnownOnesExposeARetiredSet(t *testing.T) {
	keys, cells := eratest.Keys(5), state.New()
	_, err := exchange.Open(cells, workload.Setup(), workload.NewPopulation(1, 3).Opening())
	require.NoError(t, err)
	g := validatortest.Genesis(keys[:4])
	g.Opening.Root = cells.Root()
	base, err := ledger.New(g)
	require.NoError(t, err)

	founding := era.First(g)
	change := eratest.Voted(era.Act{Kind: era.Change, Chain: g.ID(), Number: 1, Validators: eratest.SetOf(keys[1:]...)}, keys...)
	handover := eratest.Handover([]era.Act{change}, 10, keys[1:]...)
	prove := func(e era.Era, height uint64, signers []ed25519.PrivateKey, handovers ...Handover) *BalanceProof {
		p := &BalanceProof{Version: proofVersion, ChainID: g.ID().String(), Account: 1, FinalRoot: base.ProveFinal()}
		p.SignedHeader = hex.EncodeToString(eratest.Sign(eratest.Header(e, height, base.Hash()), 0, signers...))
		for _, h := range handovers {
			p.Handovers = append(p.Handovers, hex.EncodeToString(h.Encode()))
		}
		for _, cell := range exchange.NewView(cells).ProveAccount(1) {
			p.Cells = append(p.Cells, ProvedCell{Index: uint64(cell.Index), Cell: hex.EncodeToString(cell.Cell[:]), Siblings: cell.Siblings})
		}
		return p
	}
	postdated, header := prove(founding, 9, nil), eratest.Header(founding, 9, base.Hash())
	header.Time = header.Time.Add(time.Hour)
	postdated.SignedHeader = hex.EncodeToString(eratest.Sign(header, 0, keys[:4]...))
	unsigned := eratest.Handover([]era.Act{eratest.Voted(change, keys[3:]...)}, 10, keys[1:]...)
	for name, c := range map[string]struct {
		proof         *BalanceProof
		alone, pinned bool
	}{
		"from before the change":       {prove(founding, 9, keys[:4]), true, true},
		"from after it":                {prove(change.Opens(founding), 20, keys[1:], handover), true, true},
		"without its handover":         {prove(change.Opens(founding), 20, keys[1:]), false, true},
		"with one that lacks votes":    {prove(change.Opens(founding), 20, keys[1:], unsigned), false, true},
		"dated after its leaving":      {postdated, true, false},
		"by the set after its leaving": {prove(founding, 20, keys[:4]), true, false},
	} {
		for good, known := range map[*bool][]Handover{&c.alone: nil, &c.pinned: {handover}} {
			_, err := c.proof.Check(g, known...)
			if *good {
				require.NoError(t, err, name)
			} else {
				require.ErrorIs(t, err, ErrBadProof, name)
			}
		}
	}

	smaller := eratest.Voted(era.Act{Kind: era.Change, Chain: g.ID(), Number: 2, Parent: change.Hash(), Validators: eratest.SetOf(keys[2:]...)}, keys[1:]...)
	known := []Handover{handover, eratest.Handover([]era.Act{smaller}, 30, keys[2:]...)}
	for left, want := range map[int]error{1: nil, 2: ErrBadProof} {
		_, err := prove(founding, 9, keys[:4]).Check(g, known[:left]...)
		require.ErrorIs(t, err, want, "with %d of 4 signers gone", left)
	}
}
