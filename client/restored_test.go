package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// restorable is a node of every role, whose signing id a test can change.
type restorable struct {
	apiconnect.UnimplementedLedgerServiceHandler
	address  string
	verifier fakeVerifier

	mu       sync.Mutex
	id       ChainID
	height   uint64
	signedBy []ChainID // of each request that it took

	onCursors atomic.Pointer[context.CancelFunc] // if set, it is called in place of an answer
}

type restorableSequencer struct {
	apiconnect.UnimplementedSequencerServiceHandler
	node *restorable
}

func newRestorable(t *testing.T, id ChainID) *restorable {
	n, mux := &restorable{id: id, height: 100}, http.NewServeMux()
	mux.Handle(apiconnect.NewLedgerServiceHandler(n))
	mux.Handle(apiconnect.NewSequencerServiceHandler(restorableSequencer{node: n}))
	mux.Handle(apiconnect.NewVerifierServiceHandler(&n.verifier))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(call.ChainHeader, goods.ID().String())
		w.Header().Set(call.SigningHeader, ChainID(n.cursors().SigningId).String())
		mux.ServeHTTP(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	n.address = server.URL
	return n
}

func (n *restorable) restore(id ChainID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.id, n.height = id, 10
}

func (n *restorable) cursors() *api.LedgerGetCursorsResponse {
	n.mu.Lock()
	defer n.mu.Unlock()
	id := n.id
	return &api.LedgerGetCursorsResponse{Height: n.height, SigningId: id[:]}
}

func (n *restorable) GetCursors(context.Context, *api.LedgerGetCursorsRequest) (*api.LedgerGetCursorsResponse, error) {
	if giveUp := n.onCursors.Load(); giveUp != nil {
		(*giveUp)()
		return nil, errors.New("it is stopping")
	}
	return n.cursors(), nil
}

func (n *restorable) GetAccount(context.Context, *api.LedgerGetAccountRequest) (*api.LedgerGetAccountResponse, error) {
	return &api.LedgerGetAccountResponse{Height: n.cursors().Height}, nil
}

func (s restorableSequencer) NextSequence(context.Context, *api.NextSequenceRequest) (*api.NextSequenceResponse, error) {
	return &api.NextSequenceResponse{Sequences: []uint64{0}, SigningId: s.node.cursors().SigningId}, nil
}

func (s restorableSequencer) Submit(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	s.node.signedBy = append(s.node.signedBy, ChainID(r.ChainId))
	return &api.SubmitResponse{Receipts: []*api.Receipt{{Status: api.Receipt_POSTED}}}, nil
}

func clientOf(t *testing.T, ledger, verifier *restorable, sequencers ...*restorable) *Client {
	n := &Network{Genesis: goods, Ledger: []string{ledger.address}, Verifiers: []string{verifier.address}}
	for _, s := range sequencers {
		n.Gateways = append(n.Gateways, s.address)
	}
	c, err := New(n)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func restoredID(number uint64) ChainID { return goods.ID().Restored(number, merkle.Hash{7}) }

func TestARunningClientReportsARestoreAndSignsNothingUnderTheNewID(t *testing.T) {
	node := newRestorable(t, goods.ID())
	c := clientOf(t, node, node, node)
	signer := signerOf(t, c)
	require.NoError(t, post(t.Context(), signer, Transfer(1, 0, 5)))
	_, err := c.LedgerAccount(t.Context(), Address{})
	require.NoError(t, err)

	node.restore(restoredID(1))
	_, err = c.LedgerAccount(t.Context(), Address{})
	require.ErrorIs(t, err, ErrRestored)
	_, err = c.Rules(t.Context())
	require.ErrorIs(t, err, ErrRestored)
	_, err = c.NextSequences(t.Context(), 0)
	require.ErrorIs(t, err, ErrRestored)
	require.ErrorIs(t, post(t.Context(), signer, Transfer(1, 0, 6)), ErrRestored)
	require.NotContains(t, node.signedBy, restoredID(1))
}

func TestANewClientSignsUnderTheIDThatASequencerAloneTells(t *testing.T) {
	down, node := &restorable{address: "127.0.0.1:1"}, newRestorable(t, restoredID(1))
	sent, err := signerOf(t, clientOf(t, down, down, node)).Send(t.Context(), Transfer(1, 0, 5))
	require.NoError(t, err)
	require.NoError(t, sent.Posted(t.Context()))
	require.Equal(t, []ChainID{restoredID(1)}, node.signedBy)
	require.Equal(t, frame.ID(restoredID(1), frame.DomainSequenced, frame.AppendExpiringBody(nil, 0, 0, 0, []Op{Transfer(1, 0, 5)})).String(), sent.ID)
}

func TestANodeThatMissedARestoreOrNamesAnotherChainsIDIsPassedOver(t *testing.T) {
	node := newRestorable(t, restoredID(2))
	c := clientOf(t, node, node, newRestorable(t, goods.ID()), newRestorable(t, restoredID(1)), newRestorable(t, ChainID{9, 9}), node)
	_, err := c.Rules(t.Context())
	require.NoError(t, err)
	for turn := range uint64(4) {
		c.sequencers.turn.Store(turn)
		require.Equal(t, restoredID(2), signerOf(t, c).signingID)
	}
}

func TestASequencerThatInventsARestoreStopsNoCallThatGoesPastIt(t *testing.T) {
	node := newRestorable(t, goods.ID())
	c := clientOf(t, node, node, newRestorable(t, restoredID(9)))
	signerOf(t, c)
	id, err := c.SigningID(t.Context())
	require.NoError(t, err)
	require.Equal(t, goods.ID(), id)
	_, err = c.Rules(t.Context())
	require.NoError(t, err)
}

func TestAVerifierThatHasMissedARestoreDoesNotStopANewClient(t *testing.T) {
	cutOff, node := newRestorable(t, goods.ID()), newRestorable(t, restoredID(1))
	cutOff.verifier, node.verifier = fakeVerifier{height: 9, stale: true}, fakeVerifier{height: 5}
	c, err := New(&Network{Genesis: goods, Ledger: []string{node.address}, Sequencers: []string{node.address}, Verifiers: []string{cutOff.address, node.address}})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	for range 2 {
		c.verifiers.turn.Store(0)
		found, err := read(t.Context(), c, verifier.GetTransaction, &api.GetTransactionRequest{By: &api.GetTransactionRequest_Number{Number: 1}})
		require.NoError(t, err)
		require.False(t, found.Freshness.Stale)
	}
	require.Equal(t, restoredID(1), signerOf(t, c).signingID)
}

// The catalog is such a read, and a restore gives the numbers of lost listings out again.
func TestAFirstReadOfTheLedgerIsNotUsedUntilItsHistoryIsKnown(t *testing.T) {
	node := newRestorable(t, goods.ID())
	ctx, giveUp := context.WithCancel(t.Context())
	node.onCursors.Store(&giveUp)
	_, err := clientOf(t, node, node, node).LedgerAccount(ctx, Address{})
	require.Error(t, err)
}

func TestAFeedNamesTheHistoryOfItsNumber(t *testing.T) { // LV5
	node := newRestorable(t, restoredID(2))
	node.verifier.history = restoredID(2).String()
	c := clientOf(t, node, node)
	first := func(feeds Feeds) error {
		for _, err := range feeds.WatchTrades(t.Context(), 7, Filter{}) {
			return err
		}
		return nil
	}
	require.ErrorIs(t, first(c.Feeds), ErrRestored)
	require.ErrorIs(t, first(c.Under(restoredID(1).String())), ErrRestored)
	require.NoError(t, first(c.SinceRead()))
}

// The verifier checks nothing, like one of 80eb7e1.
func TestALookUpNamesTheHistoryOfItsNumber(t *testing.T) { // LV114
	node := newRestorable(t, restoredID(2))
	node.verifier.height = 5
	for _, saved := range []string{"", restoredID(1).String()} {
		for _, number := range []uint64{1, 9} { // found, and not found
			_, err := clientOf(t, node, node).Under(saved).TransactionNumbered(t.Context(), number)
			require.ErrorIs(t, err, ErrRestored)
			require.ErrorContains(t, err, restoredID(2).String())
		}
	}
	since := clientOf(t, node, node).Under(restoredID(2).String())
	_, err := since.TransactionNumbered(t.Context(), 9)
	require.True(t, IsNotFound(err), err)
	_, err = since.TransactionNumbered(t.Context(), 1)
	require.NoError(t, err)
}
