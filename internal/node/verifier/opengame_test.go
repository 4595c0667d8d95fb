package verifier

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// openGame founds a chain on the open game, with the full clock, and leaves the honest key that many bonds.
func openGame(window, bonds uint64) func(*genesis.Genesis) {
	return func(g *genesis.Genesis) {
		slower(g)
		g.Game.Window = window
		honest := keyfile.Public(validatortest.Key("honest"))
		g.Balances[slices.IndexFunc(g.Balances, func(b genesis.Balance) bool { return b.Address == honest })].Amount = bonds * g.Game.MinBond
	}
}

func (p *peer) untilItHasMoved(moves uint32) {
	p.w.t.Helper()
	p.until("it has moved", func(s *status) bool { return s.SealedBatch > 0 && p.dispute(1).HonestMoves >= moves })
}

func TestOneBondBeatsTwoHundredWithinTheWindow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: openGame(300, 1)})
	honest := w.challenger().start()
	report := w.attack(liar.Mixed, cast.Attack{Batch: 1, Count: 200, Styles: []cast.Style{cast.Slow, cast.Stall, cast.Silent}})
	at := w.trade(5)
	report()
	honest.settle(at)

	d, s := honest.dispute(1), honest.status()
	requireWon(t, d, 200)
	require.Equal(t, d.Batch.WindowCloses, d.Batch.FinalHeight)
	last := d.Rounds[len(d.Rounds)-1]
	require.Equal(t, []uint32{2, 1, 0}, []uint32{d.GameEdition, last.Tables, uint32(d.Rivals[0].Out)})
	require.Equal(t, w.g.Game.MinBond, s.Challenger.Staked)
	require.Empty(t, s.Alerts, "its rewards pay for a second bond")
}

func TestAChallengerWithNoSecondBondSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: openGame(300, 1)})
	honest := w.challenger().start()
	w.trade(1)
	honest.until("it warns", func(s *status) bool { return s.Challenger.GetStaked() > 0 && hasAlert(s, "no second bond") })
	w.land(ledger.Sign(validatortest.Key("rich"), w.g.ID(), &ledger.Send{To: keyfile.Public(validatortest.Key("honest")), Amount: w.g.Game.MinBond}))
	honest.until("it has one", func(s *status) bool { return !hasAlert(s, "no second bond") })
}

// Each machine is the only one up for part of every duel.
func TestEitherOfTwoMachinesWithOneKeyWinsAlone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: openGame(100, 2)})
	first, second := w.challenger().start(), w.challenger().start()
	report := w.attack(liar.Scattered, cast.Attack{Batch: 1, Count: 3, Styles: []cast.Style{cast.Slow}})
	at := w.trade(20)
	first.untilItHasMoved(3)
	first.stop()
	second.untilItHasMoved(6)
	second.stop()
	first.start()
	report()
	first.settle(at)

	d := first.dispute(1)
	requireWon(t, d, 3)
	require.Equal(t, []uint32{4, 0}, []uint32{d.RivalCount, uint32(d.Rivals[0].Out)})
	account := must(w.up.Account(t.Context(), keyfile.Public(validatortest.Key("honest"))))
	require.Len(t, account.Stakes, 1)
	require.True(t, account.Stakes[0].Releasable)
}

func TestASecondBondReplacesOneThatLostOnTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: func(g *genesis.Genesis) { openGame(150, 2)(g); g.Game.Clock = 70 }})
	honest, watcher, bond := w.challenger(), w.watcher().start(), w.g.Game.MinBond
	at := w.trade(1)
	honest.start().until("it has staked", func(s *status) bool { return s.Challenger.GetStaked() == bond })
	honest.stop()
	report := w.attack(liar.WrongLastStep, cast.Attack{Batch: 1})
	watcher.until("the honest stake is out", func(s *status) bool { return s.SealedBatch > 0 && watcher.dispute(1).OutByClock == 1 })

	honest.start()
	report()
	honest.settle(at)
	d := honest.dispute(1)
	requireWon(t, d, 1)
	require.Equal(t, bond/10, d.Fined)
	w.until("the first bond is back, less its fine", func() bool { return w.balance("honest") == bond-bond/10+bond/2 })
}

func TestOvertimeIsExplained(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: openGame(60, 1)})
	honest := w.challenger().start()
	report := w.attack(liar.WrongHalt, cast.Attack{Batch: 1, Styles: []cast.Style{cast.Stall}})
	w.trade(1)
	honest.until("a batch is sealed", func(s *status) bool { return s.SealedBatch > 0 })
	exit := w.script.Tx(2, frame.Op{Kind: frame.Withdraw, PublicKey: keyfile.Public(validatortest.Key("carrier")), Amount: 700})
	at := w.post(w.script.Frame(frame.MaxFrameWork, exit).Bytes)

	overtime := honest.until("the window is over", func(s *status) bool { return s.Overtime != nil }).Overtime
	require.Contains(t, overtime.Reason, "Batch 1 is in overtime")
	require.Equal(t, []uint32{2, 2, 1}, []uint32{overtime.LiveRoots, overtime.LiveStakes, overtime.Duels})
	withdrawal := func() *api.GetWithdrawalResponse {
		return must(honest.GetWithdrawal(t.Context(), &api.GetWithdrawalRequest{}))
	}
	require.Equal(t, overtime.Reason, honest.dispute(2).Batch.Overtime.GetReason())
	require.Equal(t, overtime.Reason, withdrawal().Overtime.GetReason())

	report()
	honest.settle(at)
	d := honest.dispute(1)
	requireWon(t, d, 1)
	require.LessOrEqual(t, d.Batch.FinalHeight, overtime.DecidedByHeight)
	require.Nil(t, d.Batch.Overtime)
	require.Nil(t, withdrawal().Overtime)
}

// A round of these moves takes 14 blocks to send. Sending them all again in each of those would never end.
func TestAThinLinkIsReportedAndDoesNotClog(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: openGame(100, 1)})
	honest := w.challenger()
	honest.config.Ledger = []string{w.thinUplink(w.ledger.Addresses[0], 64<<10)}
	honest.start()
	report := w.attack(liar.Scattered, cast.Attack{Batch: 1, Count: 40, Styles: []cast.Style{cast.Slow}})
	at := w.trade(5)
	report()
	honest.settle(at)
	d := honest.dispute(1)
	requireWon(t, d, 40)
	require.LessOrEqual(t, d.HonestWaitMaxBlocks, w.g.Game.Clock/4, "four such moves would lose a duel")
	require.Equal(t, api.Defeat_DEFEAT_NONE, d.Rivals[0].Out)
	require.Contains(t, honest.log(), "too thin for this dispute")
}

// A link too thin to bring even one block of moves looks like this.
func TestAChallengerThatGetsNoBlocksInADuelSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: openGame(150, 1)})
	honest, link := w.challenger(), w.link(w.ledger.Addresses[0])
	honest.config.Ledger = []string{link.address}
	honest.start()
	w.attack(liar.WrongHalt, cast.Attack{Batch: 1, Styles: []cast.Style{cast.Silent}})
	w.trade(1)
	honest.until("it is in a duel", func(s *status) bool { return s.Challenger.GetDuels() > 0 })
	link.shut(t)
	honest.until("it names its link and its clock", func(s *status) bool {
		return hasAlert(s, "its link from the ledger is down") && hasAlert(s, "clock may have only")
	})
}
