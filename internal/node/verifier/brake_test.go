package verifier

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// lowFloor founds a chain on which two chunks of traffic pass the floor, and the honest key has one bond.
func lowFloor(g *genesis.Genesis) {
	openGame(300, 1)(g)
	l := &g.Limits
	l.BlockSignatures, l.InboxItems = 2000, 8
	l.Floor = genesis.Floor{Signatures: 512, Work: l.BlockWork, Bytes: l.BlockBytes}
}

func (w *world) cursors() *api.LedgerGetCursorsResponse {
	return must(w.up.Cursors(w.t.Context()))
}

// flood posts two chunks at a time, until something has happened.
func (w *world) flood(what string, happened func(*api.LedgerGetCursorsResponse) bool) (at *api.Position) {
	w.t.Helper()
	w.until(what, func() bool {
		first := &ledger.Chunk{Number: w.chunks + 1, Prev: w.lastChunk, Frames: [][]byte{w.traffic.Frame(200), w.traffic.Frame(200)}}
		w.chunks, w.lastChunk = first.Number, first.Hash()
		check(w.t, w.up.Submit(w.t.Context(), ledger.Sign(validatortest.Key("operator"), w.signingID, first)))
		at = w.post(w.traffic.Frame(200), w.traffic.Frame(200))
		return happened(w.cursors())
	})
	return at
}

func isBraked(c *api.LedgerGetCursorsResponse) bool { return c.BrakedThrough > c.Height }

func TestAVerifierThatHasNeverStakedBrakesUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: lowFloor})
	honest := w.challenger()
	honest.adjust = func(n *node) { n.defender.PacePatience = time.Hour } // so that a busy machine loses no renewal
	replay := honest.gateAt("replay")
	honest.start()
	replay.shut(t)
	w.flood("the ledger is braked", isBraked)
	first := w.cursors()
	lag := first.Height - honest.status().Position.Height
	require.GreaterOrEqual(t, lag+first.Excess/game.FloorBlock, player.MaxSlip(w.g.Game), "it braked too soon")
	s := honest.until("it says so", func(s *status) bool { return hasAlert(s, "braking") && s.Slowed != "" })
	require.Equal(t, w.g.Game.MinBond, s.Challenger.Staked)
	require.NotZero(t, s.Challenger.Debt)

	at := w.flood("the brake is renewed", func(c *api.LedgerGetCursorsResponse) bool { return c.BrakedThrough > first.BrakedThrough })
	require.Equal(t, first.Excess, w.cursors().Excess)
	replay.open()
	honest.reach(at)
	honest.until("it has let go", func(s *status) bool { return len(s.Alerts) == 1 && hasAlert(s, "no second bond") && s.Slowed == "" })
	require.Equal(t, w.g.Game.MinBond, honest.status().Challenger.Staked)
}

func TestARestartedVerifierBrakesBeforeItHasFollowedABlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: lowFloor})
	honest := w.challenger().start()
	honest.reach(w.trade(1))
	honest.stop()
	w.flood("many high blocks wait", func(c *api.LedgerGetCursorsResponse) bool { return c.Excess >= 5*game.FloorBlock })

	// They cost nothing while no more come.
	following := honest.gateAt("follow")
	following.shut(t)
	honest.launch()
	quiet := w.tip() + 20
	w.until("some blocks have passed", func() bool { return w.tip() > quiet })
	require.Zero(t, w.cursors().BrakedThrough)
	w.flood("the ledger is braked", isBraked)
}

func (w *world) heartbeat() ledgerclient.Heartbeat {
	return ledgerclient.Heartbeat{Chain: w.g.ID(), Key: keyfile.Public(validatortest.Key("honest"))}
}

func TestAVerifierThatComesBackLeavesBrakingToAStandby(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: lowFloor})
	honest, key := w.challenger(), validatortest.Key("honest")
	honest.adjust = func(n *node) { n.defender.PacePatience = time.Hour } // a node that gets no answer in time brakes
	replay := honest.gateAt("replay")
	honest.start()
	heard := func(beat ledgerclient.Heartbeat) uint64 {
		newest, _ := w.up.SwapHeartbeat(t.Context(), beat)
		return newest
	}
	w.until("it says that it keeps up", func() bool { return heard(w.heartbeat()) > 0 })
	honest.stop()
	stopped := w.cursors()
	w.flood("more waits than it would bear alone", func(c *api.LedgerGetCursorsResponse) bool {
		return c.Height-stopped.Height+c.Excess/game.FloorBlock >= player.MaxArrears(w.g.Game)
	})

	// A stranger cannot speak for it.
	heard(w.heartbeat().Signed(validatortest.Key("rich"), 1<<40))
	require.LessOrEqual(t, heard(w.heartbeat()), w.tip())
	// The standby's word is dated ahead, so that it holds however slowly this test runs.
	heard(w.heartbeat().Signed(key, 1<<40))

	// With its replay stopped it slips, and must brake for that, but no sooner.
	back := w.cursors()
	replay.shut(t)
	honest.launch()
	w.flood("the ledger is braked", isBraked)
	now := w.cursors()
	slip := now.Height - back.Height + (now.Excess-back.Excess)/game.FloorBlock
	require.GreaterOrEqual(t, slip, player.MaxSlip(w.g.Game)/2)
}

// If it waited for room in the replay queue, it would not see its turns.
func TestAVerifierWinsADuelWhileItsReplayIsFarBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: lowFloor})
	honest := w.challenger()
	honest.adjust = func(n *node) {
		n.FrameRoomBytes = frame.MaxFrameSize
	}
	replay := honest.gateAt("replay")
	honest.start()
	w.trade(3)
	honest.until("it has checked a batch", func(s *status) bool { return s.CheckedBatch >= 1 })
	replay.shut(t)
	w.land(ledger.Sign(validatortest.Key("rich"), w.g.ID(), &ledger.Inbox{Deposits: []ledger.Deposit{{Account: 1, Amount: 5}}}))
	at := w.trade(10)
	report := w.attack(liar.WrongHalt, cast.Attack{Batch: 1, Styles: []cast.Style{cast.Prompt}})
	honest.until("the liar is beaten", func(s *status) bool { return s.FollowedHeight > at.Height && s.Duels == 0 && honest.hasMoved(3) })

	replay.open()
	report()
	honest.settle(at)
	requireWon(t, honest.dispute(1), 1)
	_, metrics := honest.get("/metrics")
	require.NotContains(t, metrics, "refetched_blocks_total 0")
	require.False(t, honest.status().Diverged)
}

func (p *peer) hasMoved(moves int) bool {
	_, metrics := p.get("/metrics")
	count := movesLanded.FindStringSubmatch(metrics)
	return count != nil && must(strconv.Atoi(count[1])) >= moves
}

var movesLanded = regexp.MustCompile(`(?m)^quayside_verifier_move_answer_blocks_count (\d+)$`)
