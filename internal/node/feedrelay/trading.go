package feedrelay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/pass"
)

const (
	// maxTraders connections may send transactions. Each costs a sequencer one connection.
	maxTraders = 1024
	// A request of transactions has room for two of the largest.
	maxTradeBytes, maxTradeTxs = 64 << 10, 256
	// maxUnanswered requests stop the reading of a connection.
	maxUnanswered = 64
	// receiptPatience is a little over the 2 s in which a sequencer answers.
	receiptPatience = 2500 * time.Millisecond
	maxPassBytes    = 128
	tryAgainMs      = 250
)

// trader passes on one reader's transactions. It is for the goroutine that reads its requests.
//
// A sequencer judges each connection by its record: whether it has sent forgeries, how much it asks, and where its refusals began.
// So each trader has a connection of its own, and is treated there as if it had dialled it. The relay routes nothing,
// repeats nothing, and refuses no transaction for its content, so the sequencers' shares and their room for cancels hold as they are.
type trader struct {
	hub    *hub
	reader *reader
	leave  func()
	line   *line
	// later has the requests for channels, which can wait seconds for a verifier. No cancel should wait behind those.
	later   chan *request
	serving sync.WaitGroup
}

// newTrader takes a seat, perhaps from a reader of the address that has the most.
func (h *hub) newTrader(r *reader) (*trader, *refused) {
	leave, err := h.traders.Take(r.life)
	if err != nil {
		return nil, refusal(full, "%d of this relay's connections send transactions, which is its limit; try another", maxTraders)
	}
	t := &trader{hub: h, reader: r, leave: leave, later: make(chan *request, maxUnanswered)}
	t.serving.Go(func() {
		for asked := range t.later {
			h.serveRequest(r, asked)
		}
	})
	return t, nil
}

func (t *trader) close() {
	t.reader.end()
	close(t.later)
	t.serving.Wait()
	t.leave()
}

// submit returns once the request is on its way. Its answer will follow those of all earlier ones.
func (t *trader) submit(asked *request) {
	if t.reader.awaitRoom() != nil {
		return
	}
	if t.line != nil && !t.line.expect(asked) {
		<-t.line.answered
		t.line = nil
	}
	if t.line == nil {
		t.line = t.dial(asked)
	}
	signingID := t.hub.pin.Seen()
	if t.line.stream != nil {
		_ = t.line.stream.Send(&api.SubmitRequest{ChainId: signingID[:], Transactions: asked.Transactions}) // receiving fails too, and says why
	}
}

// line is a stream to one sequencer.
type line struct {
	reader   *reader
	stream   *connect.BidiStreamForClientSimple[api.SubmitRequest, api.SubmitResponse]
	hangUp   context.CancelCauseFunc
	moveOn   func()        // has later lines go to the next sequencer
	room     chan struct{} // has an entry for each request that is owed an answer
	answered chan struct{} // closed once it has ended, and none is

	mu      sync.Mutex
	owed    []owed
	retired bool // it takes no more
}

type owed struct {
	id      uint64
	txs     int
	overdue *time.Timer
}

// dial opens a line to the sequencer whose turn it is, which expects a first request.
func (t *trader) dial(first *request) *line {
	h, client := t.hub, call.NewClient()
	turn := h.tradeTurn.Load()
	address := h.cfg.Sequencers[turn%uint64(len(h.cfg.Sequencers))]
	life, hangUp := context.WithCancelCause(t.reader.life)
	l := &line{reader: t.reader, hangUp: hangUp, moveOn: func() { h.tradeTurn.CompareAndSwap(turn, turn+1) },
		room: make(chan struct{}, maxUnanswered), answered: make(chan struct{})}
	l.expect(first)
	ctx, info := connect.NewClientContext(life)
	info.RequestHeader().Set(pass.Header, first.Pass)
	http := h.sequencersPin.Hold(call.Pin(client, h.chain))
	stream, err := apiconnect.NewSequencerServiceClient(http, call.URL(address), call.Bounded(maxSourceBytes)).SubmitStream(ctx)
	l.stream = stream
	t.serving.Go(func() {
		defer client.CloseIdleConnections()
		if err == nil {
			context.AfterFunc(life, func() { _ = stream.CloseRequest() }) // until then, receiving does not notice
			defer closeStream(stream)
			err = l.receive()
		}
		l.end(address, cmp.Or(context.Cause(life), err))
	})
	return l
}

// expect notes a request that is about to be sent, unless the line takes no more.
func (l *line) expect(asked *request) bool {
	select {
	case l.room <- struct{}{}:
	case <-l.answered:
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.retired {
		l.owed = append(l.owed, owed{asked.Id, len(asked.Transactions), time.AfterFunc(receiptPatience, func() { l.hangUp(errSilent) })})
	}
	return !l.retired
}

var errBadReceipts = errors.New("its receipts do not match the transactions")

// receive passes on answers until the stream fails, or the sequencer has asked to be left and owes none.
func (l *line) receive() error {
	for {
		response, err := l.stream.Receive()
		if err != nil {
			return err
		}
		l.mu.Lock()
		if len(l.owed) == 0 || len(response.Receipts) != l.owed[0].txs {
			l.mu.Unlock()
			return errBadReceipts
		}
		if response.TryAnother || slices.ContainsFunc(response.Receipts, needsAnother) {
			l.retired = true
			l.moveOn()
		}
		first, done := l.owed[0], l.retired && len(l.owed) == 1
		l.owed = l.owed[1:]
		l.mu.Unlock()
		l.answer(first, response, "")
		if done {
			return nil
		}
	}
}

func needsAnother(r *api.Receipt) bool {
	return r.Status == api.Receipt_UNKNOWN || r.Refusal.GetCode() == api.Refusal_UNAVAILABLE
}

// end answers all that is still owed. Only a request that reached no sequencer is refused.
func (l *line) end(address string, cause error) {
	defer close(l.answered)
	l.hangUp(nil)
	l.mu.Lock()
	unanswered := l.owed
	l.retired, l.owed = true, nil
	l.mu.Unlock()
	if len(unanswered) > 0 && l.reader.life.Err() == nil {
		l.moveOn()
	}
	receipt, why := &api.Receipt{Status: api.Receipt_UNKNOWN}, fmt.Sprintf("sequencer %s: %v; send the same bytes again", address, cause)
	if failed, ok := errors.AsType[*net.OpError](cause); ok && failed.Op == "dial" {
		receipt = &api.Receipt{Status: api.Receipt_REFUSED, Refusal: &api.Refusal{
			Code: api.Refusal_UNAVAILABLE, RetryAfterMs: tryAgainMs, Message: "this relay could not reach a sequencer, and will try the next",
		}}
	}
	for _, each := range unanswered {
		l.answer(each, &api.SubmitResponse{Receipts: slices.Repeat([]*api.Receipt{receipt}, each.txs)}, why)
	}
}

func (l *line) answer(to owed, response *api.SubmitResponse, why string) {
	to.overdue.Stop()
	d := newDraft("receipts", "").long("id", to.id).long("logId", response.LogId).text("reason", why)
	l.reader.sendIn(express, d.list("receipts", len(response.Receipts), func(to []byte, i int) []byte {
		to, _ = protojson.MarshalOptions{EmitDefaultValues: true}.MarshalAppend(to, response.Receipts[i]) // it has just been decoded
		return to
	}).done())
	<-l.room
}
