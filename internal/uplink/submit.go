package uplink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/chain"
)

// SureBytes is the size of a request that a node lets in however busy it is.
const SureBytes = 128 << 10

const (
	// A request stays well within what a node takes: 1,024 transactions and 8 MiB.
	requestTxs   = 1024
	requestBytes = 4 << 20
	// playBytes of the game's transactions make a request of at most SureBytes.
	// In a larger one, a stranger's uploads could keep every move out.
	playBytes = SureBytes - 4*requestTxs
	// outboxBytes and outboxParcels bound what waits for one node: about two
	// full blocks. A node that is further behind than that misses transactions.
	outboxBytes   = 64 << 20
	outboxParcels = 4096
	// refusalPatience is how long after one node has refused a transaction the
	// silent ones may still take it, or agree.
	refusalPatience = 500 * time.Millisecond
)

var errOutboxFull = errors.New("too much is already waiting for this node")

// RefusedError says why no node took a transaction.
type RefusedError struct {
	Index   int    // the transaction's place in the call
	Code    string // a stable name for the cause
	Message string
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("the ledger refused transaction %d (%s): %s", e.Index, e.Code, e.Message)
}

// Submit sends transactions to every node, and returns nil as soon as each is in
// some node's pool. Sending to slower nodes goes on afterwards, in the order of
// the calls, so txs must not be changed. Otherwise the error joins one
// [*RefusedError] or [ErrUnreachable] for each transaction that no node took.
//
// Neither result is proof, since nodes may lie or restart. Send again until the
// transaction is in a block, and decide nothing from a refusal that cannot be undone.
func (c *Client) Submit(ctx context.Context, txs ...[]byte) error {
	results := c.SubmitEach(ctx, txs...)
	// A failure to reach the nodes is the same for all, so say it once.
	return errors.Join(slices.CompactFunc(results, errors.Is)...)
}

// SubmitEach is [Client.Submit] with one result for each transaction.
func (c *Client) SubmitEach(ctx context.Context, txs ...[]byte) []error {
	parcels := cut(txs)
	due := len(parcels) * len(c.nodes)
	receipts := make(chan receipt, due)
	for _, p := range parcels {
		p.receipts = receipts
		for _, n := range c.nodes {
			c.post(n, p)
		}
	}
	t := newTally(len(txs))
	var impatient <-chan time.Time
	for ; due > 0 && t.untaken > 0; due-- {
		select {
		case r := <-receipts:
			t.add(r)
		case <-impatient:
			return t.results(nil)
		case <-ctx.Done():
			return t.results(ctx.Err())
		}
		if impatient == nil && t.unanswered == 0 {
			impatient = time.After(refusalPatience)
		}
	}
	return t.results(nil)
}

// A parcel is a run of one call's transactions that fits in a request.
type parcel struct {
	first    int // the place of txs[0] in the call
	txs      [][]byte
	bytes    int
	plays    bool // they are all the game's; otherwise none is
	receipts chan<- receipt
}

func cut(txs [][]byte) []parcel {
	var parcels []parcel
	for i, tx := range txs {
		plays, room := len(tx) > 0 && chain.Kind(tx[0]) == chain.KindPlay, requestBytes
		if plays {
			room = playBytes
		}
		if n := len(parcels) - 1; n < 0 || parcels[n].plays != plays || len(parcels[n].txs) == requestTxs || parcels[n].bytes+len(tx) > room {
			parcels = append(parcels, parcel{first: i, plays: plays})
		}
		last := &parcels[len(parcels)-1]
		last.txs, last.bytes = append(last.txs, tx), last.bytes+len(tx)
	}
	return parcels
}

// A receipt is one node's answer to a parcel.
type receipt struct {
	first    int
	refusals []*api.LedgerRefusal // one for each transaction, nil if it was taken
	err      error                // the node gave no answer
}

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

// tally gathers the nodes' answers to one call.
type tally struct {
	taken               []bool
	refusals            [][]*api.LedgerRefusal
	untaken, unanswered int
	failure             error // the first
}

func newTally(txs int) *tally {
	return &tally{taken: make([]bool, txs), refusals: make([][]*api.LedgerRefusal, txs), untaken: txs, unanswered: txs}
}

func (t *tally) add(r receipt) {
	if r.err != nil {
		if t.failure == nil {
			t.failure = fmt.Errorf("%w: %w", ErrUnreachable, r.err)
		}
		return
	}
	for offset, refusal := range r.refusals {
		i := r.first + offset
		if t.taken[i] {
			continue
		}
		if len(t.refusals[i]) == 0 {
			t.unanswered--
		}
		if refusal == nil {
			t.taken[i] = true
			t.untaken--
		} else {
			t.refusals[i] = append(t.refusals[i], refusal)
		}
	}
}

func (t *tally) results(interrupted error) []error {
	results := make([]error, len(t.taken))
	for i, refusals := range t.refusals {
		switch {
		case t.taken[i]:
		case len(refusals) > 0:
			refusal := commonest(refusals)
			results[i] = &RefusedError{Index: i, Code: refusal.Code, Message: refusal.Message}
		case interrupted != nil:
			results[i] = interrupted
		default:
			results[i] = t.failure
		}
	}
	return results
}

// commonest returns a refusal with the code that most nodes gave.
func commonest(refusals []*api.LedgerRefusal) *api.LedgerRefusal {
	votes := map[string]int{}
	for _, r := range refusals {
		votes[r.Code]++
	}
	return slices.MaxFunc(refusals, func(a, b *api.LedgerRefusal) int { return votes[a.Code] - votes[b.Code] })
}
