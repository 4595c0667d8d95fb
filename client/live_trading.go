package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/tidewell/quayside/api"
)

const (
	// A request that is larger than a relay takes goes straight to the sequencers.
	socketTxs, socketBytes = 256, 44 << 10
	// socketRest is how long all do, after one that the relay did not settle.
	socketRest = 2 * time.Second
	// maxUnread messages may wait for a trading feed's loop. Then its receipts wait too.
	maxUnread = 4096
)

// Live returns a feed of the signer's [AccountChannel] and any others. While it is being read, the signer's
// transactions go over its connection too, and the loop may wait for their receipts. Whenever that connection is down or
// is slow to answer, the signer sends what has no receipt straight to the sequencers.
func (s *Signer) Live(channels ...string) *Live {
	l := s.client.Live(append([]string{AccountChannel(s.Account)}, channels...)...)
	l.signer = s
	return l
}

// tradingSocket is a feed's connection, as a signer's way to the sequencers.
type tradingSocket struct {
	life   context.Context
	asks   chan *api.RelayRequest
	unread chan *api.RelayMessage
	ended  chan struct{}
	err    error // why it has

	mu       sync.Mutex
	lastID   uint64
	answer   chan *api.RelayMessage // for that request
	restEnds time.Time
}

// carry gives the signer the connection that ends with ctx.
func (l *Live) carry(ctx context.Context) *tradingSocket {
	t := &tradingSocket{life: ctx, asks: make(chan *api.RelayRequest, 1), unread: make(chan *api.RelayMessage, maxUnread), ended: make(chan struct{})}
	l.signer.socket.Store(t)
	return t
}

// receive hands receipts to the signer at once, and keeps all else for the feed's loop.
func (t *tradingSocket) receive(ws *websocket.Conn) {
	defer close(t.unread)
	defer close(t.ended)
	for t.err == nil {
		var m *api.RelayMessage
		if m, t.err = readRelay(ws); t.err != nil {
			return
		}
		if m.Type == "receipts" {
			t.deliver(m)
			continue
		}
		select {
		case t.unread <- m:
		case <-t.life.Done():
			t.err = context.Cause(t.life)
		}
	}
}

func (t *tradingSocket) next() (*api.RelayMessage, error) {
	if m, open := <-t.unread; open {
		return m, nil
	}
	return nil, t.err
}

func (t *tradingSocket) deliver(m *api.RelayMessage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if m.Id == t.lastID && t.answer != nil {
		t.answer <- m
		t.answer = nil
	}
}

func (t *tradingSocket) takes(request *api.SubmitRequest) bool {
	if t == nil || closed(t.ended) || len(request.Transactions) > socketTxs {
		return false
	}
	size := 0
	for _, tx := range request.Transactions {
		size += len(tx)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return size <= socketBytes && time.Now().After(t.restEnds)
}

func (t *tradingSocket) rest() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.restEnds = time.Now().Add(socketRest)
}

// viaSocket stands in for a sequencer, for one request.
type viaSocket struct {
	sequencer
	socket *tradingSocket
	pass   string
}

// Submit sends the request to the relay.
func (v viaSocket) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	t, answer := v.socket, make(chan *api.RelayMessage, 1)
	t.mu.Lock()
	t.lastID++
	t.answer = answer
	asked := &api.RelayRequest{Id: t.lastID, Transactions: request.Transactions, Pass: v.pass}
	t.mu.Unlock()
	select {
	case t.asks <- asked:
	default: // the last has yet to be written, so this one would be late too
	}
	select {
	case m := <-answer:
		response := &api.SubmitResponse{Receipts: m.Receipts, LogId: m.LogId}
		if len(m.Receipts) != len(request.Transactions) || (attempt{response: response}).settled() < len(m.Receipts) {
			t.rest()
		}
		for _, r := range m.Receipts { // only a sequencer's own refusal may stop the signer, or make it wait
			if r.Status == api.Receipt_REFUSED {
				r.Refusal = &api.Refusal{Code: api.Refusal_UNAVAILABLE, Message: "a relay says: " + r.Refusal.GetMessage()}
			}
		}
		return response, nil
	case <-t.ended:
		return nil, errors.New("the relay's connection ended: " + t.err.Error()) // its refusals are not the request's
	case <-ctx.Done():
		t.rest()
		return nil, fmt.Errorf("the relay has not answered: %w", context.Cause(ctx))
	}
}
