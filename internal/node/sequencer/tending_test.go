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
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

const maker, taker, bystander = 1, 2, 3

func ask(id uint32, price uint64) frame.Op {
	return frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, OrderID: id, Price: price, Lots: 1}
}

func take(price uint64) frame.Op {
	return frame.Op{Kind: frame.PlaceOrder, TimeInForce: frame.ImmediateOrCancel, Price: price, Lots: 1}
}

func (c *cluster) height() uint64 { return must(c.ledger.Client().Cursors(c.t.Context())).Height }

// outcomesOf returns the posted outcomes of some transactions, in one list.
func (c *cluster) outcomesOf(txs ...[]byte) (outcomes []exchange.Outcome) {
	landings := c.readLedger()
	for _, tx := range txs {
		outcomes = append(outcomes, landings[body(tx)][0].outcomes...)
	}
	return outcomes
}

func TestCancelsGoFirstAfterAnOutage(t *testing.T) { // RU84
	cancelsGoFirst(t, func(*genesis.Genesis) {}, exchange.OK)
}

func TestUnderEdition2CancelsGoFirstAndAForcedOrderThenTrades(t *testing.T) {
	cancelsGoFirst(t, forcedOrdersTake, exchange.NoSuchOrder)
}

func cancelsGoFirst(t *testing.T, edition func(*genesis.Genesis), lastCancel exchange.Outcome) {
	t.Parallel()
	const allButOver = "the hold is all but over"
	outlast := func(c *cluster) {
		for at, end := c.height(), c.height()+uint64(minPatience/c.genesis.BlockTime())+5; at < end; at = c.height() {
			c.await("there is another block", func() bool { return c.height() > at })
		}
	}
	for name, story := range map[string]struct {
		happen func(*cluster)
		holds  bool
	}{
		"every sequencer was down": {func(c *cluster) {
			c.stop(0, 1, 2)
			outlast(c)
			c.start(0, 1, 2)
		}, true},
		"the ledger halted": {func(c *cluster) {
			c.ledger.StopAll()
			leader, _, _ := c.roles()
			c.awaitProblem(leader, "no ledger block has come")
			c.ledgerLinks(severed) // or a block from before the halt would begin the hold while the ledger is still starting
			c.ledger.StartAll()
			c.ledgerLinks(passing)
		}, true},
		"the leader changed during the hold": {func(c *cluster) {
			c.stop(0, 1, 2)
			outlast(c)
			c.start(0, 1, 2)
			c.post(0, c.pay(bystander, 0))
			leader, _, _ := c.roles()
			c.stop(leader)
			c.start(leader)
		}, true},
		allButOver: {func(c *cluster) {
			c.stop(0, 1, 2)
			outlast(c)
			c.start(0, 1, 2)
			c.post(0, c.pay(bystander, 0)) // so that it begins before the clock moves
		}, true},
		"the chain was only idle, and the leader changed": {func(c *cluster) {
			outlast(c)
			leader, _, _ := c.roles()
			c.stop(leader)
			c.start(leader)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var c *cluster
			if story.holds {
				c = startStillCluster(t, edition) // which is steady, since each new leader holds afresh
			} else {
				c = startCluster(t, edition) // whose election is too quick to be an outage
			}
			c.post(0, c.sign(maker, 0, ask(1, 100), ask(2, 150), ask(3, 200)))
			story.happen(c)
			c.awaitReady(0, 1, 2)
			grace := time.Duration(c.genesis.Limits.InboxBlocks) * c.genesis.BlockTime()
			c.pass(grace - time.Millisecond)
			if name == allButOver { // so that the hold's blocks have passed too
				c.awaitHeight(0, c.height()+c.genesis.Limits.InboxBlocks+2)
			}

			stale, cancel := c.sign(taker, 0, take(150)), c.sign(maker, 1, frame.Op{Kind: frame.Cancel, OrderID: 1})
			forced := frame.Sign(c.population.PrivateKey(taker), c.record.chain, frame.DomainForced, taker, 0, []frame.Op{take(150)})
			c.sendToLedger("rich", &ledger.Inbox{Forced: [][]byte{forced}})
			c.awaitHeight(0, c.post(0, stale)[0].Height+2)
			at := c.post(0, cancel)[0].Height
			later := c.sign(taker, 1, take(200))
			c.pass(grace)
			c.awaitHeight(0, at+2*c.genesis.Limits.InboxBlocks)
			c.post(0, later)
			last := c.sign(maker, 2, frame.Op{Kind: frame.Cancel, OrderID: 3}) // it is gone only if the forced order has traded
			c.post(0, last)

			want := []exchange.Outcome{exchange.OK, exchange.NoSuchOrder, exchange.OK, lastCancel}
			if story.holds {
				want = []exchange.Outcome{exchange.Reopening, exchange.OK, exchange.OK, lastCancel}
			}
			require.Equal(t, want, c.outcomesOf(stale, cancel, later, last))
		})
	}
}

func TestACancelThatIsForcedBehindAnOrderGoesBeforeTradeResumes(t *testing.T) { // SQ108
	t.Parallel()
	c := startSteadyCluster(t, func(g *genesis.Genesis) { g.BlockMillis, g.Limits.InboxBlocks = 500, 100 })
	force := func(key, sequence uint64, op frame.Op) []byte {
		return frame.Sign(c.population.PrivateKey(key), c.record.chain, frame.DomainForced, key, sequence, []frame.Op{op})
	}
	c.post(0, c.sign(maker, 0, ask(1, 100)))
	c.stop(0, 1, 2)
	end := c.height() + uint64(minPatience/c.genesis.BlockTime()) + 3
	c.await("that is an outage", func() bool { return c.height() > end })
	c.sendToLedger("rich", &ledger.Inbox{Forced: [][]byte{force(bystander, 0, ask(1, 900)), force(maker, 0, frame.Op{Kind: frame.Cancel, OrderID: 1})}})
	c.start(0, 1, 2)

	var tries [][]byte
	c.await("the cancel is placed", func() bool {
		tries = append(tries, c.sign(taker, uint64(len(tries)), take(100)))
		c.accept(0, tries[len(tries)-1])
		return must(c.ledger.Client().Cursors(t.Context())).InboxPlaced == 2
	})
	c.post(0, tries[len(tries)-1])
	require.Contains(t, c.outcomesOf(tries...), exchange.Reopening)
	require.NotContains(t, c.outcomesOf(tries...), exchange.OK)
}

func TestATakerGetsPastAnyWallOfEndedOrders(t *testing.T) { // RU85
	t.Parallel()
	const wall, bot = 2000, accounts
	c := startSteadyCluster(t)
	sequences := map[uint64]uint64{}
	sign := func(key uint64, ops ...frame.Op) (txs [][]byte) {
		for part := range slices.Chunk(ops, frame.MaxOps) {
			txs = append(txs, frame.Sign(c.population.PrivateKey(key%accounts), c.record.chain, frame.DomainSequenced, key, sequences[key], part))
			sequences[key]++
		}
		return txs
	}
	build := func(key, lastBlock uint64) {
		orders := make([]frame.Op, wall)
		for id := range orders {
			orders[id] = ask(uint32(id), 100)
			orders[id].LastBlock = lastBlock
		}
		txs := sign(key, orders...)
		c.post(0, txs...)
		require.Equal(t, make([]exchange.Outcome, wall), c.outcomesOf(txs...))
	}
	awaitAll := func(height uint64) {
		for i := range c.members {
			c.awaitHeight(i, height)
		}
	}
	requirePasses := func(cause string) {
		c.post(0, sign(bystander, ask(1, 101))...)
		taking := sign(taker, take(101))
		c.post(0, taking...)
		gone := sign(bystander, frame.Op{Kind: frame.Cancel, OrderID: 1})
		c.post(0, gone...)
		require.Equal(t, []exchange.Outcome{exchange.OK, exchange.NoSuchOrder}, c.outcomesOf(taking[0], gone[0]), cause)
	}

	c.post(0, sign(maker, frame.Op{Kind: frame.AddKey, PublicKey: keyfile.Public(c.population.PrivateKey(0))})...)
	build(bot, 0)
	c.post(0, sign(maker, frame.Op{Kind: frame.RevokeKey, Key: bot})...)
	requirePasses("a revocation")

	last := c.height() + 40
	build(maker, last)
	awaitAll(last)
	requirePasses("a last block")

	build(maker, 0)
	last = c.height() + 5
	c.post(0, sign(maker, frame.Op{Kind: frame.CancelAfter, LastBlock: last})...)
	awaitAll(last)
	requirePasses("a dead man's switch")
}

func TestAForcedOrderThatFallsDueInAnOutageWaitsForCancels(t *testing.T) { // RU84
	t.Parallel()
	forceAnOrderInAnOutage(t, startCluster(t))
}

const staleQuoteTraded = "the stale quote has traded"

func TestUnderEdition2AForcedOrderThatFallsDueInAnOutageWaitsForCancels(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "RU84", Symptom: staleQuoteTraded}, func(t *testing.T) { forceAnOrderInAnOutage(t, startCluster(t, forcedOrdersTake)) })
}

func forceAnOrderInAnOutage(t *testing.T, c *cluster) {
	c.post(0, c.sign(maker, 0, ask(1, 100)))
	c.stop(0, 1, 2)
	forced := frame.Sign(c.population.PrivateKey(taker), c.record.chain, frame.DomainForced, taker, 0, []frame.Op{take(100)})
	c.sendToLedger("rich", &ledger.Inbox{Forced: [][]byte{forced}})
	due := c.height() + 2*c.genesis.Limits.InboxBlocks
	c.await("the forced order is overdue", func() bool { return c.height() > due })
	c.start(0, 1, 2)
	cancel := c.sign(maker, 1, frame.Op{Kind: frame.Cancel, OrderID: 1})
	c.post(0, cancel)
	require.Equal(t, []exchange.Outcome{exchange.OK}, c.outcomesOf(cancel), staleQuoteTraded)
}

// forcedOrdersTake is a chain of edition 2, where only the leader keeps them from stale quotes.
func forcedOrdersTake(g *genesis.Genesis) { g.Image = retired.Images()[2].Hash }

const wallStops = "the wall stopped the taker"

// takeBehindWall posts one batch: an operation that ends 1,280 orders, and a taker behind it. Some decoys come first, each a revocation and an order.
func takeBehindWall(t *testing.T, decoys uint64, ending frame.Op) {
	const bot, decoy = accounts, 4
	c := startSteadyCluster(t, func(g *genesis.Genesis) { g.BlockMillis = 500 }) // searches get an eighth of that
	c.post(0, c.sign(maker, 0, frame.Op{Kind: frame.AddKey, PublicKey: keyfile.Public(c.population.PrivateKey(0))}), c.sign(bystander, 0, ask(1, 101)))
	var wall, batch [][]byte
	for sequence := range uint64(5) {
		orders := make([]frame.Op, frame.MaxOps)
		for i := range orders {
			orders[i] = ask(uint32(sequence)*frame.MaxOps+uint32(i), 100)
		}
		wall = append(wall, frame.Sign(c.population.PrivateKey(0), c.record.chain, frame.DomainSequenced, bot, sequence, orders))
	}
	c.post(0, wall...)
	for n := range decoys {
		batch = append(batch, c.sign(decoy, 2*n, frame.Op{Kind: frame.RevokeKey, Key: bot}), c.sign(decoy, 2*n+1, take(1)))
	}
	taking := c.sign(taker, 0, take(101))
	c.post(0, append(batch, c.sign(maker, 1, ending), taking)...)
	require.Equal(t, []exchange.Outcome{exchange.OK}, c.outcomesOf(taking), wallStops)
}

func TestATakerInARevocationsOwnBatchGetsPastItsOrders(t *testing.T) { // RU85
	t.Parallel()
	takeBehindWall(t, 0, frame.Op{Kind: frame.RevokeKey, Key: accounts})
}

func TestATakerGetsPastTheOrdersOfASwitchThatIsSetToAPastBlock(t *testing.T) { // RU85
	t.Parallel()
	takeBehindWall(t, 0, frame.Op{Kind: frame.CancelAfter, LastBlock: 1})
}

func TestATakerGetsPastTheFourthRevocationOfABatch(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "RU85", Symptom: wallStops, Race: true}, func(t *testing.T) {
		takeBehindWall(t, 3, frame.Op{Kind: frame.RevokeKey, Key: accounts})
	})
}

func TestNoClientCanSendATransactionOfTheOperators(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t)
	for _, node := range c.members {
		receipt := c.record.submit(node, false, frame.OperatorTx(0, []frame.Op{{Kind: frame.HoldTrading}})).Receipts[0]
		require.Equal(t, api.Refusal_UNKNOWN_KEY, receipt.GetRefusal().GetCode())
	}
}

func TestTheProvisionalFeedTellsOfARemovalAndOpensAfterOne(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t, onEdition3) // where no late chunk resets a feed
	var sequence uint64
	expire := func() {
		var order frame.Op
		for rests := false; !rests; sequence++ { // one that is posted after its last block leaves nothing to remove
			order = ask(uint32(sequence), 100)
			order.LastBlock = c.height() + 20
			rests = c.post(0, c.sign(maker, sequence, order))[0].Height < order.LastBlock
		}
		for node := range c.members {
			c.awaitHeight(node, order.LastBlock+2)
		}
	}
	expire()
	var feeds []*feed
	for node := range c.members {
		feeds = append(feeds, c.openFeed(node, &api.WatchProvisionalRequest{Accounts: []uint64{maker}}))
	}
	expire()
	for _, f := range feeds {
		f.until(func() bool { return len(f.stream.Msg().ForcedOrderEvents) > 0 })
		require.Equal(t, "expired", f.stream.Msg().ForcedOrderEvents[0].Reason)
		require.Len(t, f.resets, 1)
	}
}

func TestTheProvisionalFeedTellsOfTheOrdersThatACloseCancels(t *testing.T) { // TR1
	t.Parallel()
	c := startSteadyCluster(t, neverLate, func(g *genesis.Genesis) { g.Admin = keyfile.Public(validatortest.Key("rich")) })
	c.post(0, c.sign(maker, 0, ask(1, 100)))
	f := c.openFeed(0, &api.WatchProvisionalRequest{Accounts: []uint64{maker}})
	c.sendToLedger("rich", &ledger.List{Changes: []genesis.Listing{{Action: frame.CloseMarket}}})
	f.until(func() bool { return len(f.stream.Msg().ForcedOrderEvents) > 0 })
	require.Equal(t, "closed", f.stream.Msg().ForcedOrderEvents[0].Reason)
}
