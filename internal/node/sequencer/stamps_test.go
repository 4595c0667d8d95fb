package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func onEdition3(g *genesis.Genesis) { g.Image = machine.OfEdition(3).Hash() }

// withLongBlocks makes them so long that a busy machine seldom makes a chunk late.
func withLongBlocks(g *genesis.Genesis) { g.BlockMillis = 400 }

// neverLate is for a test that needs a feed with no reset. Only a pause that would depose a steady leader makes a chunk late.
func neverLate(g *genesis.Genesis) {
	g.BlockMillis = int(steadily.leastTimeout.Milliseconds()) / backlog.UsualLead
}

// stampsOf returns how many chunks had a stamp, and how many of those were posted above the clock that it asked for.
func stampsOf(e *ledger.Effects) (stamped, late int) {
	for _, tx := range e.Txs {
		if c, ok := tx.Body.(*ledger.Chunk); ok && c.Inbox>>60 != 0 {
			if stamped++; c.Inbox>>40%(1<<20)+c.Inbox>>60 < e.Height {
				late++
			}
		}
	}
	return stamped, late
}

// requireForeseen holds that the nodes' feeds have shown all that was accepted as it was posted. Only a late chunk excuses a miss.
func (c *cluster) requireForeseen(feeds map[int]*feed) {
	var last uint64
	for node := range feeds {
		last = c.post(node, c.pay(1, c.awaitSequence(node, 1)))[0].Ticket
	}
	stamped, late := 0, 0
	landings := c.readLedger(func(e *ledger.Effects) {
		s, l := stampsOf(e)
		stamped, late = stamped+s, late+l
	})
	require.Positive(c.t, stamped)
	if late > 0 {
		c.t.Logf("%d of %d chunks were late", late, stamped)
		return
	}
	for node, f := range feeds {
		require.Zero(c.t, c.metric(node, "misses_total"))
		f.until(func() bool { return f.txs[last] != nil || len(f.resets) > 1 })
		for name, answers := range c.record.told {
			if tx := f.txs[answers[len(answers)-1].Ticket]; tx != nil {
				want := landings[name][0].outcomes
				require.True(c.t, slices.EqualFunc(tx.Outcomes, want, func(a string, b exchange.Outcome) bool { return a == b.String() }), "%v became %v", tx, want)
			}
		}
		require.Len(c.t, f.resets, 1)
	}
}

func (c *cluster) awaitSequence(node int, key uint64) (next uint64) {
	c.await("there is a leader", func() bool {
		var err error
		next, err = c.nextSequence(node, key)
		return err == nil
	})
	return next
}

// offerNear has a stranger quote and take with last blocks that fall on both sides of the clock.
func (c *cluster) offerNear(node int, account uint64) {
	height, first := c.height(), c.awaitSequence(node, account)
	var txs [][]byte
	for n := range uint64(12) {
		quote := ask(uint32(first+n), 1000)
		quote.LastBlock = height + n
		txs = append(txs, frame.SignExpiring(c.population.PrivateKey(account), c.record.chain, frame.DomainSequenced, account, first+n, height+1+n/2, []frame.Op{quote, take(999)}))
	}
	c.accept(node, txs...)
}

func TestWithTheClockEveryFeedUnderLoadIsWhatIsPosted(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t, withLongBlocks)
	feeds := map[int]*feed{}
	for node := range c.members {
		feeds[node] = c.openFeed(node, &api.WatchProvisionalRequest{})
	}
	l := c.startLoad(4, 50, 20*time.Millisecond)
	for round := range uint64(6) {
		c.sendToLedger("rich", &ledger.Inbox{Sequence: round, Deposits: []ledger.Deposit{{Account: 1, Amount: 5}}})
		c.offerNear(int(round%3), 2+round)
		l.advance(1000)
		c.awaitHeight(0, c.height()+1)
	}
	l.stop()
	c.requireForeseen(feeds)
}

func TestAFailoverWithAFullBacklogIsNoMiss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withLongBlocks, smallBlocks)
	old, a, b := c.roles()
	term := c.status(a).Term
	feeds := map[int]*feed{a: c.openFeed(a, &api.WatchProvisionalRequest{}), b: c.openFeed(b, &api.WatchProvisionalRequest{})}
	c.offerNear(old, 2)
	p := &payer{cluster: c, account: reserved}
	for range 10 * 4 { // so many blocks' worth
		p.offer(old)
	}
	c.stop(old)
	leader, _, _ := c.roles(a, b)
	c.offerNear(leader, 3)
	if c.awaitHeight(leader, c.height()+1); c.status(leader).Term == term+1 { // a leader that is deposed starts its feed again
		c.requireForeseen(feeds)
	}
	c.start(old)
}

func TestChunksThatWaitThroughTheUpgradeToEdition4ArePosted(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t, func(g *genesis.Genesis) {
		onEdition3(g)
		g.Limits.BatchBlocks, g.Limits.InboxBlocks = 2, 10
		validatortest.Shorten(g, 40)
	})
	leader, _, _ := c.roles()
	_, released := c.withholdChunks()
	waiting := [][]byte{c.sign(2, 0, ask(1, 1000)), c.pay(3, 0), c.sign(4, 0, frame.Op{Kind: frame.AddKey, PublicKey: c.population.PublicKey(4)})}
	c.accept(leader, waiting...)
	decree := &ledger.Decree{Action: ledger.ScheduleUpgrade, Upgrade: ledger.Upgrade{Image: machine.OfEdition(4).Hash(), Height: c.height() + 2*c.genesis.Game.Window + 100}}
	decree.Votes = []ledger.Vote{decree.Vote(validatortest.Keys(1)[0], c.record.chain)}
	c.sendToLedger("rich", decree)
	c.awaitHeight(leader, decree.Upgrade.Height+1)
	released.Store(true)
	require.Greater(t, c.post(leader, waiting...)[0].Height, decree.Upgrade.Height)
	c.post(leader, frame.Sign(c.population.PrivateKey(4), c.record.chain, frame.DomainSequenced, accounts, 0, []frame.Op{{Kind: frame.Transfer, Amount: 1}}))
	var stamps []int
	c.readLedger(func(e *ledger.Effects) {
		if stamped, _ := stampsOf(e); len(e.Chunks) > 0 && e.Height > decree.Upgrade.Height {
			stamps = append(stamps, stamped-len(e.Chunks))
		}
	})
	require.Negative(t, stamps[0], "the old chunks had stamps")
	require.Zero(t, stamps[len(stamps)-1], "the new ones have none")
}
