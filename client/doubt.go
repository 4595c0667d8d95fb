package client

import (
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
)

// doubt keeps one verifier's false height from stopping a read at all the others. Once each could have refused,
// a height that only one answer has named is sent as hearsay, which a verifier checks against the ledger.
type doubt struct {
	client     *Client
	seen, sure uint64
	tries      atomic.Int64
	voiced     atomic.Bool
}

func (c *Client) newDoubt() *doubt {
	return &doubt{client: c, seen: c.height.Load(), sure: c.sure.Load()}
}

type floored interface {
	proto.Message
	GetAtLeast() *api.Position
}

func nextTry[Request any](d *doubt, request Request) Request {
	asked, ok := any(request).(floored)
	if d.tries.Add(1) <= int64(len(d.client.verifiers.nodes)) || d.sure >= d.seen || !ok || asked.GetAtLeast().GetHeight() < d.seen {
		return request
	}
	d.voiced.Store(true)
	asked = proto.CloneOf(asked)
	asked.GetAtLeast().VerifiedHeight, asked.GetAtLeast().Transactions = &d.sure, 0
	return asked.(Request)
}

// answered takes the answer's height, and forgets one that it has disproved.
func (d *doubt) answered(height uint64) {
	c := d.client
	c.readPin.Keep()
	raise(&c.sure, min(height, c.height.Load()))
	if d.voiced.Load() && height < d.seen {
		c.height.CompareAndSwap(d.seen, c.sure.Load())
	}
	raise(&c.height, height)
}
