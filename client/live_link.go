package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gorilla/websocket"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

const (
	// relaySilence is over twice the longest that a relay goes without a heartbeat.
	relaySilence = 6 * time.Second
	// stallPatience outlasts a relay's own change of source, so that its readers do not all leave for that.
	// It doubles with each stalled relay in a row, since the chain itself may have halted.
	stallPatience = 2 * time.Second
)

// follow returns nil once take has had enough.
func (l *Live) follow(ctx context.Context, take func(*LiveUpdate) bool) error {
	relays := shuffled(l.client.relays)
	if len(relays) == 0 {
		return ErrNoRelay
	}
	var wait retry.Backoff
	for turn, strangers := 0, 0; ; turn++ {
		address, began := relays[turn%len(relays)], time.Now()
		err := l.attend(ctx, address, len(relays) > 1, take)
		if err == nil {
			return nil
		}
		err = fmt.Errorf("relay %s: %w", address, err)
		strangers++
		if !errors.Is(err, ErrOtherChain) {
			strangers = 0
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if lasting(err) || strangers == len(relays) {
			return err
		}
		lost := &api.RelayMessage{Type: "disconnected", Reason: err.Error()}
		if !take(&LiveUpdate{RelayMessage: lost, Cursor: l.reach(nil)}) {
			return nil
		}
		if time.Since(began) > time.Minute {
			wait.Reset()
		}
		if !wait.After(ctx, err) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// lasting reports whether every relay would answer alike.
func lasting(err error) bool {
	refused, ok := errors.AsType[*RelayError](err)
	return errors.Is(err, ErrRestored) || ok && slices.Contains([]string{"bad_request", "no_such_channel", "too_many", "too_old"}, refused.Code)
}

// attend reads from one relay until that fails, or take has had enough.
func (l *Live) attend(ctx context.Context, address string, hasOthers bool, take func(*LiveUpdate) bool) error {
	ws, err := l.client.dialRelay(ctx, address)
	if err != nil {
		return err
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = ws.Close() })
	history, err := l.client.greet(ws)
	if err != nil {
		return err
	}
	l.startOver()
	var trades <-chan *api.RelayRequest
	read := func() (*api.RelayMessage, error) { return readRelay(ws) }
	if l.signer != nil {
		socket := l.carry(ctx)
		asking.Go(func() { socket.receive(ws) })
		read, trades = socket.next, socket.asks
	}
	asking.Go(func() { l.ask(ctx, ws, trades) })
	for stalledSince := (time.Time{}); ; {
		m, err := read()
		if err != nil {
			return err
		}
		update, err := l.hear(m, history)
		if err != nil || update != nil && !take(update) {
			return err
		}
		if m.Type != "heartbeat" {
			continue
		}
		stall := l.stall(m)
		stalledSince = cmp.Or(stalledSince, time.Now())
		if stall == "" {
			stalledSince, l.stalls = time.Time{}, 0
		} else if hasOthers && time.Since(stalledSince) > stallPatience<<l.stalls {
			l.stalls = min(l.stalls+1, 5)
			return fmt.Errorf("it has stalled: %s", stall)
		}
	}
}

func (c *Client) dialRelay(ctx context.Context, address string) (*websocket.Conn, error) {
	transport := c.http.Transport.(*http.Transport)
	dialer := websocket.Dialer{NetDialContext: transport.DialContext, TLSClientConfig: c.relayTLS, HandshakeTimeout: relaySilence}
	ws, response, err := dialer.DialContext(ctx, "ws"+strings.TrimPrefix(call.URL(address), "http")+"/ws", nil)
	if err != nil && response != nil {
		return nil, cmp.Or(call.NotFromNode(response), err)
	} else if err != nil {
		return nil, err
	}
	ws.SetReadLimit(maxAnswerBytes)
	return ws, response.Body.Close()
}

func readRelay(ws *websocket.Conn) (*api.RelayMessage, error) {
	_ = ws.SetReadDeadline(time.Now().Add(relaySilence)) // the read fails too
	_, text, err := ws.ReadMessage()
	if err != nil {
		return nil, err
	}
	m := new(api.RelayMessage)
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(text, m); err != nil {
		return nil, err
	}
	if m.Type == "error" && m.Channel == "" {
		return nil, &RelayError{Code: m.Code, Reason: m.Reason}
	}
	return m, nil
}

// greet checks a relay's hello. Like a sequencer's, its word cannot stop a call that goes past the operator.
func (c *Client) greet(ws *websocket.Conn) (history ChainID, _ error) {
	hello, err := readRelay(ws)
	if err != nil {
		return history, err
	}
	if hello.ChainId != c.chain.String() {
		return history, fmt.Errorf("%w, %.40q, and the genesis is that of %s", ErrOtherChain, hello.ChainId, c.chain)
	}
	told, err := hex.DecodeString(hello.SigningId)
	if err != nil {
		return history, err
	}
	return c.sequencersPin.Take(told)
}

// startOver readies the feed for a new connection. A relay answers in order, so the channels that are furthest behind go last.
func (l *Live) startOver() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsent = nil
	clear(l.leaving)
	for name, c := range l.channels {
		*c = liveChannel{after: c.after, bookmark: c.bookmark}
		l.unsent = append(l.unsent, c.request(name))
	}
	slices.SortFunc(l.unsent, func(a, b *api.RelayRequest) int {
		return cmp.Or(cmp.Compare(a.SigningId, b.SigningId), cmp.Compare(b.GetAfter(), a.GetAfter()))
	})
}

// ask sends requests until ctx ends. If one cannot be written, reading will soon fail too, and says why.
func (l *Live) ask(ctx context.Context, ws *websocket.Conn, trades <-chan *api.RelayRequest) {
	for ctx.Err() == nil {
		asked := l.asked.Next()
		l.mu.Lock()
		requests := l.unsent
		l.unsent = nil
		l.mu.Unlock()
		for _, request := range requests {
			if ws.WriteJSON(request) != nil {
				return
			}
		}
		select {
		case <-asked:
		case request := <-trades:
			if ws.WriteJSON(request) != nil {
				return
			}
		case <-ctx.Done():
		}
	}
}

// hear returns what to tell the caller of a message, if anything.
func (l *Live) hear(m *api.RelayMessage, history ChainID) (*LiveUpdate, error) {
	if m.Type == "heartbeat" {
		return &LiveUpdate{RelayMessage: m, Cursor: l.reach(&Cursor{m.Height, history})}, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch c := l.channels[m.Channel]; {
	case m.Type == "unsubscribed":
		l.leaving[m.Channel]--
		if l.leaving[m.Channel] <= 0 {
			delete(l.leaving, m.Channel)
		}
	case c == nil || l.leaving[m.Channel] > 0:
	case m.Type == "error":
		err := &RelayError{m.Channel, m.Code, m.Reason}
		if lasting(err) {
			delete(l.channels, m.Channel)
		}
		return nil, err
	case slices.Contains([]string{"subscribed", "snapshot", "update", "ended", "stalled"}, m.Type):
		raise(&l.client.reported, m.Height) // so that a later read includes it
		return c.take(m, history)
	}
	return nil, nil
}

// reach moves on the channels that a heartbeat vouches for, if there is one, and returns the earliest place of any.
func (l *Live) reach(heartbeat *Cursor) (earliest Cursor) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.channels {
		if heartbeat != nil && c.subscribed {
			c.reach(*heartbeat)
		}
		if c.after != nil && (earliest == Cursor{} || c.after.Height < earliest.Height) {
			earliest = *c.after
		}
	}
	return earliest
}

// stall returns what a heartbeat says against the sources that this feed needs.
func (l *Live) stall(m *api.RelayMessage) (why string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name := range l.channels {
		if strings.HasPrefix(name, "provisional/") {
			why = cmp.Or(why, m.ProvisionalStalled)
		} else {
			why = cmp.Or(why, m.PostedStalled)
		}
	}
	return why
}
