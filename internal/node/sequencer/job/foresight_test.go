package job

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

var (
	twoOutcomes = []exchange.Outcome{exchange.NoSuchOrder, exchange.OK}
	oneFill     = []exchange.Event{
		{Kind: exchange.Filled, Op: 1, Account: 7, Price: 100, Amount: 3, Side: frame.Sell},
		{Kind: exchange.Debited, Op: 1, Account: 8, Reason: exchange.ByTradingFee, Amount: 2},
	}
)

func TestAReceiptGetsTheOutcomesAndFills(t *testing.T) {
	var got api.Receipt
	Foresight(AppendForesight(nil, 300, twoOutcomes, oneFill)).Fill(&got)
	want := &api.Receipt{AsOf: 300, Outcomes: []string{"no_such_order", "ok"},
		Fills: []*api.ProvisionalFill{{Operation: 1, MakerAccount: 7, Price: 100, Lots: 3, TakerBuys: true, TakerFee: 2}}}
	require.True(t, proto.Equal(want, &got), got.String())
}

func TestNoOutcomesMakeAResponseTooLargeForGRPC(t *testing.T) {
	longest := exchange.OK
	for outcome := range exchange.Outcome(255) {
		if len(outcome.String()) > len(longest.String()) {
			longest = outcome
		}
	}
	heavy := Foresight(AppendForesight(nil, 1, slices.Repeat([]exchange.Outcome{longest}, frame.MaxOps), nil))
	j, response := &Job{Answers: slices.Repeat([]Answer{{Foresight: heavy}}, MaxTxs)}, new(api.SubmitResponse)
	j.LimitForesight()
	for _, answer := range j.Answers {
		receipt := &api.Receipt{Status: api.Receipt_POSTED, Ticket: 1 << 60, Height: 1 << 40}
		answer.Foresight.Fill(receipt)
		response.Receipts = append(response.Receipts, receipt)
	}
	require.Len(t, response.Receipts[0].Outcomes, frame.MaxOps)
	require.Less(t, proto.Size(response), 4<<20)
}

func FuzzForesight(f *testing.F) {
	f.Add(string(AppendForesight(nil, 300, twoOutcomes, oneFill)))
	f.Add(strings.Repeat("\xff", 12))
	f.Fuzz(func(t *testing.T, data string) {
		var receipt api.Receipt
		if Foresight(data).Fill(&receipt); receipt.Outcomes == nil {
			require.Zero(t, proto.Size(&receipt))
		}
	})
}
