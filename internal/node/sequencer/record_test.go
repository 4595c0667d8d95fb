package sequencer

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

// record is what clients sent and were told. Transactions go by their bodies.
type record struct {
	chain frame.ChainID
	mu    sync.Mutex
	told  map[string][]told
}

type told struct {
	*api.Receipt
	logID uint64
}

func newRecord(id frame.ChainID) *record { return &record{chain: id, told: map[string][]told{}} }

func body(tx []byte) string { return string(tx[:max(0, len(tx)-frame.SignatureSize)]) }

// submit records an attempt. If the call fails, every receipt is unknown.
func (r *record) submit(to apiconnect.SequencerServiceClient, wait bool, txs ...[]byte) *api.SubmitResponse {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	response, err := to.Submit(ctx, &api.SubmitRequest{ChainId: r.chain[:], Transactions: txs, WaitForPosted: wait})
	if err != nil {
		response = &api.SubmitResponse{Receipts: slices.Repeat([]*api.Receipt{{}}, len(txs))}
	}
	r.add(txs, response)
	return response
}

func (r *record) add(txs [][]byte, response *api.SubmitResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, tx := range txs {
		// One entry for a run of refusals keeps the record of an overload small.
		receipt, earlier := response.Receipts[i], r.told[body(tx)]
		if len(earlier) == 0 || receipt.Status != api.Receipt_REFUSED {
			r.told[body(tx)] = append(earlier, told{receipt, response.LogId})
		}
	}
}

func taken(receipt *api.Receipt) bool {
	return receipt.Status == api.Receipt_ACCEPTED || receipt.Status == api.Receipt_POSTED
}

// post sends txs until all are posted or used, and returns their last receipts.
func (c *cluster) post(node int, txs ...[]byte) (receipts []*api.Receipt) {
	c.t.Helper()
	c.await("transactions are posted", func() bool {
		receipts = c.record.submit(c.members[node], true, txs...).Receipts
		return !slices.ContainsFunc(receipts, func(r *api.Receipt) bool {
			return r.Status != api.Receipt_POSTED && r.Status != api.Receipt_USED
		})
	})
	return receipts
}

// accept sends txs until all are accepted.
func (c *cluster) accept(node int, txs ...[]byte) (response *api.SubmitResponse) {
	c.t.Helper()
	c.await("transactions are accepted", func() bool {
		response = c.record.submit(c.members[node], false, txs...)
		return !slices.ContainsFunc(response.Receipts, func(r *api.Receipt) bool { return !taken(r) })
	})
	return response
}

func (c *cluster) sign(account, sequence uint64, ops ...frame.Op) []byte {
	return frame.Sign(c.population.PrivateKey(account), c.record.chain, frame.DomainSequenced, account, sequence, ops)
}

func (c *cluster) pay(account, sequence uint64) []byte {
	return c.sign(account, sequence, frame.Op{Kind: frame.Transfer, Account: account + 1, Amount: 1})
}

// load is clients that send the exchange's traffic to random nodes, and send
// each transaction again until it is settled.
type load struct {
	c                *cluster
	settled, refused atomic.Int64
	stop             func()
}

// startLoad runs clients that each pause between batches, until stop or the end of the test.
func (c *cluster) startLoad(clients, batch int, pause time.Duration) *load {
	l := &load{c: c}
	var stopped atomic.Bool
	var running sync.WaitGroup
	l.stop = func() {
		stopped.Store(true)
		running.Wait()
	}
	c.t.Cleanup(l.stop)
	for shard := range clients {
		generator := must(c.population.NewGenerator(workload.Config{
			Chain: c.record.chain, Mix: workload.Exchange, Shard: shard, Shards: clients, Reserved: reserved}))
		random := rand.New(rand.NewPCG(1, uint64(shard)))
		running.Go(func() {
			for open := [][]byte(nil); !stopped.Load(); time.Sleep(pause) {
				for len(open) < batch {
					open = append(open, generator.Next(nil).Bytes)
				}
				open = l.attempt(c.members[random.IntN(3)], open)
			}
		})
	}
	return l
}

func (l *load) attempt(to *member, txs [][]byte) (open [][]byte) {
	for i, receipt := range l.c.record.submit(to, false, txs...).Receipts {
		if taken(receipt) || receipt.Status == api.Receipt_USED {
			l.settled.Add(1)
			continue
		}
		if open = append(open, txs[i]); receipt.Status == api.Receipt_REFUSED {
			l.refused.Add(1)
		}
	}
	return open
}

// advance waits until count more transactions have been settled.
func (l *load) advance(count int64) {
	l.c.t.Helper()
	goal := l.settled.Load() + count
	l.c.await("the load is served", func() bool { return l.settled.Load() >= goal })
}

// until waits for something that the load must bring about. A slow machine gets the time for plenty of transactions.
func (l *load) until(what string, done func() bool) {
	l.c.t.Helper()
	const plenty = 20_000
	for deadline, limit := time.Now().Add(patience), l.settled.Load()+plenty; !done(); l.advance(1) {
		if time.Now().After(deadline) && l.settled.Load() > limit {
			l.c.t.Fatalf("gave up waiting until %s, after %d transactions", what, l.settled.Load())
		}
	}
}

// landing is where a transaction is on the ledger, and what it did there.
type landing struct {
	position int
	height   uint64
	status   exchange.Status
	outcomes []exchange.Outcome
}

// readLedger replays the ledger as a verifier does, and returns each sequenced transaction's landings.
func (c *cluster) readLedger(watch ...func(*ledger.Effects)) map[string][]landing {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	up, store := c.ledger.Client(), state.New()
	must(exchange.Open(store, c.genesis.Setup(), c.population.Opening()))
	host, tip := exchange.NewHost(store), must(up.Cursors(ctx)).Height
	landings, position, errTip := map[string][]landing{}, 0, errors.New("at the tip")
	err := up.FollowState(ctx, must(ledger.New(c.genesis)), func(_ ledgerclient.Block, e *ledger.Effects) error {
		var r exchange.Recorder
		host.Recorder = &r
		for _, span := range frame.Spans(e.Frames) {
			for i, authentic := range replay.Authenticate(c.record.chain, store, span) {
				host.Apply(span[i], authentic)
			}
		}
		for _, see := range watch {
			see(e)
		}
		for i, f := range e.Frames {
			for _, tx := range r.TxsOf(r.Frames[i]) {
				if position++; f.Kind == frame.Sequenced {
					name := string(f.Bytes[tx.Start:tx.End])
					landings[name] = append(landings[name], landing{position, e.Height, tx.Status, r.OutcomesOf(&tx)})
				}
			}
		}
		if e.Height > tip {
			return errTip
		}
		return nil
	})
	if !errors.Is(err, errTip) {
		c.t.Fatal(err)
	}
	return landings
}

// audit waits for the backlog to empty, and checks every answer against the ledger.
func (c *cluster) audit() {
	c.t.Helper()
	c.await("everything is posted", func() bool {
		leader, _, _ := c.roles()
		status := c.status(leader)
		return status.Ready && status.Posted.GetTicket() == status.AcceptedTicket
	})
	landings := c.readLedger()
	tickets := map[uint64]map[uint64]int{} // position, by log and ticket
	for name, answers := range c.record.told {
		at := landings[name]
		if !slices.ContainsFunc(answers, func(a told) bool { return a.Status != api.Receipt_REFUSED }) && len(at) > 0 {
			c.t.Fatalf("%x was only ever refused, and is on the ledger", name)
		}
		for _, a := range answers {
			if !taken(a.Receipt) {
				continue
			}
			if len(at) != 1 || at[0].status != exchange.Executed || slices.Contains(at[0].outcomes, exchange.OutOfWork) {
				c.t.Fatalf("%x was answered %v, and on the ledger it is %+v", name, a, at)
			}
			if a.Status == api.Receipt_POSTED && a.Height != at[0].height {
				c.t.Fatalf("%x was answered %v, and is in block %d", name, a, at[0].height)
			}
			if tickets[a.logID] == nil {
				tickets[a.logID] = map[uint64]int{}
			}
			if other, given := tickets[a.logID][a.Ticket]; given && other != at[0].position {
				c.t.Fatalf("ticket %d was given twice", a.Ticket)
			}
			tickets[a.logID][a.Ticket] = at[0].position
		}
	}
	for _, positions := range tickets {
		last := 0
		for _, ticket := range slices.Sorted(maps.Keys(positions)) {
			if positions[ticket] <= last {
				c.t.Fatalf("ticket %d was posted out of order, or its transaction has two", ticket)
			}
			last = positions[ticket]
		}
	}
}
