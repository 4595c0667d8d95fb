package govern_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

var validators = validatortest.Keys(4)

// votingBlocks is the time between a draft and its pause, beyond the two windows that the ledger wants.
const votingBlocks = 100

type chain struct {
	govern.Ledger
	t   *testing.T
	ctx context.Context
}

// start runs a chain with a short window, under an edition of the rules.
func start(t *testing.T, edition int, changes ...func(*genesis.Genesis)) chain {
	g := validatortest.Genesis(validators)
	g.Image = machine.Editions()[edition].Hash()
	g.Game.Window, g.Limits.InboxBlocks = 40, 4
	for _, change := range changes {
		change(g)
	}
	up, err := ledgerclient.New(g, validatortest.Start(t, g, validators, validatortest.Opening).Addresses)
	require.NoError(t, err)
	t.Cleanup(up.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	return chain{govern.Ledger{Genesis: g, Client: up, Verifiers: answering(challenger("rich", 0))}, t, ctx}
}

func (c chain) draft(o govern.Order) (*govern.Motion, error) {
	state, err := c.State(c.ctx)
	require.NoError(c.t, err)
	if o.Pauses() && o.Height == 0 {
		o.Height = state.Height() + 2*c.Genesis.Game.Window + votingBlocks
	}
	return govern.Draft(state, o)
}

func (c chain) voted(o govern.Order) *govern.Motion {
	m, err := c.draft(o)
	require.NoError(c.t, err)
	for _, key := range validators {
		require.NoError(c.t, m.Vote(c.Genesis, key))
	}
	return m
}

// enact sends a motion twice.
func (c chain) enact(m *govern.Motion) {
	for _, first := range []bool{true, false} {
		sent, err := c.Enact(c.ctx, m)
		require.NoError(c.t, err)
		require.Equal(c.t, first, sent)
	}
}

func (c chain) refuses(m *govern.Motion, cause string) {
	_, err := c.Enact(c.ctx, m)
	require.ErrorContains(c.t, err, cause)
}

func address(name string) genesis.Address { return keyfile.Public(validatortest.Key(name)) }

func operator(name string) govern.Order {
	return govern.Order{Action: govern.SetOperator, Operator: address(name)}
}

func TestAKeyIsNotReplacedByItself(t *testing.T) {
	c := start(t, 1)
	_, err := c.Rotate(c.ctx, validatortest.Key("operator"), address("operator"))
	require.ErrorContains(t, err, "nothing would change")
	_, err = c.draft(operator("operator"))
	require.ErrorContains(t, err, "nothing would change")

	overtaken := c.voted(operator("next"))
	for _, first := range []bool{true, false} {
		changed, err := c.Rotate(c.ctx, validatortest.Key("operator"), address("next"))
		require.NoError(t, err)
		require.Equal(t, first, changed)
	}
	c.refuses(overtaken, "nothing would change")
}

func TestOneBadCopyDoesNotVoidAQuorum(t *testing.T) {
	c := start(t, 1)
	var paths []string
	for i, key := range validators {
		m, err := c.draft(operator("next"))
		require.NoError(t, err)
		if i < c.Genesis.Quorum() {
			require.NoError(t, m.Vote(c.Genesis, key))
		} else {
			m.Votes[keyfile.Public(validators[0])], m.Votes[address("stranger")] = []byte("junk"), make([]byte, 64)
		}
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(i)))
		require.NoError(t, m.Write(paths[i]))
	}
	m, err := govern.Read(c.Genesis, paths...)
	require.NoError(t, err)
	c.enact(m)
	require.Len(t, m.Dropped, 2)
	require.Contains(t, m.Dropped[0], paths[3])
}

func TestALateCancelIsNotCalledEnacted(t *testing.T) {
	c := start(t, 1)
	upgrade := govern.Order{Action: govern.Upgrade, Image: machine.Editions()[2].Hash()}
	distant := upgrade
	distant.Height = 1 << 30
	c.enact(c.voted(distant))
	c.enact(c.voted(govern.Order{Action: govern.Cancel}))

	c.enact(c.voted(upgrade))
	late := c.voted(govern.Order{Action: govern.Cancel})
	awaitUpgrade := func() {
		for at, err := c.Cursors(c.ctx); at.GetUpgradeHeight() != 0 || err != nil; at, err = c.Cursors(c.ctx) {
			require.True(t, clock.Sleep(c.ctx, c.Genesis.BlockTime()))
		}
	}
	awaitUpgrade()
	c.refuses(late, "too late to cancel")
	c.enact(c.voted(operator("next")))
	c.refuses(late, "does not show the decree's effect")

	c.enact(c.voted(govern.Order{Action: govern.Upgrade, Image: machine.Editions()[3].Hash()})) // OP23
	awaitUpgrade()
	c.refuses(late, "does not record")
}

func TestALapsedAmendmentIsNotTakenForItsRival(t *testing.T) {
	c := start(t, 1)
	state, err := c.State(c.ctx)
	require.NoError(t, err)
	first := govern.Order{Action: govern.Amend, Height: 1 << 30}
	first.Terms, err = govern.OpenTerms(state, 0, func(*genesis.Terms) error { return nil })
	require.NoError(t, err)
	first.Terms.Game.MinBond++
	second := first
	second.Terms.Game.MinBond++
	lapsed := c.voted(second)
	c.enact(c.voted(first))
	c.refuses(lapsed, "lapsed")
	c.enact(c.voted(govern.Order{Action: govern.CancelAmendment}))
}

func TestADraftHoldsForADayOrTwo(t *testing.T) {
	g := validatortest.Genesis(validators)
	state, err := ledger.New(g)
	require.NoError(t, err)
	m, err := govern.Draft(state, operator("next"))
	require.NoError(t, err)
	require.EqualValues(t, 2*g.Setup().DayBlocks, m.Until)
	require.NoError(t, m.Vote(g, validators[0]))
	m.Until++
	path := filepath.Join(t.TempDir(), "prolonged")
	require.NoError(t, m.Write(path))
	prolonged, err := govern.Read(g, path)
	require.NoError(t, err)
	require.Empty(t, prolonged.Votes, "the vote covers the last block")
}
