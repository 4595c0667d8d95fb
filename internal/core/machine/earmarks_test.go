package machine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/audit/model"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// runEarmarks has companies earmark, release and return among their other dealings, while the ring of references turns.
func runEarmarks(t *testing.T, seed uint64, frames int, seen map[string]bool) {
	setup := testSetup(exchange.Room{NewKeys: 2000, Orders: 90, CrowdFee: 5, Outbox: 1000})
	setup.Edition, setup.DayBlocks, setup.ReferenceRoom = exchange.Edition, 1, 41
	x := newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, 3))
	c := &companies{venue: x, View: exchange.NewView(x.host.State), random: rand.New(rand.NewPCG(seed, 5)), plans: map[uint64][][]frame.Op{}}
	c.mostly = func(signer exchange.Key) frame.Op {
		return workload.Dealing{Random: c.random, View: c.View, Height: c.height}.Earmarking(signer.Account)
	}
	totals := c.Totals()
	for range frames {
		c.height++
		switch roll := c.random.IntN(100); {
		case roll == 0:
			pause := frame.UpgradeItem{Image: Guest().Hash(), DayBlocks: 1, ReferenceRoom: 41, TradesFrom: c.height + 20}
			x.add(frame.Placed{Kind: frame.Upgrade, First: true, Height: c.height, Bytes: pause.Append(nil)}, true)
		case roll < 15:
			ops := []frame.Op{c.mostly(exchange.Key{}), c.mostly(exchange.Key{})}
			c.sent = append(c.sent, ops...)
			x.add(frame.Placed{First: true, Height: c.height, Bytes: frame.AppendFrame(nil, [][]byte{frame.OperatorTx(0, ops)}, new([32]byte), 200)}, true)
		default:
			x.add(c.frame(), true)
		}
	}
	_, did := x.replay(t)
	m := requireModelAgrees(t, setup, x)
	kept := []*model.Earmark{}
	for number := c.OldestReference(); number < c.NextReference(); number++ {
		if e := c.EarmarkNumbered(number); e != nil {
			kept = append(kept, &model.Earmark{
				Payer: e.Payer, Payee: e.Payee, Arbiter: uint64(uint32(e.Arbiter + 1)), Asset: e.Asset, Remaining: e.Remaining, Released: e.Released, LastBlock: e.LastBlock,
			})
		}
	}
	require.Equal(t, append(kept[:0:0], m.Earmarks()...), kept)
	for _, w := range did.Withdrawals {
		totals[w.Asset] -= w.Amount
	}
	require.Equal(t, totals, c.Totals())
	require.Len(t, did.Outcomes, len(c.sent))
	for i, op := range c.sent {
		seen[op.Kind.String()+" "+did.Outcomes[i].String()] = true
	}
	seen["forgotten"] = seen["forgotten"] || c.OldestReference() > 2*uint64(setup.ReferenceRoom)
}

func TestGuestNativeAndModelAgreeOnEarmarks(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(4) {
		runEarmarks(t, seed, 900, seen)
	}
	for kind, outcomes := range map[string]string{
		"earmark": `ok no_such_asset no_such_account zero_amount bad_party expired too_long earmarked reference_conflict similar_reference state_full
			over_limit insufficient_funds not_approved not_allowed`,
		"release_earmark": "ok no_such_earmark not_allowed not_approved earmark_changed zero_amount insufficient_funds over_limit",
		"return_earmark":  "ok no_such_earmark not_allowed not_approved earmark_changed zero_amount",
		"transfer":        "earmarked",
	} {
		for outcome := range strings.FieldsSeq(outcomes) {
			assert.True(t, seen[kind+" "+outcome], "%s %s", kind, outcome)
		}
	}
	assert.True(t, seen["forgotten"])
}

func FuzzEarmarks(f *testing.F) {
	f.Add(uint64(4))
	f.Fuzz(func(t *testing.T, seed uint64) { runEarmarks(t, seed, 300, map[string]bool{}) })
}

// The tracer stretches each walk to its deepest, so these need only take the longest ways through the rest of the code.
func TestHeaviestEarmarksFitTheStepLimit(t *testing.T) {
	const asset, amount = 7, 1 << 20
	invoice := func(n int) frame.Reference {
		return frame.NewReference(fmt.Sprintf("%s%06d", strings.Repeat("1-", 15), n))
	}
	earmark := func(n int, lastBlock uint64) frame.Op {
		return frame.Op{
			Kind: frame.Earmark, Asset: asset, Account: heavyAccounts - 1, Lots: heavyAccounts - 1, Amount: amount, Reference: invoice(n), LastBlock: lastBlock,
			Capped: true, MaxFee: math.MaxUint64, Hint: 1,
		}
	}
	earmarked := func(x *venue, then frame.Op) [][]frame.Op {
		txs := fill(frame.MaxOps/8, always(then))
		for account, ops := range txs {
			for n := range ops {
				ops[n].Account, ops[n].Reference, ops[n].Lots = uint64(account), invoice(n), amount
				x.forced(uint64(account), []frame.Op{earmark(n, 0)})
			}
		}
		x.height = 1
		return txs
	}
	forgetting := func(x *venue, kind frame.OpKind) [][]frame.Op {
		for n := range frame.MaxOps {
			x.forced(0, []frame.Op{
				{Kind: frame.Transfer, Amount: 1, Reference: frame.NewReference(fmt.Sprint(n))}, earmark(1000+n, 0),
				{Kind: frame.ReleaseEarmark, Reference: invoice(1000 + n), Lots: amount, Amount: amount},
			})
		}
		x.height = (exchange.ReferenceDays + 1) * exchange.DefaultDayBlocks
		return fill(1, func(n int) frame.Op {
			op := earmark(n, x.height)
			op.Kind = kind
			return op
		})
	}
	for name, prepare := range map[string]func(*venue) [][]frame.Op{
		"releases": func(x *venue) [][]frame.Op { return earmarked(x, frame.Op{Kind: frame.ReleaseEarmark, Amount: amount}) },
		"returns":  func(x *venue) [][]frame.Op { return earmarked(x, frame.Op{Kind: frame.ReturnEarmark}) },
		"earmarks that each forget a payment and an earmark": func(x *venue) [][]frame.Op { return forgetting(x, frame.Earmark) },
		"transfers that do": func(x *venue) [][]frame.Op { return forgetting(x, frame.Transfer) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := newExchangeWith(setupOf(exchange.Edition), slices.Repeat([][32]byte{publicKey(0)}, heavyAccounts))
			txs := prepare(x)
			x.host.NewBlock()
			full, idle, did := x.weigh(t, txs, 0)
			require.Equal(t, []exchange.Outcome{exchange.OK}, slices.Compact(did.Outcomes))
			requireFits(t, full, idle)
			t.Logf("at most %d stretched for a unit", full.stretched)
		})
	}
}
