package uplink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewell/quayside/api"
)

// These bound what waits for one node: about two full blocks. A node that is
// further behind than that misses transactions.
const (
	outboxBytes   = 64 << 20
	outboxParcels = 4096
)

var errOutboxFull = errors.New("too much is already waiting for this node")

// outbox is the queue for one node. A sender runs while it is not empty.
type outbox struct {
	mu      sync.Mutex
	parcels []parcel
	bytes   int
	sending bool
}

func (c *Client) post(n *node, p parcel) {
	o := &n.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bytes+p.bytes > outboxBytes || len(o.parcels) == outboxParcels {
		p.receipts <- receipt{err: fmt.Errorf("%s: %w", n.url, errOutboxFull)}
		return
	}
	o.parcels, o.bytes = append(o.parcels, p), o.bytes+p.bytes
	if !o.sending {
		o.sending = true
		go func() {
			for parcels := o.take(); len(parcels) > 0; parcels = o.take() {
				var calls sync.WaitGroup
				for _, request := range requests(parcels) {
					calls.Go(func() { c.send(n, request) })
				}
				calls.Wait()
			}
		}()
	}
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
	var others []parcel
	room := 0
	for _, p := range parcels {
		if !p.plays {
			others = append(others, p)
			continue
		}
		if p.bytes > room {
			groups, room = append(groups, nil), playBytes
		}
		groups[len(groups)-1], room = append(groups[len(groups)-1], p), room-p.bytes
	}
	if len(others) > 0 {
		groups = append(groups, others)
	}
	return groups
}

func (c *Client) send(n *node, parcels []parcel) {
	var request api.LedgerSubmitRequest
	for _, p := range parcels {
		request.Transactions = append(request.Transactions, p.txs...)
	}
	ctx, cancel := context.WithTimeout(c.life, callTimeout)
	defer cancel()
	response, err := n.api.Submit(ctx, &request)
	if err != nil {
		err = fmt.Errorf("%s: %w", n.url, err)
	}
	refusals := make([]*api.LedgerRefusal, len(request.Transactions))
	for _, refusal := range response.GetRefusals() {
		if uint64(refusal.Index) < uint64(len(refusals)) {
			refusals[refusal.Index] = refusal
		}
	}
	for _, p := range parcels {
		p.receipts <- receipt{first: p.first, refusals: refusals[:len(p.txs)], err: err}
		refusals = refusals[len(p.txs):]
	}
}
