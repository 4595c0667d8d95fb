package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/ladder"
)

// ErrNoRelay means that the network's description lists none.
var ErrNoRelay = errors.New("network.toml lists no relays; use the verifiers' feeds, or have the operator add one")

// Cursor is a place in the posted order from which a channel can go on, in this process or another.
type Cursor struct {
	Height    uint64 // the last block that has been told whole
	SigningID ChainID
}

// CursorAt returns the place after a block that one of this client's reads has named.
// Before any read, that is a place in the chain's first history.
func (c *Client) CursorAt(height uint64) Cursor { return Cursor{height, c.readPin.Seen()} }

// LiveUpdate is a relay's message, of the type subscribed, snapshot, update, ended, stalled or heartbeat. An update has
// the whole of its block. The type disconnected, with a Reason, means that no channel is current until it is subscribed again.
type LiveUpdate struct {
	*api.RelayMessage
	// Book is the channel's book after this message, if it has one. It is good until the next turn of the loop.
	Book *Book
	// Account is the channel's provisional account after this message, if it has one. It is good for as long.
	Account *LiveAccount
	// Cursor is where to resume this posted channel. With no channel it is that of the one which is furthest behind.
	Cursor Cursor
}

// RelayError is a relay's refusal. If it names a channel, the feed has forgotten that one, and can be read on.
type RelayError struct{ Channel, Code, Reason string }

func (e *RelayError) Error() string { return fmt.Sprintf("the relay says %s: %s", e.Code, e.Reason) }

// Is makes a refusal with the code restored an [ErrRestored].
func (e *RelayError) Is(target error) bool { return e.Code == "restored" && target == ErrRestored }

// Live is many subscriptions on one connection to a relay. Its methods may be called while it is being read.
type Live struct {
	client *Client
	signer *Signer // whose transactions it carries, if any
	asked  clock.Signal
	stalls int // relays that it has left in a row because they had stalled

	mu       sync.Mutex
	channels map[string]*liveChannel
	// These are of the present connection.
	unsent  []*api.RelayRequest
	leaving map[string]int // how often each channel has yet to be told unsubscribed
}

// Live returns a feed of some channels, such as "trades/0" or "payments/42": see docs/programmers/websocket.md. It dials nothing yet.
func (c *Client) Live(channels ...string) *Live {
	l := &Live{client: c, channels: map[string]*liveChannel{}, leaving: map[string]int{}}
	l.Subscribe(channels...)
	return l
}

// Subscribe adds channels. Each starts after the block that its update of the type subscribed names.
func (l *Live) Subscribe(channels ...string) { l.add(liveChannel{}, channels) }

// Resume adds channels that start after a cursor. One that the feed has already is left as it is.
func (l *Live) Resume(after Cursor, channels ...string) { l.add(liveChannel{after: &after}, channels) }

// ResumeAccount starts an account's provisional channel anew, even if the feed has it, as a signer's does.
// Its snapshot has the events since the Bookmark of an earlier update.
func (l *Live) ResumeAccount(account uint64, bookmark string) {
	l.Unsubscribe(AccountChannel(account))
	l.add(liveChannel{bookmark: bookmark}, []string{AccountChannel(account)})
}

func (l *Live) add(start liveChannel, names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range names {
		if l.channels[name] == nil {
			l.channels[name] = new(start)
			l.unsent = append(l.unsent, l.channels[name].request(name))
		}
	}
	l.asked.Notify()
}

// Unsubscribe ends channels.
func (l *Live) Unsubscribe(channels ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range channels {
		if l.channels[name] != nil {
			delete(l.channels, name)
			l.leaving[name]++
			l.unsent = append(l.unsent, &api.RelayRequest{Unsubscribe: []string{name}})
		}
	}
	l.asked.Notify()
}

// Updates reads the feed, for one loop at a time. It moves to another relay when one fails, stalls or sends
// a book that does not check. Events then go on with no gap and no repeat, and each book starts with a snapshot.
// It ends with an error when ctx does, after a restore, or with a [RelayError] that no other relay would spare it.
func (l *Live) Updates(ctx context.Context) iter.Seq2[*LiveUpdate, error] {
	return func(yield func(*LiveUpdate, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(l.client.life, func() { cancel(ErrClosed) })()
		if err := l.follow(ctx, func(u *LiveUpdate) bool { return yield(u, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

// FollowProvisionalBook yields the best 50 levels on each side of a market, within milliseconds of each
// change. It is the operator's word, and has no Height. The copy is good until the next turn of the loop.
func (c *Client) FollowProvisionalBook(ctx context.Context, market uint16) iter.Seq2[*Book, error] {
	return func(yield func(*Book, error) bool) {
		var book *Book
		for update, err := range c.Live(fmt.Sprintf("provisional/book/%d/50/instant", market)).Updates(ctx) {
			switch {
			case err != nil:
				yield(nil, err)
				return
			case update.Book != nil:
				book = update.Book
			case book != nil && !book.Stale && (update.Type == "stalled" || update.Type == "disconnected"):
				book.Stale = true
			default:
				continue
			}
			if !yield(book, nil) {
				return
			}
		}
	}
}

// liveChannel is what a feed has been told on one channel.
type liveChannel struct {
	after    *Cursor // nil until it has a place
	bookmark string  // the place of a provisional account

	// These are of the present connection.
	subscribed bool
	partial    *api.RelayMessage // the parts of a block so far
	book       *ladder.Book
	sequence   uint64
	account    *LiveAccount
}

func (c *liveChannel) request(name string) *api.RelayRequest {
	request := &api.RelayRequest{Subscribe: []string{name}, Bookmark: c.bookmark}
	if c.after != nil {
		request.After, request.SigningId = &c.after.Height, c.after.SigningID.String()
	}
	return request
}

func (c *liveChannel) reach(at Cursor) {
	if c.after == nil || at.Height > c.after.Height {
		c.after = &at
	}
}

// take returns nil for a part of a block that is not its last.
func (c *liveChannel) take(m *api.RelayMessage, history ChainID) (*LiveUpdate, error) {
	if m.Type == "update" && !m.Provisional && c.after != nil && m.Height <= c.after.Height {
		return nil, fmt.Errorf("it told of block %d on %s again", m.Height, m.Channel)
	}
	if p := c.partial; p != nil {
		m.Trades, m.Events, m.Payments = append(p.Trades, m.Trades...), append(p.Events, m.Events...), append(p.Payments, m.Payments...)
		m.Orders, m.Balances = append(p.Orders, m.Orders...), append(p.Balances, m.Balances...)
	}
	c.partial = nil
	if m.More {
		c.partial = m
		return nil, nil
	}
	update := &LiveUpdate{RelayMessage: m}
	if m.Sequence != 0 {
		if err := c.check(m); err != nil {
			return nil, err
		}
		update.Book = &Book{Bids: c.book.Bids, Asks: c.book.Asks, Height: m.Height}
	}
	if m.Bookmark != "" {
		if err := c.keepAccount(m); err != nil {
			return nil, err
		}
		update.Account = c.account
	}
	c.subscribed = c.subscribed || m.Type == "subscribed" && !m.Provisional
	if !m.Provisional {
		c.reach(Cursor{m.Height, history})
		update.Cursor = *c.after
	}
	return update, nil
}

// check applies a message to a copy of the book, and keeps that only if it is the relay's.
func (c *liveChannel) check(m *api.RelayMessage) error {
	book := new(ladder.Book)
	if m.Type != "snapshot" {
		if c.book == nil || m.Sequence != c.sequence+1 {
			return fmt.Errorf("it sent message %d of %s after %d", m.Sequence, m.Channel, c.sequence)
		}
		book.Copy(*c.book)
	}
	book.Apply(ladder.Book{Bids: levels(m.Bids), Asks: levels(m.Asks)})
	if book.Checksum() != m.Checksum {
		return fmt.Errorf("message %d of %s does not give the book that its checksum names", m.Sequence, m.Channel)
	}
	c.book, c.sequence = book, m.Sequence
	return nil
}
