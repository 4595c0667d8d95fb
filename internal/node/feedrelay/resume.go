package feedrelay

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

// One reader may read from a verifier for backfillTurn while others wait to, and for backfillBytes and one block more.
const backfillTurn, backfillBytes = time.Second, 256 << 10

var errTurnOver = errors.New("its turn is over")

// resumption brings one reader up to date on a channel of events, at the pace at which it reads.
type resumption struct {
	*hub
	reader  *reader
	channel channel
	name    string
	after   uint64
	parts   int // the messages sent of the block that is due
}

// resume sends what came after a block, and then joins the reader to the topic, with no block between.
func (h *hub) resume(r *reader, c channel, name string, after *uint64) error {
	s := &resumption{hub: h, reader: r, channel: c, name: name, after: h.posted.head()}
	if after != nil && *after > s.after {
		return behind(s.after, *after)
	} else if after != nil {
		s.after = *after
	}
	var err error
	for warm := false; err == nil; {
		switch forgotten, joined := s.join(); {
		case joined:
			return nil
		case s.after >= forgotten:
			err = s.sendPart(s.nextKept)
		case warm:
			err = s.backfill(forgotten)
		default:
			warm, err = true, s.awaitWarmth()
		}
	}
	if why, ok := errors.AsType[*refused](err); ok && s.parts > 0 { // only the end of its connection voids a block's first messages
		r.drop(why)
	}
	return err
}

func (s *resumption) awaitWarmth() error {
	select {
	case <-s.warmed:
	case <-s.reader.life.Done():
	}
	return s.reader.life.Err()
}

// join does so if the reader is up to date. Otherwise it returns the last block that is no longer kept.
func (s *resumption) join() (forgotten uint64, joined bool) {
	p := &s.posted
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.after < p.height {
		return p.forgotten(), false
	}
	for _, message := range p.allEnded(p.join(s.reader, s.channel, s.name)) {
		s.reader.send(message)
	}
	s.reader.send(newDraft("subscribed", s.name).long("height", p.height).done())
	return 0, true
}

// sendPart sends the next message of the block that is due, once the reader has room for it.
// It asks for the block only then, so that a slow reader keeps none in memory. There may be none.
func (s *resumption) sendPart(due func() *block) error {
	if err := s.reader.awaitRoom(); err != nil {
		return err
	}
	done, err := s.working.Take(s.reader.life)
	if err != nil {
		return err
	}
	defer done()
	b := due()
	if b == nil {
		return nil
	}
	message, more := b.nthUpdate(s.channel, s.name, s.parts)
	if message != nil {
		s.reader.send(message)
	}
	if s.parts++; !more {
		s.after, s.parts = b.height, 0
	}
	return nil
}

// nextKept passes over the kept blocks that have nothing on the channel. It returns the next that has, if that is kept.
func (s *resumption) nextKept() *block {
	for b := s.posted.keptAfter(s.after); b != nil; b = s.posted.keptAfter(s.after) {
		for range b.items(s.channel) {
			return b
		}
		s.after = b.height
	}
	return nil
}

func (p *posted) keptAfter(height uint64) *block {
	p.mu.Lock()
	defer p.mu.Unlock()
	if height < p.forgotten() || height >= p.height {
		return nil
	}
	return p.kept[height-p.forgotten()]
}

// backfill sends blocks from the verifiers, until each has failed in turn with no progress.
func (s *resumption) backfill(until uint64) error {
	verifiers := s.cfg.Verifiers
	for turn, failed, lacking := rand.N(len(verifiers)), 0, 0; s.after < until; {
		before := s.after
		err := s.backfillFrom(verifiers[turn%len(verifiers)], until)
		if s.after > before {
			failed, lacking = 0, 0
			continue
		}
		turn, failed = turn+1, failed+1
		if connect.CodeOf(err) == connect.CodeOutOfRange {
			lacking++
		}
		if lacking == len(verifiers) {
			return refusal(tooOld, "no verifier has the blocks after %d: %v", s.after, err)
		} else if failed == len(verifiers) {
			return refusal(unavailable, "this relay cannot get the blocks after %d now: %v; try another", s.after, err)
		}
	}
	return nil
}

// backfillFrom fetches some blocks in its turn, and waits for the reader only after it has given that back.
func (s *resumption) backfillFrom(address string, until uint64) error {
	holding := budget.NewHolding(s.reader.life)
	defer holding.Release()
	blocks, failure := s.fetch(address, until, holding)
	if errors.Is(failure, errNoMemory) {
		s.reader.drop(errNoMemory)
	}
	for _, b := range blocks {
		for s.after < b.height {
			if err := s.sendPart(func() *block { return b }); err != nil {
				return err
			}
		}
	}
	return failure
}

func (s *resumption) fetch(address string, until uint64, holding *budget.Holding) (blocks []*block, err error) {
	done, err := s.backfilling.Take(s.reader.life)
	if err != nil {
		return nil, err
	}
	defer done()
	s.metrics.backfills.Inc()
	request := &api.WatchBlocksRequest{AfterHeight: new(s.after), UntilHeight: until, Market: &s.channel.number}
	if s.channel.kind.ofAccount() {
		request.Market, request.Account = nil, new(uint64(s.channel.number))
	}
	began, moved, last, bytes := time.Now(), time.Now(), s.after, 0
	err = s.receiveBlocks(s.reader.life, address, request, func(n *news) error {
		switch {
		case n.height > until:
			return fmt.Errorf("it sent block %d, which is after %d", n.height, until)
		case n.height <= last && time.Since(moved) > sourceSilence:
			return fmt.Errorf("it is at block %d", n.height)
		case n.height <= last:
			return nil
		}
		blocks, moved, last, bytes = append(blocks, new(n.block)), time.Now(), n.height, bytes+n.held
		if holding.Set(bytes) != nil {
			return errNoMemory
		} else if last == until || bytes > backfillBytes || time.Since(began) > cmp.Or(s.cfg.patience, backfillTurn) {
			return errTurnOver
		}
		return nil
	})
	return blocks, err
}
