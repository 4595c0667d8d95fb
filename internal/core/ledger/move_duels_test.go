package ledger

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// A busyMove is an upgrade from edition 0 with no operator. Deposits come whenever the inbox takes them, carol
// backs every batch, and alice disputes the last one before each pause, in its window's last block.
type busyMove struct {
	*world
	reopened int // frames that the ledger has queued after an amendment
	store    *state.Store
	deposits uint64
	lied     map[uint64]bool
	placed   []frame.Placed
	switched int // frames placed by then
	duels    int // blocks of a pause that had one
}

func (m *busyMove) play(key ed25519.PrivateKey, tx game.Tx) { m.submit(m.sign(key, &Play{tx})) }

func (m *busyMove) playCarol() {
	key := game.Key(addressOf(carol))
	back, err := player.Backing(m.game, key, m.game.Params().MinBond, func(uint64) (merkle.Hash, bool) { return m.store.Root(), true })
	require.NoError(m, err)
	if back != nil {
		m.play(carol, back)
	}
	for _, d := range player.Due(m.game, key) {
		m.play(carol, &game.Move{Duel: d.ID, Hashes: slices.Repeat([]merkle.Hash{d.Mover().Root}, m.game.Params().Parts)})
	}
}

func (m *busyMove) playAlice() {
	p, next := m.game.Params(), m.Final().Batch+1
	fork, _ := m.game.Fork(next, m.Final().Root)
	if m.Paused() && next == m.Sealed() && fork.Live > 0 && !fork.Closed && !m.lied[next] && m.height+2 >= fork.Opened+p.Window {
		entries := []game.Entry{{Batch: next, Parent: m.Final().Root, Root: toyHash(1)}}
		m.play(alice, &game.Back{Tag: uint32(next), Amount: p.MinBond, Entries: entries, Until: m.height + 1})
		m.lied[next] = true
	}
}

func (m *busyMove) until(done func() bool) {
	for !done() {
		require.Less(m, m.height, uint64(5000))
		if m.height%7 == 0 && m.checkInbox(deposits(m.deposits, 1)) == nil {
			m.submit(m.sign(bob, deposits(m.deposits, 1)))
			m.deposits++
		}
		m.playCarol()
		m.playAlice()
		e := m.block()
		if m.placed = append(m.placed, e.Frames...); m.Paused() && m.game.Counts().Duels > 0 {
			m.duels++
		}
		if e.Upgraded {
			m.switched = len(m.placed)
			require.EqualValues(m, m.deposits, m.switched, "the old rules get all that their inbox took")
		}
		if e.Amended && !e.Upgraded && m.renewed() {
			m.reopened++
		}
		if e.Upgraded || e.Amended {
			require.Zero(m, m.game.Counts().Backings)
		}
		if e.Upgraded || e.Amended || m.Moving() {
			m.restart()
		}
	}
}

func TestTheBooksMoveOnceTheDuelsAreOverWhateverElseIsDecreed(t *testing.T) {
	const room = 1 << 24
	// The switch is about 460 blocks into the pause, and the move takes four.
	for _, amendsAfter := range []int{0, 200, 458, 459, 460, 461, 462, 463, 464, 470} {
		t.Run(fmt.Sprint(amendsAfter), func(t *testing.T) {
			m := &busyMove{store: outbox(5, 7), lied: map[uint64]bool{}, world: newWorld(t, onEdition0(room), func(g *genesis.Genesis) {
				g.Opening.Root = outbox(5, 7).Root()
			})}
			decree := func(d Decree) {
				d.Serial = m.Decrees()
				m.submit(m.decree(d, 5))
				m.until(func() bool { return m.Decrees() > d.Serial })
			}
			decree(Decree{Action: ScheduleUpgrade, Upgrade: Upgrade{secondImage, 610}})
			m.until(func() bool { return m.duels > 0 })
			decree(Decree{Action: CancelUpgrade})
			m.submit(m.sign(pauper, payout(m.store, 0, 1)))
			pause, duels := m.height+610, m.duels
			decree(Decree{Action: ScheduleUpgrade, Upgrade: Upgrade{secondImage, pause}})
			a := m.move(pause + uint64(amendsAfter))
			a.Game.Clock++
			decree(Decree{Action: ScheduleAmendment, Amendment: a})
			m.until(func() bool {
				_, pending := m.PausesAt()
				return !pending && len(m.InboxWaiting()) == 0 && m.switched < len(m.placed)
			})
			require.Greater(t, m.duels, duels)

			moves := exchange.MoveFrames(room)
			var own []int
			for i, p := range m.placed {
				if p.Kind == frame.Upgrade {
					own = append(own, i)
				}
			}
			require.Equal(t, int(m.deposits)+moves+m.reopened, len(m.placed))
			require.Equal(t, []int{moves + m.reopened, m.switched, m.switched + moves - 1}, []int{len(own), own[0], own[moves-1]})
			m.refuses(ErrStale, m.sign(pauper, payout(m.store, 0, 1)))
			m.block(m.sign(pauper, payout(m.store, 0, 2)))
			require.EqualValues(t, 5+7, m.Balance(addressOf(pauper), teu))
			require.Greater(t, m.Balance(addressOf(carol), usd)+m.game.Held(), uint64(wealth))
		})
	}
}
