package client

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient/storytest"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// retiredChain returns a ledger whose validators have all been replaced, with a proof from before then and one that their keys have forged.
func retiredChain(t *testing.T) (s *storytest.Node, old, forged *BalanceProof) {
	g := validatortest.Genesis(storytest.Keys[:4])
	prove := func(accounts int) (*BalanceProof, *ledger.State) {
		cells := state.New()
		_, err := exchange.Open(cells, workload.Setup(), workload.NewPopulation(1, accounts).Opening())
		require.NoError(t, err)
		g.Opening.Root = cells.Root()
		base, err := ledger.New(g)
		require.NoError(t, err)
		p := &BalanceProof{Version: plainProof, Account: uint64(accounts - 1), FinalRoot: base.ProveFinal()}
		for _, cell := range exchange.NewView(cells).ProveAccount(p.Account) {
			p.Cells = append(p.Cells, ProvedCell{Index: uint64(cell.Index), Cell: hex.EncodeToString(cell.Cell[:]), Siblings: cell.Siblings})
		}
		return p, base
	}
	forged, invented := prove(4)
	old, base := prove(3)
	old.ChainID, forged.ChainID = g.ID().String(), g.ID().String()

	s = storytest.New(t, g)
	s.AppHash = base.Hash()
	s.Grow(2)
	root, err := s.GetFinalRoot(t.Context(), nil)
	require.NoError(t, err)
	old.SignedHeader = hex.EncodeToString(root.SignedHeader)
	s.ReplaceAll()

	backdated := eratest.Header(era.First(g), 2, invented.Hash())
	backdated.Time = g.Created
	forged.SignedHeader = hex.EncodeToString(eratest.Sign(backdated, 0, storytest.Keys[:4]...))
	return s, old, forged
}

func TestTheLedgerTellsAnOldProofFromOneThatRetiredKeysForged(t *testing.T) {
	s, old, forged := retiredChain(t)
	c, err := New(&Network{Genesis: s.Genesis, Ledger: []string{s.Address, s.Listen(t)}})
	require.NoError(t, err)
	defer c.Close()
	proved, err := c.CheckProof(t.Context(), old)
	require.NoError(t, err)
	require.True(t, proved.Retired && proved.Confirmed)
	_, err = c.CheckProof(t.Context(), forged)
	require.ErrorIs(t, err, ErrBadProof)
	require.ErrorContains(t, err, "another block 2")

	lone, err := New(&Network{Genesis: s.Genesis, Ledger: []string{s.Address}})
	require.NoError(t, err)
	defer lone.Close()
	_, err = lone.CheckProof(t.Context(), old)
	require.ErrorIs(t, err, ErrProofUnconfirmed)
}

func TestAProofThatRetiredKeysForgedIsRefusedWithNoNetwork(t *testing.T) {
	s, _, forged := retiredChain(t)
	_, err := forged.Check(s.Genesis, s.Handovers...)
	require.ErrorIs(t, err, ErrBadProof, "the forgery passes")
}
