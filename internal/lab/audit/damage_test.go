package audit_test

import (
	"encoding/binary"
	"iter"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/audit"
	"github.com/tidewell/quayside/internal/lab/chaos"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

// copyOfRecord is a record in memory, to be damaged.
type copyOfRecord struct {
	*testing.T
	calls  []audit.Call
	blocks []audit.Block
}

func collect[T any](t *testing.T, all iter.Seq2[T, error]) (items []T) {
	for item, err := range all {
		if err != nil {
			t.Fatal(err)
		}
		items = append(items, item)
	}
	return items
}

func stream[T any](items []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	}
}

// answer offers copies of the answers of a type to change, latest first, until it takes one.
func answer[R proto.Message](r *copyOfRecord, change func(c *audit.Call, response R) bool) {
	for i, c := range slices.Backward(r.calls) {
		if response, ok := c.Response.(R); ok {
			c.Request, response = proto.Clone(c.Request), proto.CloneOf(response)
			if c.Response = response; change(&c, response) {
				r.calls[i] = c
				return
			}
		}
	}
	r.Fatal("the record has no such answer to damage")
}

func receipt(r *copyOfRecord, status api.Receipt_Status, change func(*api.SubmitRequest, *api.Receipt)) {
	answer(r, func(c *audit.Call, m *api.SubmitResponse) bool {
		fits := !c.Forged && m.Receipts[0].Status == status
		change(c.Request.(*api.SubmitRequest), m.Receipts[0])
		return fits
	})
}

// block offers copies of the blocks to change, until it takes one.
func (r *copyOfRecord) block(change func(*audit.Block) bool) {
	for i, b := range r.blocks {
		e := *b.Effects
		e.Frames, e.Payments, e.Game = slices.Clone(e.Frames), slices.Clone(e.Payments), slices.Clone(e.Game)
		if b.Effects = &e; change(&b) {
			r.blocks[i] = b
			return
		}
	}
	r.Fatal("the record has no such block to damage")
}

// without drops something from every block.
func (r *copyOfRecord) without(drop func(*ledger.Effects)) {
	for i := range r.blocks {
		e := *r.blocks[i].Effects
		drop(&e)
		r.blocks[i].Effects = &e
	}
}

func decision(r *copyOfRecord, change func(game.Finalized) game.Event) {
	r.block(func(b *audit.Block) bool {
		at := slices.IndexFunc(b.Game, func(e game.Event) bool { _, final := e.(game.Finalized); return final })
		if at >= 0 {
			b.Game[at] = change(b.Game[at].(game.Finalized))
		}
		return at >= 0
	})
}

func forfeit(r *copyOfRecord, change func(*game.Forfeited)) {
	r.block(func(b *audit.Block) bool {
		for i, event := range b.Game {
			if e, ok := event.(game.Forfeited); ok {
				change(&e)
				b.Game[i] = e
				return true
			}
		}
		return false
	})
}

func payment(r *copyOfRecord, change func(*ledger.Payment)) {
	r.block(func(b *audit.Block) bool {
		if len(b.Payments) > 0 {
			change(&b.Payments[0])
		}
		return len(b.Payments) > 0
	})
}

// unsent is a transaction of key 1 with a sequence number that was never reached.
var unsent = append([]byte{1, 0xff, 0xff, 0x7f, 1, 0, 0, 1}, make([]byte, 64)...)

type damage struct {
	id   audit.ID
	what string
	do   func(*copyOfRecord)
}

var damagedReceipts = []damage{
	{audit.PostedIsInBlock, "a receipt names too early a block", func(r *copyOfRecord) {
		receipt(r, api.Receipt_POSTED, func(_ *api.SubmitRequest, receipt *api.Receipt) { receipt.Height = 1 })
	}},
	{audit.PostedIsInBlock, "a mark is a block early", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.PostedMark) bool { m.Height--; return m.Ticket > 0 })
	}},
	{audit.AcceptedIsPosted, "an accepted transaction is lost", func(r *copyOfRecord) {
		receipt(r, api.Receipt_ACCEPTED, func(request *api.SubmitRequest, _ *api.Receipt) { request.Transactions[0] = unsent })
	}},
	{audit.AcceptedIsPosted, "a ticket is out of order", func(r *copyOfRecord) {
		receipt(r, api.Receipt_ACCEPTED, func(_ *api.SubmitRequest, receipt *api.Receipt) { receipt.Ticket = 1 })
	}},
	{audit.RefusedIsNot, "a transaction gets no receipt", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.SubmitResponse) bool { m.Receipts = m.Receipts[1:]; return true })
	}},
	{audit.RefusedIsNot, "what was refused is posted", func(r *copyOfRecord) {
		for i, c := range r.calls {
			if m, ok := c.Response.(*api.SubmitResponse); ok && i < len(r.calls)/10 {
				r.calls[i].Response = &api.SubmitResponse{Receipts: slices.Repeat([]*api.Receipt{{Status: api.Receipt_REFUSED}}, len(m.Receipts))}
			}
		}
	}},
	{audit.UnknownSettles, "an unknown is never settled", func(r *copyOfRecord) {
		r.calls = append(r.calls, audit.Call{Request: &api.SubmitRequest{Transactions: [][]byte{unsent}}})
	}},
	{audit.UnknownSettles, "an unused number is called used", func(r *copyOfRecord) {
		receipt(r, api.Receipt_USED, func(request *api.SubmitRequest, _ *api.Receipt) { request.Transactions[0] = unsent })
	}},
	{audit.UnknownSettles, "first attempts are called used", func(r *copyOfRecord) {
		for i, c := range r.calls {
			if m, ok := c.Response.(*api.SubmitResponse); ok {
				r.calls[i].Response = &api.SubmitResponse{Receipts: slices.Repeat([]*api.Receipt{{Status: api.Receipt_REFUSED}}, len(m.Receipts))}
				if m.Receipts[0].Status == api.Receipt_ACCEPTED {
					r.calls[i].Response.(*api.SubmitResponse).Receipts[0] = &api.Receipt{Status: api.Receipt_USED}
				}
			}
		}
	}},
	{audit.UnknownSettles, "what ran is refused for a revoked key", func(r *copyOfRecord) {
		receipt(r, api.Receipt_ACCEPTED, func(_ *api.SubmitRequest, receipt *api.Receipt) {
			receipt.Status, receipt.Refusal = api.Receipt_REFUSED, &api.Refusal{Code: api.Refusal_REVOKED_KEY}
		})
	}},
	{audit.UnknownSettles, "a key is called revoked before it is", refuseEarly},
	{audit.NextIsCurrent, "a next number is one short", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.NextSequenceResponse) bool { m.Sequences[0]--; return true })
	}},
	{audit.NoForgery, "a forgery is accepted", func(r *copyOfRecord) {
		answer(r, func(c *audit.Call, m *api.SubmitResponse) bool {
			m.Receipts[0].Status = api.Receipt_ACCEPTED
			return c.Forged
		})
	}},
}

// refuseEarly adds a refusal that would be right at the end of the run, and dates it at the start.
func refuseEarly(r *copyOfRecord) {
	var revoked *api.Key
	answer(r, func(_ *audit.Call, m *api.GetAccountResponse) bool {
		for _, key := range m.Keys {
			if key.Revoked {
				revoked = key
			}
		}
		return revoked != nil
	})
	first := r.calls[slices.IndexFunc(r.calls, func(c audit.Call) bool { _, ok := c.Response.(*api.LedgerGetStatusResponse); return ok })]
	r.calls = append(r.calls, audit.Call{
		Ended: first.Began, Request: &api.SubmitRequest{Transactions: [][]byte{append(binary.AppendUvarint(nil, revoked.Index), unsent[1:]...)}},
		Response: &api.SubmitResponse{Receipts: []*api.Receipt{{Status: api.Receipt_REFUSED, Refusal: &api.Refusal{Code: api.Refusal_REVOKED_KEY}}}},
	})
}

var damagedReads = []damage{
	{audit.ReadsTrue, "a balance is a cent out", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.GetAccountResponse) bool {
			m.Balances = append(m.Balances, &api.Balance{})[:max(len(m.Balances), 1)]
			m.Balances[0].Available++
			return true
		})
	}},
	{audit.ReadsTrue, "a book lacks its best bid", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.GetBookResponse) bool {
			m.Bids = m.Bids[min(1, len(m.Bids)):]
			return len(m.Bids) > 0
		})
	}},
	{audit.ReadsTrue, "a search misses a key", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.FindKeysResponse) bool { m.Keys = m.Keys[1:]; return true })
	}},
	{audit.ReadsTrue, "the latest trade is not listed", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.ListTradesResponse) bool {
			m.Trades = m.Trades[:max(len(m.Trades)-1, 0)]
			return len(m.Trades) > 0
		})
	}},
	{audit.ReadsTrue, "a block's summary has a transaction too many", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.ListBlocksResponse) bool { m.Blocks[0].Transactions++; return true })
	}},
	{audit.FeedsWhole, "a feed skips a transaction", func(r *copyOfRecord) {
		answer(r, func(c *audit.Call, m *api.WatchTransactionsResponse) bool {
			m.Transactions = m.Transactions[min(1, len(m.Transactions)):]
			return len(m.Transactions) > 0 && c.Request.(*api.WatchTransactionsRequest).Account == nil
		})
	}},
	{audit.FeedsWhole, "a feed has a wrong outcome", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.WatchOutcomesResponse) bool {
			if len(m.Outcomes) > 0 {
				m.Outcomes[0] ^= 1
			}
			return len(m.Outcomes) > 0
		})
	}},
	{audit.FeedsWhole, "a feed repeats a trade", func(r *copyOfRecord) {
		answer(r, func(c *audit.Call, m *api.WatchTradesResponse) bool {
			m.Trades = append(m.Trades, m.Trades[max(len(m.Trades)-1, 0):]...)
			request := c.Request.(*api.WatchTradesRequest)
			return len(m.Trades) > 0 && request.Market == nil && request.Account == nil
		})
	}},
	{audit.NeverBack, "a read ignores at_least", func(r *copyOfRecord) {
		answer(r, func(c *audit.Call, m *api.GetKeyResponse) bool {
			c.Request.(*api.GetKeyRequest).AtLeast = &api.Position{Height: m.Position.Height + 1}
			return true
		})
	}},
	{audit.NeverBack, "a node answers from an old state", repeatFirstRead},
	{audit.BehindSaysSo, "an old state is called current", repeatFirstRead},
	{audit.VerdictsTrue, "a verifier has another root", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.ListBatchesResponse) bool { m.Batches[0].TrueRoot = "00"; return true })
	}},
	{audit.OneLedger, "a ledger node has another state", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.LedgerGetStatusResponse) bool { m.StateHash[0]++; return true })
	}},
}

func repeatFirstRead(r *copyOfRecord) {
	c := r.calls[slices.IndexFunc(r.calls, func(c audit.Call) bool {
		m, ok := c.Response.(*api.GetAccountResponse)
		return ok && !m.Freshness.GetStale()
	})]
	c.Began, c.Ended = r.calls[len(r.calls)-1].Ended, r.calls[len(r.calls)-1].Ended
	r.calls = append(r.calls, c)
}

var damagedBlocks = []damage{
	{audit.AppliedOnce, "a frame is posted twice", func(r *copyOfRecord) {
		r.block(func(b *audit.Block) bool {
			b.Frames = append(b.Frames, b.Frames[max(len(b.Frames)-1, 0):]...)
			return len(b.Frames) > 0 && b.Frames[len(b.Frames)-1].Kind == frame.Sequenced
		})
	}},
	{audit.NoFalseFinal, "another root is final", func(r *copyOfRecord) {
		decision(r, func(e game.Finalized) game.Event { e.Root[0]++; return e })
	}},
	{audit.NoValidRemoved, "the valid root is removed", func(r *copyOfRecord) {
		decision(r, func(e game.Finalized) game.Event { return game.Removed{Entry: e.Entry} })
	}},
	{audit.DisputesEnd, "nothing is ever decided", func(r *copyOfRecord) {
		r.without(func(e *ledger.Effects) {
			e.Game = slices.DeleteFunc(slices.Clone(e.Game), func(e game.Event) bool { _, final := e.(game.Finalized); return final })
		})
		r.idle()
	}},
	{audit.StakesAddUp, "a forfeit rewards the winner at once", func(r *copyOfRecord) {
		forfeit(r, func(e *game.Forfeited) { e.Reward, e.Held = e.Held, 0 })
	}},
	{audit.StakesAddUp, "a stake with no false root or move is forfeited", func(r *copyOfRecord) {
		forfeit(r, func(e *game.Forfeited) { e.Stake.Out = game.ByClock })
		r.without(func(e *ledger.Effects) {
			e.Game = slices.DeleteFunc(slices.Clone(e.Game), func(e game.Event) bool { _, backed := e.(game.Backed); return backed })
		})
	}},
	{audit.StakesAddUp, "the game holds a unit too few", func(r *copyOfRecord) {
		r.block(func(b *audit.Block) bool { b.Staked--; return len(b.Game) > 0 })
	}},
	{audit.PaidWhenFinal, "a payout goes to another address", func(r *copyOfRecord) { payment(r, func(p *ledger.Payment) { p.To[0]++ }) }},
	{audit.PaidWhenFinal, "a payout comes before its root is final", func(r *copyOfRecord) {
		at := slices.IndexFunc(r.blocks, func(b audit.Block) bool { return len(b.Payments) > 0 })
		r.block(func(b *audit.Block) bool { b.Payments = r.blocks[at].Payments[:1]; return int(b.Height) == at-10 })
		r.block(func(b *audit.Block) bool {
			b.Payments = b.Payments[min(1, len(b.Payments)):]
			return int(b.Height) == at+1
		})
	}},
	{audit.PaidWithinEscrow, "a payout passes the deposits", func(r *copyOfRecord) { payment(r, func(p *ledger.Payment) { p.Amount = 1 << 63 }) }},
	{audit.InboxOnTime, "a forced transaction is never placed", func(r *copyOfRecord) {
		r.without(func(e *ledger.Effects) {
			e.Frames = slices.DeleteFunc(slices.Clone(e.Frames), func(p frame.Placed) bool { return p.Kind == frame.Forced })
		})
	}},
	{audit.ExitAlone, "nothing is ever paid", func(r *copyOfRecord) {
		r.without(func(e *ledger.Effects) { e.Payments = nil })
		r.idle()
	}},
	{audit.OneLedger, "a validator signs twice", func(r *copyOfRecord) {
		r.block(func(b *audit.Block) bool { b.Evidence = 1; return true })
	}},
	{audit.BlocksCapped, "a block has 301 transactions", func(r *copyOfRecord) {
		r.block(func(b *audit.Block) bool { b.Slots = 301; return true })
	}},
}

// idle lets every deadline pass.
func (r *copyOfRecord) idle() {
	for range 1000 {
		r.blocks = append(r.blocks, audit.Block{Effects: &ledger.Effects{Height: uint64(len(r.blocks) + 1)}})
	}
}

// recorded is a good run.
type recorded struct {
	*audit.Report
	record audit.Record
	calls  []audit.Call
	blocks []audit.Block
}

func run(t *testing.T, config chaos.Config) recorded {
	config.Dir, config.Binary, config.Progress = t.TempDir(), devnettest.Binary(t), t.Logf
	result, err := chaos.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	} else if result.Err() != nil {
		t.Fatalf("the run to be damaged failed: %v", result.Err())
	}
	good, err := audit.Open(filepath.Join(config.Dir, chaos.RecordDir))
	if err != nil {
		t.Fatal(err)
	}
	return recorded{result.Audit, good, collect(t, good.Calls), collect(t, good.Blocks)}
}

func (good recorded) judge(t *testing.T, change func(*copyOfRecord)) *audit.Report {
	r, damaged := &copyOfRecord{t, slices.Clone(good.calls), slices.Clone(good.blocks)}, good.record
	change(r)
	damaged.Calls, damaged.Blocks = stream(r.calls), stream(r.blocks)
	report, err := audit.Judge(t.Context(), damaged)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func (good recorded) wantBroken(t *testing.T, damages []damage) {
	for _, d := range damages {
		t.Run(string(d.id)+" "+d.what, func(t *testing.T) {
			f := good.judge(t, d.do).Of(d.id)
			if t.Log(f.Example); f.Verdict != audit.Broken {
				t.Errorf("%s is %s", d.id, f.Verdict)
			}
		})
	}
}

func TestEachPromiseCanBeFoundBroken(t *testing.T) {
	devnettest.Parallel(t)
	good := run(t, chaos.Config{
		Seed: 1, Accounts: 2000, Rate: 200, Ledgers: 4, BlockTime: 400 * time.Millisecond, Window: 120, Rounds: 1, Hold: 5 * time.Second,
		Faults: []string{"kill:leader+cut:verifier+kill:ledger", "overload"}, Leave: true,
	})
	damages := slices.Concat(damagedReceipts, damagedReads, damagedBlocks, damagedFeeds, damagedProofs, damagedPreviews)
	for _, f := range good.Findings {
		if f.Verdict != audit.Held || !slices.ContainsFunc(damages, func(d damage) bool { return d.id == f.ID }) {
			t.Errorf("%s must hold in the good record, where it is %s, and must be damaged below", f.ID, f.Verdict)
		}
	}
	good.wantBroken(t, damages)
	t.Run("an empty record is no pass", func(t *testing.T) {
		for _, f := range good.judge(t, func(r *copyOfRecord) { r.calls, r.blocks = nil, nil }).Findings {
			if f.Verdict != audit.NotExercised {
				t.Errorf("%s is %s", f.ID, f.Verdict)
			}
		}
	})
	t.Run("an exit that a marker helped is no pass", func(t *testing.T) {
		marker := &ledger.Tx{Signer: good.record.Genesis.Operator, Body: &ledger.Chunk{Inbox: math.MaxUint64}}
		report := good.judge(t, func(r *copyOfRecord) {
			r.without(func(e *ledger.Effects) { e.Txs = append(slices.Clip(e.Txs), marker) })
		})
		if f := report.Of(audit.ExitAlone); f.Verdict != audit.NotExercised {
			t.Errorf("%s is %s", f.ID, f.Verdict)
		}
	})
}

func TestACrowdedChainIsJudged(t *testing.T) {
	devnettest.Parallel(t)
	good := run(t, chaos.Config{
		Seed: 3, Accounts: 2000, Rate: 200, Ledgers: 4, BlockTime: 400 * time.Millisecond, Window: 100, Rounds: 1, Hold: 20 * time.Second,
		Faults: []string{"kill:follower"}, Crowded: true,
	})
	if c := good.Crowded; min(c.Keys, c.Books, c.Outbox, c.Fees) == 0 {
		t.Errorf("the run met the limits of room only this often: %+v", c)
	}
	good.wantBroken(t, damagedRoom)
}
