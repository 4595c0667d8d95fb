package client

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/cases"
	"github.com/tidewell/quayside/internal/sys/net/retry"
	"github.com/tidewell/quayside/internal/user/devkeys"
)

func TestADevelopmentKeyCanOwnNothingOnARealChain(t *testing.T) {
	for _, text := range cases.Load().DevelopmentKeys {
		owner, err := AddressFromAPI(text)
		require.NoError(t, err)
		require.ErrorIs(t, shop.checkOps([]Op{OpenAccount(owner)}), devkeys.ErrPublic)
		require.ErrorIs(t, shop.checkOps([]Op{Withdraw(owner, 0, 1)}), devkeys.ErrPublic)
	}
}

// scripted is a sequencer that gives each transaction of a request the script's receipt.
type scripted struct {
	*fakeSequencer
	requests chan []frame.Tx
	script   chan *api.Receipt
}

func newScripted(script ...*api.Receipt) scripted {
	s := scripted{new(fakeSequencer), make(chan []frame.Tx, 100), make(chan *api.Receipt, len(script))}
	for _, receipt := range script {
		s.script <- receipt
	}
	close(s.script)
	return s
}

func (s scripted) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewSequencerServiceHandler(s))
	mux.Handle(apiconnect.NewVerifierServiceHandler(fakeVerifier{}))
	return mux
}

func (s scripted) Submit(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	receipt, more := <-s.script
	if !more {
		receipt = &api.Receipt{Status: api.Receipt_POSTED}
	}
	out := &api.SubmitResponse{LogId: 1}
	var txs []frame.Tx
	for _, raw := range r.Transactions {
		tx, _ := frame.ParseTx(raw)
		txs, out.Receipts = append(txs, tx), append(out.Receipts, receipt)
	}
	s.requests <- txs
	return out, nil
}

func refusal(code api.Refusal_Code, retryAfterMs uint32) *api.Receipt {
	return &api.Receipt{Status: api.Receipt_REFUSED, Refusal: &api.Refusal{Code: code, RetryAfterMs: retryAfterMs}}
}

func TestOnOldRulesAnOrderHasNoLastBlockAndAReferenceIsRefused(t *testing.T) {
	node := newScripted()
	s := signerOf(t, among(t, node.handler()))
	require.ErrorIs(t, post(t.Context(), s, Pay(1, 0, 5, "INV-1")), ErrOldRules)
	_, err := s.SendBy(t.Context(), 500, Transfer(1, 0, 5))
	require.ErrorIs(t, err, ErrOldRules)
	require.NoError(t, post(t.Context(), s, Place(Order{ID: 1, Price: 1, Lots: 1})))
	first := (<-node.requests)[0]
	require.Equal(t, []uint64{0, 0}, []uint64{first.Sequence, first.LastBlock})
}

func TestWhatRestoredSequencersLostIsSentAgainAtTheFirstGap(t *testing.T) {
	node := newScripted(&api.Receipt{Status: api.Receipt_ACCEPTED, Ticket: 53}, refusal(api.Refusal_SEQUENCE_GAP, 1))
	s := signerOf(t, among(t, node.handler()))
	first, err := s.Send(t.Context(), Transfer(1, 0, 5))
	require.NoError(t, err)
	require.NoError(t, first.Accepted(t.Context()))
	require.NoError(t, post(t.Context(), s, Transfer(2, 0, 6)))
	require.Equal(t, []int{1, 1, 2}, []int{len(<-node.requests), len(<-node.requests), len(<-node.requests)})
}

func TestWhatIsNotPostedIsSentAgainAsSoonAsTheLogHasANewID(t *testing.T) {
	s := sender{accepted: []*flight{{ticket: 5, log: 1, due: time.Now().Add(time.Hour)}}}
	for _, log := range []uint64{7, 7, 1, 0, 1} { // a node may lag, or have no mark
		s.pass(&api.PostedMark{LogId: log})
		require.Empty(t, s.waiting)
	}
	s.pass(&api.PostedMark{LogId: 2, Ticket: 9})
	require.Len(t, s.waiting, 1)
}

func TestAnOverloadedSequencerIsGivenItsTimeAndIsNotLeft(t *testing.T) {
	full := refusal(api.Refusal_OVERLOADED, 100)
	node, other := newScripted(full, full, full), newScripted()
	c := among(t, node.handler(), other.handler())
	c.posted.start.Do(func() {}) // these nodes have no marks, which would move the client on
	s, began := signerOf(t, c), time.Now()
	c.sequencers.turn.Store(0)
	require.NoError(t, post(t.Context(), s, Transfer(1, 0, 5)))
	require.GreaterOrEqual(t, time.Since(began), 300*time.Millisecond)
	require.Empty(t, other.requests)

	waits := map[time.Duration]bool{}
	for range 20 {
		waits[retry.Advised(&RefusalError{full.Refusal})] = true
	}
	require.Greater(t, len(waits), 10, "clients would return together")
}

// swelling answers in 1.2 MB with what would take 70 MB to hold.
type swelling struct{ fakeVerifier }

func (swelling) ListTrades(context.Context, *api.ListTradesRequest) (*api.ListTradesResponse, error) {
	trades, empty := make([]*api.Trade, 600_000), new(api.Trade)
	for i := range trades {
		trades[i] = empty
	}
	return &api.ListTradesResponse{Trades: trades}, nil
}

func TestAnAnswerThatWouldSwellIsNotDecoded(t *testing.T) {
	c := among(t, handler(apiconnect.NewVerifierServiceHandler(swelling{})))
	_, err := c.verifiers.nodes[0].ListTrades(t.Context(), &api.ListTradesRequest{})
	require.ErrorContains(t, err, "parts")
}

func TestTheLongestAdviceOfAnOverloadKeepsAClientAwayForSevenSeconds(t *testing.T) {
	for range 100 {
		require.InDelta(t, 6.5, retry.Advised(&RefusalError{&api.Refusal{RetryAfterMs: 6000}}).Seconds(), 0.5)
	}
}
