package client

import (
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

// doubt keeps one verifier's false position from stopping a read at all the others. In every second round of tries,
// what is not sure goes as hearsay, which a verifier checks against the ledger.
type doubt struct {
	client          *Client
	seen, fed, sure uint64
	tries           atomic.Int64
	voiced          atomic.Bool
}

func (c *Client) newDoubt() *doubt {
	return &doubt{client: c, seen: c.height.Load(), fed: c.fed.Load(), sure: c.sure.Load()}
}

type floored interface {
	proto.Message
	GetAtLeast() *api.Position
}

func nextTry[Request any](d *doubt, request Request) Request {
	asked, ok := any(request).(floored)
	round := (d.tries.Add(1) - 1) / int64(len(d.client.verifiers.nodes))
	if round%2 == 0 || d.sure >= d.seen && d.fed == 0 || !ok || asked.GetAtLeast() == nil || asked.GetAtLeast().Height < d.seen {
		return request
	}
	d.voiced.Store(true)
	asked = proto.CloneOf(asked)
	at := asked.GetAtLeast()
	if at.Transactions > 0 { // the next block has all that a feed has told
		at.Height = max(at.Height, d.seen+1)
	}
	at.VerifiedHeight, at.Transactions = &d.sure, 0
	return asked.(Request)
}

// answered takes the answer's position, and forgets one that it has disproved.
func (d *doubt) answered(at *api.Position) {
	c := d.client
	if d.voiced.Load() && at.GetHeight() < d.seen {
		c.height.CompareAndSwap(d.seen, c.sure.Load())
	}
	if d.voiced.Load() && at.GetTransactions() < d.fed {
		c.fed.CompareAndSwap(d.fed, 0)
	}
	c.named(at.GetHeight())
}

// named makes later reads include a block on one verifier's word.
func (c *Client) named(height uint64) {
	c.readPin.Keep()
	c.confirm(min(height, c.height.Load()))
	raise(&c.height, height)
}

// confirmBlocks is how far reads go on between two confirmations.
const confirmBlocks = 5

// witnesses are the verifiers, asked only how far they are. They are held to no signing id, so their word can stop nothing.
type witnesses struct {
	ring[apiconnect.VerifierServiceClient]
	asking atomic.Bool
	last   atomic.Uint64 // the height when they were last asked, or the client's first
}

// confirm makes a height sure once two verifiers have reached it. A ledger that is short of that has lost blocks, and reads wait.
func (c *Client) confirm(height uint64) {
	w := &c.witnesses
	if len(w.nodes) < 2 { // nobody else could answer
		raise(&c.sure, height)
		return
	}
	w.last.CompareAndSwap(0, height)
	if last := w.last.Load(); max(height, last)-min(height, last) < confirmBlocks || w.asking.Swap(true) {
		return
	}
	w.last.Store(height)
	go func() {
		defer w.asking.Store(false)
		ctx, cancel := context.WithTimeout(c.life, feedSilence)
		defer cancel()
		turn := w.turn.Add(1)
		for _, at := range []int{w.at(turn), w.at(turn + 1)} {
			status, _ := w.nodes[at].GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{}) // a failure confirms nothing
			height = min(height, status.GetPosition().GetHeight())
		}
		raise(&c.sure, height)
	}()
}
