package feedrelay

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
)

// backfillTurn is how long one reader may read from a verifier while others wait to.
const backfillTurn = time.Second

var errTurnOver = errors.New("its turn is over")

// resumption brings one reader up to date on a channel of events, at the pace at which it reads.
type resumption struct {
	*hub
	reader  *reader
	channel channel
	name    string
	after   uint64
}

// resume sends what came after a block, and then joins the reader to the topic, with no block between.
func (h *hub) resume(r *reader, c channel, name string, after *uint64) error {
	s := &resumption{h, r, c, name, h.posted.head()}
	if after != nil && *after > s.after {
		return behind(s.after, *after)
	} else if after != nil {
		s.after = *after
	}
	var err error
	for warm := false; err == nil; {
		switch forgotten, next, joined := s.join(); {
		case joined:
			return nil
		case next != nil:
			err = s.send(next)
		case warm:
			err = s.backfill(forgotten)
		default:
			warm, err = true, s.awaitWarmth()
		}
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

// join does so if the reader is up to date. Otherwise it returns the last block that is no longer kept, and the next that is due if that is kept.
func (s *resumption) join() (forgotten uint64, next *block, joined bool) {
	p := &s.posted
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.after < p.height {
		forgotten = p.forgotten()
		if s.after >= forgotten {
			next = p.kept[s.after-forgotten]
		}
		return forgotten, next, false
	}
	for _, message := range p.allEnded(p.join(s.reader, s.channel, s.name)) {
		s.reader.send(message)
	}
	s.reader.send(newDraft("subscribed", s.name).long("height", p.height).done())
	return 0, nil, true
}

func (s *resumption) send(b *block) error {
	for items := b.items(s.channel); len(items) > 0; {
		if err := s.reader.awaitRoom(); err != nil {
			return err
		}
		done, err := s.working.Take(s.reader.life)
		if err != nil {
			return err
		}
		var message []byte
		message, items = b.update(s.channel.kind, s.name, items, time.Now())
		done()
		s.reader.send(message)
	}
	s.after = b.height
	return nil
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

func (s *resumption) backfillFrom(address string, until uint64) error {
	done, err := s.backfilling.Take(s.reader.life)
	if err != nil {
		return err
	}
	defer done()
	s.metrics.backfills.Inc()
	request := &api.WatchBlocksRequest{AfterHeight: new(s.after), UntilHeight: until, Market: &s.channel.number}
	if s.channel.kind.ofAccount() {
		request.Market, request.Account = nil, new(uint64(s.channel.number))
	}
	began, moved := time.Now(), time.Now()
	return s.receiveBlocks(s.reader.life, address, request, func(n *news) error {
		switch {
		case n.height > until:
			return fmt.Errorf("it sent block %d, which is after %d", n.height, until)
		case n.height <= s.after && time.Since(moved) > sourceSilence:
			return fmt.Errorf("it is at block %d", n.height)
		case n.height <= s.after:
			return nil
		}
		err := s.send(&n.block)
		moved = time.Now()
		if err == nil && (n.height == until || time.Since(began) > cmp.Or(s.cfg.patience, backfillTurn)) {
			return errTurnOver
		}
		return err
	})
}
