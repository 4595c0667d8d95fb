package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// SureBytes is the size of a request that a busy node is the last to refuse.
const SureBytes = 128 << 10

const (
	// A request stays well within what a node takes: 1,024 transactions and 8 MiB.
	requestTxs   = 1024
	requestBytes = 4 << 20
	// playBytes of the game's transactions make a request of at most SureBytes.
	// In a larger one, a stranger's uploads could keep every move out.
	playBytes = SureBytes - 4*requestTxs
	// refusalPatience is how long after one node has refused a transaction the
	// silent ones may still take it, or agree.
	refusalPatience = 500 * time.Millisecond
)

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
// A node that is away still gets them, if it is back within two block times.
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
	parcels, nodes := cut(txs), c.nodes()
	due := len(parcels) * len(nodes)
	receipts := make(chan receipt, due)
	for _, p := range parcels {
		p.receipts = receipts
		for _, n := range nodes {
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
	plays    bool           // they are all the game's; otherwise none is
	receipts chan<- receipt // nil once the caller has been told of a failure
	offered  time.Time
	expires  time.Time
}

func cut(txs [][]byte) []parcel {
	var parcels []parcel
	for i, tx := range txs {
		plays, room := len(tx) > 0 && ledger.Kind(tx[0]) == ledger.KindPlay, requestBytes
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
