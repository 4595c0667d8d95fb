package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

const (
	// These bound what waits for one node: about two full blocks. A node that is
	// further behind than that misses transactions.
	outboxBytes   = 64 << 20
	outboxParcels = 4096
	// keepBlocks is how long a transaction is kept for a node that is away. A node
	// that lacks one chunk can propose none after it, so a short absence must leave
	// no hole. What is older is probably in a block, and would delay what is not.
	keepBlocks = 2
)

var errOutboxFull = errors.New("too much is already waiting for this node")

// outbox is a queue for one node. A sender runs while it is not empty.
type outbox struct {
	mu      sync.Mutex
	parcels []parcel
	bytes   int
	sending bool
}

func (c *Client) post(n *node, p parcel) {
	o := &n.others
	if p.plays {
		o = &n.plays
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.dropRepeats(p)
	if o.bytes+p.bytes > outboxBytes || len(o.parcels) >= outboxParcels {
		p.receipts <- receipt{err: fmt.Errorf("%s: %w", n.url, errOutboxFull)}
		return
	}
	p.offered = time.Now()
	p.expires = p.offered.Add(keepBlocks * c.genesis.BlockTime())
	o.parcels, o.bytes = append(o.parcels, p), o.bytes+p.bytes
	if !o.sending {
		o.sending = true
		go c.drain(n, o)
	}
}

// dropRepeats removes failed chunks that p brings again. While the ledger is halted, a
// sequencer repeats its backlog several times a second, which would fill the queue.
func (o *outbox) dropRepeats(p parcel) {
	if len(o.parcels) == 0 || o.parcels[0].receipts != nil { // failed parcels are at the head
		return
	}
	repeated := map[chunkName]bool{}
	for _, tx := range p.txs {
		if name, isChunk := nameOf(tx); isChunk {
			repeated[name] = true
		}
	}
	for i := 0; i < len(o.parcels) && o.parcels[i].receipts == nil; i++ {
		old := &o.parcels[i]
		old.txs = slices.DeleteFunc(slices.Clone(old.txs), func(tx []byte) bool { // other nodes' queues share them
			name, isChunk := nameOf(tx)
			if isChunk && repeated[name] {
				old.bytes, o.bytes = old.bytes-len(tx), o.bytes-len(tx)
				return true
			}
			return false
		})
	}
	o.parcels = slices.DeleteFunc(o.parcels, func(p parcel) bool { return len(p.txs) == 0 })
}

// drain asks a node that is away again with the transactions themselves. Under a rate limit, a probe would take their turn.
func (c *Client) drain(n *node, o *outbox) {
	wait := retry.Backoff{Longest: playPause(c.genesis.BlockTime())}
	for parcels := o.take(); len(parcels) > 0; parcels = o.take() {
		var calls sync.WaitGroup
		groups := requests(parcels)
		failures := make([]error, len(groups))
		for i := range groups {
			calls.Go(func() { failures[i] = c.send(n, groups[i]) })
		}
		calls.Wait()
		var failure error
		for i, err := range slices.Backward(failures) {
			if away(err) {
				failure = err
				o.putBack(groups[i])
			}
		}
		if failure == nil {
			wait.Reset()
			continue
		}
		if o.review(failure, time.Now()); wait.Wait(c.life) {
			o.review(nil, time.Now())
		} else {
			o.review(c.life.Err(), time.Now().Add(keepBlocks*c.genesis.BlockTime()))
		}
	}
}

// away tells a node that is down, cut off or behind from one that has refused the request.
func away(err error) bool {
	code := connect.CodeOf(err)
	return err != nil && code != connect.CodeResourceExhausted && code != connect.CodeInvalidArgument && !call.TooLarge(err)
}

// putBack returns parcels, whose callers have had their answer, to the head of the queue.
func (o *outbox) putBack(parcels []parcel) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i := range parcels {
		parcels[i].receipts = nil
		o.bytes += parcels[i].bytes
	}
	o.parcels = slices.Insert(o.parcels, 0, parcels...)
}

// review gives a failure to the callers who wait, and drops what has failed and is too old.
func (o *outbox) review(failure error, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i := range o.parcels {
		if p := &o.parcels[i]; failure != nil && p.receipts != nil {
			p.receipts <- receipt{err: failure}
			p.receipts = nil
		}
	}
	o.parcels = slices.DeleteFunc(o.parcels, func(p parcel) bool {
		stale := p.receipts == nil && !now.Before(p.expires)
		if stale {
			o.bytes -= p.bytes
		}
		return stale
	})
}

// take removes as many parcels as would fit in one request.
func (o *outbox) take() []parcel {
	o.mu.Lock()
	defer o.mu.Unlock()
	var count, txs, bytes int
	for _, p := range o.parcels {
		if count > 0 && (txs+len(p.txs) > requestTxs || bytes+p.bytes > requestBytes) {
			break
		}
		count, txs, bytes = count+1, txs+len(p.txs), bytes+p.bytes
	}
	taken := slices.Clone(o.parcels[:count])
	o.parcels, o.bytes, o.sending = slices.Delete(o.parcels, 0, count), o.bytes-bytes, count > 0
	return taken
}

// requests puts the game's parcels in small requests of their own. They can go
// side by side, since none of its transactions waits for another.
func requests(parcels []parcel) (groups [][]parcel) {
	if !parcels[0].plays {
		return [][]parcel{parcels}
	}
	room := 0
	for _, p := range parcels {
		if p.bytes > room {
			groups, room = append(groups, nil), playBytes
		}
		groups[len(groups)-1], room = append(groups[len(groups)-1], p), room-p.bytes
	}
	return groups
}

// send makes one request of the parcels. A chunk that the node or a block has counts as taken,
// and so does a needless copy of a move.
func (c *Client) send(n *node, parcels []parcel) error {
	var all, txs [][]byte
	var places []int // of txs in all
	var offered []time.Time
	for _, p := range parcels {
		all = append(all, p.txs...)
		offered = append(offered, slices.Repeat([]time.Time{p.offered}, len(p.txs))...)
	}
	now := time.Now()
	for i, tx := range all {
		isCopy := offered[i].Before(n.moves.cover(tx, now))
		if !isCopy && !n.held.has(tx, now) && !c.inBlocks.has(tx, now) {
			txs, places = append(txs, tx), append(places, i)
		}
	}
	var err error
	refusals := make([]*api.LedgerRefusal, len(all))
	if len(txs) > 0 {
		var refused []*api.LedgerRefusal
		refused, err = c.request(n, txs, parcels[0].plays)
		for i, refusal := range refused {
			var kept time.Duration
			refusals[places[i]] = refusal
			if refusal == nil {
				kept = heldBlocks * c.genesis.BlockTime()
				n.held.add(txs[i], now.Add(kept))
			}
			n.moves.cover(txs[i], time.Now().Add(kept))
		}
	}
	for _, p := range parcels {
		if p.receipts != nil {
			p.receipts <- receipt{first: p.first, refusals: refusals[:len(p.txs)], err: err}
		}
		refusals = refusals[len(p.txs):]
	}
	return err
}

// request returns a refusal, or nil, for each transaction.
func (c *Client) request(n *node, txs [][]byte, plays bool) ([]*api.LedgerRefusal, error) {
	ctx, cancel := context.WithTimeout(c.life, callTimeout)
	defer cancel()
	if plays {
		ctx = ranked(ctx, play)
	}
	if slices.ContainsFunc(txs, ledger.IsMove) {
		c.gate.moved()
	}
	response, err := n.api.Submit(ctx, &api.LedgerSubmitRequest{Transactions: txs})
	if half := len(txs) / 2; half > 0 && call.TooLarge(err) {
		before, err := c.request(n, txs[:half], plays)
		if err != nil {
			return nil, err
		}
		after, err := c.request(n, txs[half:], plays)
		if err != nil {
			return nil, err
		}
		return append(before, after...), nil
	} else if err != nil {
		n.held.forget() // it may be restarting
		n.moves.forget()
		return nil, fmt.Errorf("%s: %w", n.url, err)
	}
	refusals := make([]*api.LedgerRefusal, len(txs))
	for _, refusal := range response.GetRefusals() {
		if uint64(refusal.Index) < uint64(len(refusals)) {
			refusals[refusal.Index] = refusal
		}
	}
	return refusals, nil
}
