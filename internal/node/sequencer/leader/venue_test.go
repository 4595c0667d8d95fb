package leader_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// venue is a rig that keeps all that it posts.
type venue struct {
	*rig
	t          *testing.T
	population *workload.Population
	opening    *state.Store
	frames     []frame.Placed
	sequences  map[uint64]uint64
	owners     map[uint64]uint64 // of added keys
}

const (
	venueAccounts = 600
	// Accounts from firstInCrowd on only make the load.
	firstInCrowd = 100
)

func onEdition(edition uint32) func(*genesis.Genesis) {
	return func(g *genesis.Genesis) { g.Image = machine.OfEdition(edition).Hash() }
}

func startVenue(t *testing.T, adjust ...func(*genesis.Genesis)) *venue {
	t.Parallel()
	g := roomyGenesis()
	g.BlockMillis, g.Limits.DataLane.Slots, g.Limits.Width = 500, 6, 4
	g.Limits.InboxWork, g.Limits.BlockWork = frame.TxWork, frame.TxWork+4*frame.MaxFrameWork
	g.Admin = keyfile.Public(validatortest.Key("rich"))
	for _, change := range adjust {
		change(g)
	}
	v := &venue{t: t, population: workload.NewPopulation(1, venueAccounts), sequences: map[uint64]uint64{}, owners: map[uint64]uint64{}}
	v.rig = startRig(t, g, v.population, true)
	v.opening, _ = v.leader.view.Fork()
	v.making.Lock()
	defer v.making.Unlock()
	v.onPost = func(chunk *ledger.Chunk) {
		for _, data := range chunk.Frames {
			first := len(v.frames) == 0 || v.frames[len(v.frames)-1].Height <= v.made
			v.frames = append(v.frames, frame.Placed{Bytes: data, Height: v.made + 1, First: first})
		}
	}
	return v
}

func (v *venue) owner(key uint64) uint64 {
	if account, added := v.owners[key]; added {
		return account
	}
	return key
}

func (v *venue) sign(key, lastBlock uint64, ops ...frame.Op) []byte {
	v.sequences[key]++
	return frame.SignExpiring(v.population.PrivateKey(v.owner(key)), v.genesis.ID(), frame.DomainSequenced, key, v.sequences[key]-1, lastBlock, ops)
}

// accept returns the tickets of one request.
func (v *venue) accept(txs ...[]byte) (tickets []uint64) {
	done := make(chan bool, 1)
	j := &job.Job{Answers: make([]job.Answer, len(txs)), Arrived: time.Now(), First: true, Done: func(settled bool) { done <- settled }}
	for _, data := range txs {
		tx := must(frame.ParseTx(data))
		message := frame.AppendMessage(nil, v.genesis.ID(), frame.DomainSequenced, tx.Body)
		challenge := sig.ChallengeOf((*[32]byte)(tx.Signature[:]), new(v.population.PublicKey(v.owner(tx.Key))), message)
		j.Txs = append(j.Txs, job.Tx{Bytes: data, Key: tx.Key, Sequence: tx.Sequence, Challenge: challenge})
	}
	require.True(v.t, v.orderer.Order(j) && <-done)
	for _, answer := range j.Answers {
		require.True(v.t, answer.Verdict.HasTicket(), answer.Verdict)
		tickets = append(tickets, answer.Number)
	}
	return tickets
}

// crowd returns transactions of so many payments each, which touch no account of a test's.
func (v *venue) crowd(count, ops int) (txs [][]byte) {
	for n := range uint64(count) {
		txs = append(txs, v.sign(firstInCrowd+1+n, 0, slices.Repeat([]frame.Op{{Kind: frame.Transfer, Account: firstInCrowd, Amount: 1}}, ops)...))
	}
	return txs
}

func (v *venue) cash(account uint64) (b exchange.Balance) {
	v.leader.view.Read(func(posted exchange.View) { b = posted.Balance(account, 0) })
	return b
}

// postedTx is a transaction as a verifier finds it.
type postedTx struct {
	bytes    []byte
	outcomes []exchange.Outcome
}

// replay returns what is posted, by ticket. It checks the signatures, and that outcomes and events are those of one transaction at a time.
func (v *venue) replay() []postedTx {
	v.awaitPosted(v.leader.replica.Log().Tickets)
	v.making.Lock()
	defer v.making.Unlock()
	store, txs := v.opening.Copy(), make([]postedTx, 1)
	asPosted, oneByOne := execute.New(store), execute.New(v.opening.Copy())
	for _, placed := range v.frames {
		var got, want exchange.Recorder
		asPosted.Run([]frame.Placed{placed}, replay.Authenticate(v.genesis.ID(), store, []frame.Placed{placed}), &got)
		require.Equal(v.t, exchange.Applied, got.Frames[0].Verdict)
		var parsed []frame.Tx
		reader := frame.NewReader(frame.Sequenced, placed.Bytes)
		for entry := (frame.Entry{}); reader.Next(&entry); {
			parsed = append(parsed, must(frame.ParseBody(entry.Body(placed.Bytes))))
		}
		require.True(v.t, reader.Done())
		require.Zero(v.t, reader.Turn().Txs)
		oneByOne.Try(parsed, placed.Height, 0, &want)
		require.Equal(v.t, want.Outcomes, got.Outcomes)
		require.True(v.t, slices.Equal(want.Events, got.Events))
		for i, tx := range parsed {
			txs = append(txs, postedTx{tx.Body, got.OutcomesOf(&got.Txs[i])})
		}
	}
	return txs
}

func bid(market uint16, id uint32, cents uint64) frame.Op {
	return frame.Op{Kind: frame.PlaceOrder, Market: market, Side: frame.Buy, OrderID: id, Price: 1, Lots: cents}
}

func TestAChainWithAWidthPostsARequestInItsOrder(t *testing.T) { // POST-2, POST-7
	const trader, secondKey, other = 1, venueAccounts, 2
	v := startVenue(t, onEdition(lastWithoutClock))
	v.owners[secondKey] = trader
	all := v.cash(trader).Available
	v.accept(v.sign(trader, 0, frame.Op{Kind: frame.AddKey, PublicKey: v.population.PublicKey(trader)}, bid(0, 1, all*3/4)))
	for v.replay(); v.leader.view.OldKeys() <= secondKey; v.replay() {
		v.accept(v.crowd(1, 1)...)
	}
	feeds := map[*rigNode]func() map[uint64][]byte{}
	for _, n := range v.nodes {
		feeds[n] = v.openFeed(n)
	}

	sent := [][]byte{
		v.sign(trader, 0, frame.Op{Kind: frame.Cancel, OrderID: 1}),
		v.sign(trader, 0, bid(1, 2, all*3/4)),
		v.sign(secondKey, 0, frame.Op{Kind: frame.CancelAll, Market: 1}),
		v.sign(other, 0, bid(1, 1, 1)),
	}
	tickets := v.accept(sent...)
	require.True(t, slices.IsSorted(tickets), tickets)
	require.Equal(t, tickets, v.accept(sent...), "a resend gets its ticket")
	posted := v.replay()
	require.Zero(t, v.cash(trader).Held, "the other key's cancel overtook the order")
	for _, n := range v.nodes {
		shown := feeds[n]()
		for i, ticket := range tickets {
			require.Equal(t, must(frame.ParseTx(sent[i])).Body, posted[ticket].bytes)
			require.Equal(t, posted[ticket].bytes, shown[ticket])
			require.Equal(t, []exchange.Outcome{exchange.OK}, posted[ticket].outcomes)
		}
	}
}

// openFeed returns a function that reads the bodies of all that has been accepted since, by ticket. The feed must have no reset.
func (v *venue) openFeed(n *rigNode) func() map[uint64][]byte {
	t, feed := v.t, &n.preview.Feed
	cursor, leave := feed.Open()
	t.Cleanup(leave)
	require.Eventually(t, func() bool {
		reset, _ := feed.Read(cursor)
		return reset != nil
	}, time.Minute, time.Millisecond)
	return func() map[uint64][]byte {
		shown := map[uint64][]byte{}
		for last := v.leader.replica.Log().Tickets; shown[last] == nil; {
			grew := feed.Grew.Next()
			reset, records := feed.Read(cursor)
			require.Nil(t, reset)
			for _, record := range records {
				for i, tx := range record.Txs {
					shown[record.Ticket+uint64(i)] = tx.Body
				}
			}
			if len(records) == 0 {
				<-grew
			}
		}
		return shown
	}
}

func TestAGiftThatExpiresSpoilsNoMoveOfABid(t *testing.T) {
	const trader, stranger, middleman = 1, 2, 3
	for name, path := range map[string][]uint64{"direct": {stranger, trader}, "through a third account": {stranger, middleman, trader}} {
		t.Run(name, func(t *testing.T) {
			v := startVenue(t)
			all := v.cash(trader).Available
			v.accept(v.sign(trader, 0, bid(0, 1, all)), v.sign(middleman, 0, bid(0, 1, all)))
			v.replay()
			var tickets []uint64
			v.inOneBlock(t, 2, func(height uint64) {
				for i, lastBlock := 1, height+2; i < len(path); i, lastBlock = i+1, 0 {
					v.accept(v.sign(path[i-1], lastBlock, frame.Op{Kind: frame.Transfer, Account: path[i], Amount: all}))
				}
				tickets = v.accept(v.sign(trader, 0, frame.Op{Kind: frame.Cancel, OrderID: 1}), v.sign(trader, 0, bid(1, 2, all)))
			})
			posted := v.replay()
			require.Equal(t, exchange.Balance{Held: all}, v.cash(trader))
			require.Equal(t, []exchange.Outcome{exchange.OK}, posted[tickets[1]].outcomes)
		})
	}
}

func TestOrdersRestThoughTheOneThatOpenedTheirPriceExpires(t *testing.T) {
	v := startVenue(t)
	var tickets []uint64
	v.inOneBlock(t, 6, func(height uint64) {
		txs := [][]byte{v.sign(1, height+6, bid(0, 1, 1))}
		for account := uint64(2); account < firstInCrowd; account++ {
			txs = append(txs, v.sign(account, 0, bid(0, 1, 1)))
		}
		tickets = v.accept(txs...)
	})
	posted := v.replay()
	require.Equal(t, []exchange.Outcome{exchange.Expired}, posted[tickets[0]].outcomes)
	for _, ticket := range tickets[1:] {
		require.Equal(t, []exchange.Outcome{exchange.OK}, posted[ticket].outcomes)
	}
}

func TestTradersWithNoSpareFundsGetTheSerialOutcomes(t *testing.T) {
	for _, mix := range []workload.Mix{workload.Lean, workload.Tight} {
		for _, edition := range []uint32{lastWithoutClock, exchange.Edition} {
			t.Run(fmt.Sprint(mix, " in edition ", edition), func(t *testing.T) {
				v := startVenue(t, onEdition(edition))
				generator := must(v.population.NewGenerator(workload.Config{Chain: v.genesis.ID(), Mix: mix, Edition: edition, OpsPerTx: 3}))
				sent := map[uint64][]byte{}
				for range 8 {
					txs := make([][]byte, 300)
					for i := range txs {
						txs[i] = generator.Next(nil).Bytes
					}
					for i, ticket := range v.accept(txs...) {
						sent[ticket] = must(frame.ParseTx(txs[i])).Body
					}
				}
				posted := v.replay()
				require.Len(t, posted, 1+len(sent))
				for ticket, body := range sent {
					require.Equal(t, body, posted[ticket].bytes)
					require.NotContains(t, posted[ticket].outcomes, exchange.InsufficientFunds)
				}
			})
		}
	}
}

func TestSmallBatchesArePostedInFewFramesAndInTheirOrder(t *testing.T) {
	v := startVenue(t, onEdition(lastWithoutClock))
	var feeds []func() map[uint64][]byte
	for _, n := range v.nodes {
		feeds = append(feeds, v.openFeed(n))
	}
	for n := range uint64(200) {
		withdraw := frame.Op{Kind: frame.Withdraw, Amount: 1, PublicKey: v.population.PublicKey(n)}
		require.Equal(t, []uint64{2*n + 1, 2*n + 2}, v.accept(v.sign(n, 0, withdraw), v.sign(n+1, 0, bid(0, 1, 1))))
	}
	require.Len(t, v.replay(), 1+400)
	require.Less(t, len(v.frames), 100)
	v.accept(v.crowd(1, 1)...) // behind any reset
	for _, read := range feeds {
		require.Equal(t, 401, len(read()))
	}
}

func TestAnOrderInAMarketWhoseListingWaitsVoidsNoPayment(t *testing.T) { // SQ100
	const forcer, stranger, payer, ahead = 1, 2, 3, 8
	v := startVenue(t)
	chain, rich, market, before := v.genesis.ID(), validatortest.Key("rich"), uint16(len(v.genesis.Markets)), v.cash(payer).Available
	var queue [][]byte
	for n := range uint64(ahead) {
		forced := frame.Sign(v.population.PrivateKey(forcer), chain, frame.DomainForced, forcer, n, []frame.Op{{Kind: frame.CancelAll}})
		queue = append(queue, ledger.Sign(rich, chain, &ledger.Inbox{Sequence: n, Forced: [][]byte{forced}}))
	}
	listing := genesis.Listing{Action: frame.ListMarket, Number: market, Market: genesis.Market{Name: "NEW", Base: 1, Quote: 2, Lot: 1, Tick: 1}}
	queue = append(queue, ledger.Sign(rich, chain, &ledger.List{Sequence: ahead, Changes: []genesis.Listing{listing}}))
	steer := func(empty int, others [][]byte) {
		v.making.Lock()
		defer v.making.Unlock()
		v.empty, v.others = empty, others
	}

	steer(math.MaxInt, queue)
	require.Eventually(t, func() bool { return len(v.leader.view.Ran().Inbox) > ahead }, time.Minute, time.Millisecond)
	tickets := v.accept(v.sign(stranger, 0, bid(market, 1, 1)), v.sign(payer, 0, frame.Op{Kind: frame.Transfer, Account: stranger, Amount: 1}))
	steer(0, nil)
	v.awaitPosted(slices.Max(tickets))
	require.Equal(t, before-1, v.cash(payer).Available)
}
