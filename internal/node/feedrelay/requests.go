package feedrelay

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
)

const (
	maxRequestBytes  = 16 << 10
	maxSubscriptions = 1024
	// A relay holds at most meanSubscriptions times its readers' limit, beyond as many for each reader.
	meanSubscriptions = 16
	// channelsPerSecond is how fast a connection's requests are served, after the first few thousand.
	channelsPerSecond = 200
	// behindPatience is how long a request waits for a block that its sender has had from another node.
	behindPatience = 3 * time.Second
)

// request is one that has been checked.
type request struct {
	api.RelayRequest
	bookmark *api.Bookmark
}

// answer serves a reader's requests, each kind in its order, until its connection ends. Once it has been dropped they
// are passed over, but still read: closing a socket with unread bytes can destroy the farewell on its way.
func (h *hub) answer(r *reader) {
	var trading *trader
	trade := func() bool {
		var why *refused
		if trading == nil {
			if trading, why = h.newTrader(r); why != nil {
				r.drop(why)
			}
		}
		return trading != nil
	}
	for {
		_, message, err := r.ws.NextReader()
		if err != nil {
			break
		}
		text, err := io.ReadAll(io.LimitReader(message, maxRequestBytes+1))
		if err == nil && len(text) > maxRequestBytes && r.life.Err() == nil && trade() { // the seats bound what long ones can hold
			text, err = io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(text), message), maxTradeBytes+1))
		}
		if err != nil || r.life.Err() != nil {
			continue
		}
		switch asked, why := h.parse(text); {
		case why != nil:
			r.drop(why)
		case len(asked.Transactions) > 0:
			if trade() {
				trading.submit(asked)
			}
		case trading != nil:
			trading.later <- asked
		default:
			h.serveRequest(r, asked)
		}
	}
	if trading != nil {
		trading.close()
	}
}

var errLongRequest = refusal(badRequest, "a request has at most %d bytes, or %d with at most %d transactions; send several", maxRequestBytes, maxTradeBytes, maxTradeTxs)

func (h *hub) parse(text []byte) (asked *request, why *refused) {
	asked = new(request)
	if len(text) > maxTradeBytes {
		return nil, errLongRequest
	}
	err := protojson.Unmarshal(text, &asked.RelayRequest)
	channels, txs := len(asked.Subscribe)+len(asked.Unsubscribe), len(asked.Transactions)
	switch {
	case txs == 0 && len(text) > maxRequestBytes || txs > maxTradeTxs:
		return nil, errLongRequest
	case err != nil:
		return nil, refusal(badRequest, `a request is JSON, such as {"subscribe": ["trades/0"]}: %.200v`, err)
	case (channels == 0) == (txs == 0) || slices.Contains(asked.Subscribe, ""):
		return nil, refusal(badRequest, "a request must have a channel under subscribe or unsubscribe, and no empty name; or else transactions, and no channel")
	case len(asked.Pass) > maxPassBytes || strings.ContainsFunc(asked.Pass, func(c rune) bool { return c <= ' ' || c > '~' }):
		return nil, refusal(badRequest, "a pass is %d characters of URL-safe base64", maxPassBytes)
	}
	if asked.bookmark, why = parseBookmark(asked.Bookmark); why != nil || asked.After == nil && asked.SigningId == "" {
		return asked, why
	}
	return asked, h.checkHistory(asked.SigningId)
}

func (h *hub) checkHistory(signingID string) *refused {
	told, badHex := hex.DecodeString(signingID)
	theirs, err := frame.ReadSigningID(told, h.chain)
	switch ours := h.pin.Seen(); {
	case signingID == "":
		return refusal(badRequest, "after needs signingId, which says what history that block is of; hello gave it")
	case badHex != nil || err != nil:
		return refusal(badRequest, "%.48q is no signing id of chain %s", signingID, h.chain)
	case theirs == ours:
		return nil
	case theirs.Follows(ours, h.chain):
		return refusal(unavailable, "this relay has not yet seen the restore that began %s; try another", theirs)
	default:
		return errRestored
	}
}

var errRestored = refusal(restored, "the ledger was restored and has lost its last blocks, so what you were told may be undone; "+
	"read what still holds from a verifier, and subscribe anew")

func (h *hub) serveRequest(r *reader, request *request) {
	if r.allowance.WaitN(r.life, len(request.Subscribe)+len(request.Unsubscribe)) != nil {
		return
	}
	for _, name := range request.Unsubscribe {
		if c, err := r.channel(name); err == nil {
			h.unsubscribe(r, c)
		}
		if r.awaitRoom() == nil {
			r.send(newDraft("unsubscribed", name).done())
		}
	}
	waiting, cancel := context.WithTimeout(r.life, cmp.Or(h.cfg.patience, behindPatience))
	h.posted.await(waiting, request.GetAfter())
	cancel()
	catchUp := sync.OnceValue(func() uint64 { return h.catchUp(r.life) })
	for _, name := range request.Subscribe {
		if r.awaitRoom() != nil {
			return
		}
		if why, ok := errors.AsType[*refused](h.subscribe(r, name, request, catchUp)); ok {
			r.send(why.message(name))
		}
	}
}

// catchUp waits for the source's next word, and then for the last block of which that knew. It returns the block that it waited for.
func (h *hub) catchUp(ctx context.Context) (tip uint64) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(h.cfg.patience, behindPatience))
	defer cancel()
	select {
	case <-h.heard.Next():
		tip = h.tip.Load()
	case <-ctx.Done():
		return h.posted.head() + 1
	}
	h.posted.await(ctx, tip)
	return tip
}

func (h *hub) subscribe(r *reader, name string, request *request, catchUp func() uint64) error {
	c, err := r.channel(name)
	if err == nil && !c.kind.ofAccount() {
		err = h.checkMarket(c.number, request.After)
		if why, ok := errors.AsType[*refused](err); ok && why.code == noSuchChannel { // the block that lists it may be on its way
			err = h.checkMarket(c.number, new(catchUp()))
		}
	}
	switch {
	case err != nil:
		return err
	case r.topics[c] != nil:
		return refusal(badRequest, "this connection has %s already, and that subscription goes on", name)
	case len(r.topics) >= maxSubscriptions:
		return refusal(tooMany, "a connection has at most %d subscriptions; open another", maxSubscriptions)
	case len(r.topics) >= meanSubscriptions && h.metrics.subscriptions.Load() >= int64(max(maxSubscriptions, meanSubscriptions*h.maxReaders)):
		return refusal(full, "this relay has so many subscriptions that a connection gets only %d; try another", meanSubscriptions)
	case c.kind.tellsEvents():
		return h.resume(r, c, name, request.After)
	case c.kind == account:
		return h.accounts.subscribe(r, c, name, request.bookmark)
	}
	done, err := h.working.Take(r.life)
	if err != nil {
		return err
	}
	defer done()
	if c.provisional() {
		h.provisional.subscribe(r, c, name)
		return nil
	}
	return h.posted.subscribeToState(r, c, name, request.After)
}

func (h *hub) unsubscribe(r *reader, c channel) {
	switch t := r.topics[c]; {
	case t == nil:
	case c.kind == account:
		h.accounts.unsubscribe(r, t)
	case c.provisional():
		h.provisional.leave(r, t)
	default:
		h.posted.leave(r, t)
	}
}
