package audience

import (
	"context"
	"fmt"
	"hash/maphash"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/ladder"
)

// digest stands for a list of events, in its order.
type digest struct{ count, hash uint64 }

func fold[Event proto.Message](d *digest, events []Event) {
	for _, event := range events {
		encoded, _ := proto.Marshal(event) // it has just been decoded
		*d = digest{d.count + 1, maphash.Comparable(seed, [2]uint64{d.hash, maphash.Bytes(seed, encoded)})}
	}
}

func (a *Audience) decode(m *message) *api.RelayMessage {
	whole := new(api.RelayMessage)
	if err := protojson.Unmarshal(m.text, whole); err != nil {
		a.blame(&a.Wrong, "a message of %s does not fit the schema: %v", m.Channel, err)
	}
	return whole
}

func (r *reader) takeEvents(c *channel, m *message) {
	if c.after != nil && m.Height <= *c.after {
		r.blame(&r.Wrong, "%s told of block %d after %d", m.Channel, m.Height, *c.after)
	}
	c.parts = append(c.parts, m)
	if m.More {
		return
	}
	for _, part := range c.parts {
		r.unfolded.Add(int64(len(part.text)))
	}
	c.unfolded = append(c.unfolded, c.parts...)
	c.parts, c.after = nil, new(m.Height)
	if r.unfolded.Load() > maxUnfolded {
		r.foldAll()
	}
}

func (r *reader) foldAll() {
	for _, c := range r.channels {
		for _, m := range c.unfolded {
			whole := r.decode(m)
			fold(&c.events, whole.Events)
			fold(&c.events, whole.Payments)
			r.unfolded.Add(-int64(len(m.text)))
		}
		c.unfolded = nil
	}
}

func bookOf(bids, asks []*api.Level) (b ladder.Book) {
	for i, side := range [][]*api.Level{bids, asks} {
		for _, level := range side {
			b.Add(i == 0, ladder.Level{Price: level.Price, Lots: level.Lots})
		}
	}
	return b
}

func (r *reader) takeLevels(c *channel, m *message) {
	before := c.last
	c.last = m
	if m.Type == "update" && (before == nil || m.Sequence != before.Sequence+1) {
		r.blame(&r.Gaps, "message %d of %s came out of turn", m.Sequence, m.Channel)
	}
	if m.book.Load() != nil {
		return
	}
	whole, book := r.decode(m), new(ladder.Book)
	if m.Type == "update" && before != nil {
		book.Copy(*before.book.Load())
	}
	book.Apply(bookOf(whole.Bids, whole.Asks))
	if book.Checksum() != whole.Checksum || !whole.Provisional {
		r.blame(&r.Wrong, "message %d of %s fails its checksum, or is not marked as provisional", m.Sequence, m.Channel)
	}
	m.book.Store(book)
}

// Check stops the readers, and compares what they were told with what a verifier has. The chain must have been
// at rest from before block began until the readers were seated, and be so again.
func (a *Audience) Check(ctx context.Context, verifier apiconnect.VerifierServiceClient, began, ended uint64) (events uint64, err error) {
	err = a.await(ctx, fmt.Sprint("heard of the block after ", ended), func() (count int) {
		for _, r := range a.readers {
			if r.height.Load() > ended {
				count++
			}
		}
		return count
	})
	if err != nil {
		return 0, err
	}
	a.Stop()
	if err := a.checkMarkets(ctx, verifier, &api.Position{Height: ended}); err != nil {
		return 0, err
	}
	return a.checkAccounts(ctx, verifier, began, ended)
}

func (a *Audience) checkMarkets(ctx context.Context, verifier apiconnect.VerifierServiceClient, at *api.Position) error {
	tickers, err := verifier.ListTickers(ctx, &api.ListTickersRequest{AtLeast: at})
	if err != nil {
		return err
	}
	books := make([]ladder.Book, a.Markets)
	for market := range books {
		book, err := verifier.GetBook(ctx, &api.GetBookRequest{Market: uint32(market), Depth: Depth, AtLeast: at})
		if err != nil {
			return err
		}
		books[market] = bookOf(book.Bids, book.Asks)
	}
	for _, r := range a.readers {
		for name, c := range r.channels {
			switch {
			case c.ofAccount:
			case c.last == nil:
				a.blame(&a.Gaps, "%s had no snapshot", name)
			case strings.HasPrefix(name, "ticker/") && !proto.Equal(a.decode(c.last).Ticker, tickers.Tickers[c.market]):
				a.blame(&a.Wrong, "%s ended as %s, and the verifier has %v", name, c.last.text, tickers.Tickers[c.market])
			case c.last.Sequence != 0 && !books[c.market].Since(*c.last.book.Load()).Empty():
				a.blame(&a.Wrong, "%s ended as %v, and the verifier has %v", name, *c.last.book.Load(), books[c.market])
			}
		}
	}
	return nil
}

func (a *Audience) checkAccounts(ctx context.Context, verifier apiconnect.VerifierServiceClient, began, ended uint64) (events uint64, _ error) {
	due := map[uint64]*[2]digest{}
	for _, account := range a.Accounts {
		due[account] = new([2]digest)
	}
	stream, err := verifier.WatchBlocks(ctx, &api.WatchBlocksRequest{AfterHeight: &began, UntilHeight: ended})
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	for stream.Receive() {
		if err := foldBlock(due, stream.Msg().Events); err != nil {
			return 0, err
		}
	}
	if stream.Err() != nil {
		return 0, stream.Err()
	}
	for i, r := range a.readers {
		for k, kind := range []string{"orders/", "payments/"} {
			name := fmt.Sprint(kind, a.Accounts[i])
			got, want := r.channels[name].events, due[a.Accounts[i]][k]
			events += got.count
			if got.count < want.count {
				a.blame(&a.Gaps, "%s told of %d events out of %d", name, got.count, want.count)
			} else if got != want {
				a.blame(&a.Wrong, "%s told of %d events, which are not the verifier's %d", name, got.count, want.count)
			}
		}
	}
	return events, nil
}

func foldBlock(due map[uint64]*[2]digest, encoded []byte) error {
	var block api.BlockEvents
	if err := proto.Unmarshal(encoded, &block); err != nil {
		return err
	}
	for _, account := range block.Accounts {
		if digests := due[account.Account]; digests != nil {
			var events api.AccountEvents
			if err := proto.Unmarshal(account.Events, &events); err != nil {
				return err
			}
			fold(&digests[0], events.OrderEvents)
			fold(&digests[1], events.Payments)
		}
	}
	return nil
}
