package challenger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

var honestKey, richKey, honestRoot = validatortest.Key("honest"), validatortest.Key("rich"), merkle.Hash{7}

func chainWithAChallenger() *genesis.Genesis {
	g := validatortest.Genesis(validatortest.Keys(4))
	g.Balances = append(g.Balances, genesis.Balance{Address: keyfile.Public(honestKey), Amount: 1 << 50})
	return g
}

// history is one way that a chain may go on from a backup.
type history struct {
	*ledger.State
	t          *testing.T
	challenger *Scheduler
	work       []Work
}

// sealDeposit returns a history whose first batch holds a deposit of that amount.
func sealDeposit(t *testing.T, g *genesis.Genesis, amount uint64) *history {
	state, err := ledger.New(g)
	require.NoError(t, err)
	h := &history{State: state, t: t, challenger: NewScheduler(honestKey, 0)}
	h.block(ledger.Sign(richKey, g.ID(), &ledger.Inbox{Deposits: []ledger.Deposit{{Amount: amount}}}))
	for h.Sealed() == 0 {
		h.block()
	}
	return h
}

func (h *history) block(txs ...[]byte) {
	effects, err := h.Apply(txs)
	require.NoError(h.t, err)
	h.work = h.challenger.Observe(Block{State: h.State, Effects: effects, Tip: h.Height(), Roots: func(batch uint64) (merkle.Hash, bool) {
		return []merkle.Hash{h.Genesis().Opening.Root, honestRoot}[min(batch, 1)], batch <= 1
	}}).Start
}

// offer returns why the pool refuses a play, after checking that a block would too.
func (h *history) offer(play []byte) error {
	tx, err := h.Decode(play)
	require.NoError(h.t, err)
	block := play
	if ledger.IsMove(play) {
		block = slices.Concat([]byte{byte(ledger.KindBundle), byte(len(play)), byte(len(play) >> 8), 0, 0}, play)
	}
	err = ledger.NewPool(h.State).Add(tx)
	require.Equal(h.t, ledger.Code(err), ledger.Code(h.Validate([][]byte{block})))
	return err
}

// firstMove has a liar back a root after the challenger, and returns the challenger's move.
func (h *history) firstMove(lie byte) []byte {
	h.block(h.challenger.Flush()...)
	params := h.Game().Params()
	entries := []game.Entry{{Batch: 1, Parent: h.Final().Root, Root: merkle.Hash{lie}}}
	h.block(ledger.Sign(richKey, h.ID(), &ledger.Play{Tx: &game.Back{Amount: params.MinBond, Entries: entries, Until: h.Height() + 1}}))
	require.Len(h.t, h.work, 1)
	h.challenger.Worked(h.work[0].Turn(), &game.Move{Duel: h.work[0].Duel.ID, Hashes: slices.Repeat([]merkle.Hash{honestRoot}, params.Parts)}, h.Height())
	return h.challenger.Flush()[0]
}

func TestABackingCountsOnlyForTheDataThatItWasSignedFor(t *testing.T) {
	g := chainWithAChallenger()
	backing := sealDeposit(t, g, 1).challenger.Flush()[0]
	require.NoError(t, sealDeposit(t, g, 1).offer(backing))
	require.ErrorIs(t, sealDeposit(t, g, 2).offer(backing), ledger.ErrOtherHistory)
}

func TestAMoveCountsOnlyForTheSplitThatItAnswers(t *testing.T) {
	g := chainWithAChallenger()
	move := sealDeposit(t, g, 1).firstMove(1)
	for name, tc := range map[string]struct {
		deposit uint64
		lie     byte
		want    error
	}{
		"the same duel": {1, 1, nil},
		"other data":    {2, 1, ledger.ErrOtherHistory},
		"another split": {1, 2, ledger.ErrOtherHistory},
	} {
		h := sealDeposit(t, g, tc.deposit)
		h.firstMove(tc.lie)
		require.ErrorIs(t, h.offer(move), tc.want, name)
	}
}

func TestAChallengerSignsNothingInTheRankedGameAndSaysSo(t *testing.T) {
	g := chainWithAChallenger()
	g.UseRankedGame()
	h := sealDeposit(t, g, 1)
	require.Empty(t, h.challenger.Flush())
	require.Contains(t, h.challenger.Status(h.State).Trouble, "quayside act")
}

func TestAShortageNamesTheBondAsAnAmount(t *testing.T) {
	g := validatortest.Genesis(validatortest.Keys(4))
	g.Assets[genesis.BondAsset].Decimals = 2
	h := sealDeposit(t, g, 1)
	want := fmt.Sprintf("a bond is %d.%02d USD, and its key %s has 0.00 USD", g.Game.MinBond/100, g.Game.MinBond%100, genesis.Address(keyfile.Public(honestKey)).Checksummed())
	require.Contains(t, h.challenger.Status(h.State).Trouble, want)
}
