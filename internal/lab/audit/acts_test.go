package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func TestAnswersFromBlocksThatARestoreGaveUpAreNotJudged(t *testing.T) {
	chain := frame.ChainID{1}
	restore := era.Era{Chain: chain, Number: 7, First: 10, SigningID: chain.Restored(7, merkle.Hash{})}
	check := func(began frame.ChainID, height uint64) error {
		h := history{signingID: chain, restores: []era.Era{restore}}
		h.collect(Call{Response: &api.GetChainResponse{SigningId: began.String()}})
		h.collect(Call{Response: &api.PostedMark{Height: height}})
		h.collect(Call{Response: &api.GetChainResponse{SigningId: restore.SigningID.String()}})
		return h.check()
	}
	require.NoError(t, check(chain, 9))
	require.NoError(t, check(restore.SigningID, 20))
	require.ErrorContains(t, check(chain, 10), "given up those from 10 on")
}

func TestWhatARestoreDropsBreaksNoPromise(t *testing.T) {
	g := validatortest.Genesis(validatortest.Keys(1))
	j := &judge{Report: newReport(), genesis: g, game: newDisputes(g), money: newBooks(g)}
	j.game.batches = append(j.game.batches, &batch{root: merkle.Hash{1}})
	liar := game.Stake{ID: 1, Amount: g.Game.MinBond}
	items := &ledger.Inbox{Forced: [][]byte{{1}}, Deposits: []ledger.Deposit{{Account: frame.NewAccount, Amount: 5}}}
	for _, b := range []Block{
		{Staked: liar.Amount, Effects: &ledger.Effects{Height: 1, Txs: []*ledger.Tx{{Body: items}}, Game: []game.Event{
			game.Locked{Stake: liar}, game.Backed{Stake: liar.ID, At: 1, Batch: 1, Parent: g.Opening.Root},
		}}},
		{Effects: &ledger.Effects{Height: 2, Era: &era.Era{Kind: era.Restore}, Game: []game.Event{game.Voided{}, game.Released{Stake: liar}}}},
		{Effects: &ledger.Effects{Height: 1_000_000}},
	} {
		j.restore(b)
		j.checkInbox(b)
		j.checkGame(b)
	}
	require.NoError(t, j.Err())
}
