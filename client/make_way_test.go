package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
)

// onlyRoomForCancels is an overloaded sequencer. It takes a request that has nothing but cancels, and tells of each that it refuses.
type onlyRoomForCancels struct {
	fakeSequencer
	refused chan []Op
}

func (o *onlyRoomForCancels) Submit(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	var ops []Op
	for _, bytes := range r.Transactions {
		tx, _ := frame.ParseTx(bytes)
		ops = tx.AppendOps(ops)
	}
	if !slices.ContainsFunc(ops, func(op Op) bool { return !isCancel(op) }) {
		return o.fakeSequencer.Submit(ctx, r)
	}
	o.refused <- ops
	full := &api.Receipt{Status: api.Receipt_REFUSED, Refusal: &api.Refusal{Code: api.Refusal_OVERLOADED, RetryAfterMs: 10_000}}
	return &api.SubmitResponse{Receipts: slices.Repeat([]*api.Receipt{full}, len(r.Transactions))}, nil
}

func overloaded(t *testing.T) (*onlyRoomForCancels, *Signer) {
	node := &onlyRoomForCancels{fakeSequencer{script: always(false)}, make(chan []Op, 100)}
	return node, signerOf(t, among(t, handler(apiconnect.NewSequencerServiceHandler(node))))
}

func TestWhatAnOverloadHasRefusedMakesWayForACancel(t *testing.T) {
	node, s := overloaded(t)
	refused, err := s.Send(t.Context(), Transfer(1, 0, 5))
	require.NoError(t, err)
	<-node.refused
	unsent, err := s.Send(t.Context(), Transfer(1, 0, 6))
	require.NoError(t, err)
	require.NoError(t, post(t.Context(), s, Cancel(0, 7)))
	node.want(t, Nothing(), Nothing(), Cancel(0, 7))
	require.Empty(t, node.refused, "it waited as it was advised, and then tried the payments again")
	require.ErrorIs(t, unsent.Posted(t.Context()), ErrNotTaken)
	<-refused.settled
	require.True(t, refused.contested, "only the chain can tell which of the two ran")
}

func TestARevocationMakesWayForNoCancel(t *testing.T) {
	for name, first := range map[string]*flight{
		"a revocation": {rank: rankOf([]Op{RevokeKey(1)})},
		"a trip":       {rank: rankOf([]Op{trip})},
		"a new key":    {rank: rankOf([]Op{AddKeyFor(Address{1}, true, 0), RevokeKey(1)})},
		"a last order": {rank: rankOf([]Op{Place(Order{}), trip})},
	} {
		s := sender{waiting: []*flight{first, {rank: yields}, {rank: rankOf([]Op{Cancel(0, 7)})}}}
		for _, f := range s.waiting {
			f.sent = new(Sent)
		}
		ahead, untried := s.inTheWay()
		require.Empty(t, ahead, name)
		require.False(t, untried, name)
	}
}

// The first is overdue, and the answer to the second was lost.
func TestWhatIsAcceptedOrInDoubtHoldsUpNoCancel(t *testing.T) {
	_, signer := overloaded(t)
	overdue, doubtful, cancel := &flight{ticket: 1, doubtful: true, accepted: true, bytes: []byte{1}}, &flight{doubtful: true}, &flight{rank: cancels, tried: true}
	s := sender{Signer: signer, waiting: []*flight{overdue, doubtful, cancel}}
	for _, f := range s.waiting {
		f.sent = &Sent{left: true}
	}
	s.makeWay(time.Second)
	require.Equal(t, []*flight{overdue}, s.accepted)
	require.Equal(t, []*flight{doubtful, cancel}, s.waiting)
	require.Equal(t, []byte{1}, overdue.bytes)
	require.True(t, doubtful.sent.withdrawn && doubtful.sent.contested && !doubtful.settled, "only the chain can tell which of the two ran")
}

// Requests shrink on a slow line, and then one may not reach the cancel.
func TestACancelCutsShortOnlyOneWait(t *testing.T) {
	s := sender{waiting: []*flight{{rank: cancels, sent: new(Sent)}}}
	_, first := s.inTheWay()
	_, second := s.inTheWay()
	require.Equal(t, []bool{true, false}, []bool{first, second})
}
