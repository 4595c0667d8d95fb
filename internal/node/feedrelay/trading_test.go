package feedrelay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/net/pass"
)

// SubmitStream does as each transaction says. It accepts any other, with its caller's pass and address as outcomes.
func (s *source) SubmitStream(ctx context.Context, stream *connect.BidiStream[api.SubmitRequest, api.SubmitResponse]) error {
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		response := &api.SubmitResponse{LogId: 7}
		for _, tx := range request.Transactions {
			receipt := &api.Receipt{Status: api.Receipt_ACCEPTED, Ticket: uint64(len(tx)),
				Outcomes: []string{stream.RequestHeader().Get(pass.Header), stream.Peer().Addr}}
			switch string(tx) {
			case "fail":
				return errors.New("it has failed")
			case "freeze":
				<-ctx.Done()
				return nil
			case "refuse":
				receipt = &api.Receipt{Status: api.Receipt_REFUSED, Refusal: &api.Refusal{Code: api.Refusal_OVERLOADED, Message: "full"}}
			case "pass on":
				response.TryAnother = true
			}
			response.Receipts = append(response.Receipts, receipt)
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func tradeRequest(id int, pass string, txs ...string) string {
	request := &api.RelayRequest{Id: uint64(id), Pass: pass}
	for _, tx := range txs {
		request.Transactions = append(request.Transactions, []byte(tx))
	}
	return protojson.MarshalOptions{}.Format(request)
}

func (v *visitor) receipt(id int) *api.Receipt {
	v.t.Helper()
	m := v.next()
	require.Equal(v.t, []any{"receipts", uint64(id)}, []any{m.Type, m.Id}, "%v", m)
	return m.Receipts[0]
}

func TestEachRequestGetsItsReceiptsInOrder(t *testing.T) {
	t.Parallel()
	const requests = 3 * maxUnanswered
	v := newSource(t).startRelay(t, 0).visit()
	for id := range requests {
		v.ask(tradeRequest(id, "", strings.Repeat("x", id+1), "refuse"))
	}
	v.ask(tradeRequest(requests, "", strings.Repeat("x", frame.MaxTxSize), "refuse"))
	for id := range requests {
		m := v.next()
		require.Equal(t, []uint64{uint64(id), 7, uint64(id + 1)}, []uint64{m.Id, m.LogId, m.Receipts[0].Ticket})
		require.Equal(t, "full", m.Receipts[1].Refusal.Message)
	}
	require.EqualValues(t, frame.MaxTxSize, v.receipt(requests).Ticket)
}

func TestASequencerSeesEachTraderOnAConnectionOfItsOwnWithItsPass(t *testing.T) {
	t.Parallel()
	r := newSource(t).startRelay(t, 0)
	one, other := r.visit(tradeRequest(1, "one", "x"), tradeRequest(2, "one", "x")), r.visit(tradeRequest(1, "other", "x"))
	first, others := one.receipt(1).Outcomes, other.receipt(1).Outcomes
	require.Equal(t, first, one.receipt(2).Outcomes)
	require.Equal(t, []string{"one", "other"}, []string{first[0], others[0]})
	require.NotEqual(t, first[1], others[1])
}

func TestATraderGoesOnAfterItsSequencerFailsFreezesOrPassesItOn(t *testing.T) {
	t.Parallel()
	v := newSource(t).startRelay(t, 0).visit()
	for tx, status := range map[string]api.Receipt_Status{"fail": api.Receipt_UNKNOWN, "freeze": api.Receipt_UNKNOWN, "pass on": api.Receipt_ACCEPTED} {
		v.ask(tradeRequest(1, "", "x"))
		before := v.receipt(1)
		v.ask(tradeRequest(2, "", tx))
		require.Equal(t, status, v.receipt(2).Status, tx)
		v.ask(tradeRequest(3, "", "x"))
		require.NotEqual(t, before.Outcomes[1], v.receipt(3).Outcomes[1], tx)
	}
}

func TestARequestThatReachesNoSequencerIsRefused(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	r := s.startRelay(t, 0)
	s.stop()
	require.Equal(t, api.Refusal_UNAVAILABLE, r.visit(tradeRequest(1, "", "x")).receipt(1).GetRefusal().GetCode())
}

func TestATransactionDoesNotWaitBehindASubscription(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	v := s.startRelay(t, 0).visit(tradeRequest(1, "", "x"), resumeRequest("payments/3", 2, testChain), tradeRequest(2, "", "x"))
	v.receipt(1)
	v.receipt(2)
	s.post(paid(3, 100))
	require.Equal(t, "subscribed", v.next().Type)
}

func TestBadRequestsOfTradersAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	r := newSource(t).startRelay(t, 0)
	for request, cause := range map[string]string{
		tradeRequest(1, "", strings.Repeat("x", maxTradeBytes)):               "at most",
		tradeRequest(1, "", slices.Repeat([]string{"x"}, maxTradeTxs+1)...):   "at most 256 transactions",
		tradeRequest(1, "a\r\nb", "x"):                                        "a pass is",
		`{"transactions": ["?"]}`:                                             "is JSON",
		`{"transactions": ["eA=="], "subscribe": ["trades/0"]}`:               "and no channel",
		`{"subscribe": ["provisional/account/3"], "bookmark": "7-1-1-extra"}`: "no bookmark",
	} {
		require.Contains(t, r.visit(request).expectFarewell(badRequest), cause)
	}
	for _, name := range []string{"account/3", "provisional/account/3/instant", "provisional/account/4294967295"} {
		require.EqualValues(t, noSuchChannel, r.visit(`{"subscribe": ["`+name+`"]}`).next().Code)
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(tradeRequest(1, "pass", "x", ""))
	f.Add(resumeRequest("provisional/book/0/10/100ms", 3, testChain))
	f.Add(`{"subscribe": ["provisional/account/3"], "unsubscribe": ["candles/1/5m"], "bookmark": "7-a-1"}`)
	h := (&node{chain: testChain}).newHub()
	f.Fuzz(func(t *testing.T, text string) {
		asked, why := h.parse([]byte(text))
		if why != nil {
			require.True(t, json.Valid(why.message("")))
			return
		}
		require.NotEqual(t, len(asked.Transactions) > 0, len(asked.Subscribe)+len(asked.Unsubscribe) > 0)
		require.LessOrEqual(t, len(asked.Transactions), maxTradeTxs)
		require.False(t, strings.ContainsAny(asked.Pass, "\r\n\x00"))
		if asked.Bookmark != "" {
			require.Equal(t, asked.Bookmark, formatBookmark(asked.bookmark))
		}
		for _, name := range asked.Subscribe {
			if c, err := parseChannel(name); err == nil && c.kind == account {
				require.Equal(t, fmt.Sprint("provisional/account/", c.number), name)
			}
		}
	})
}
