package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/pass"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

const (
	// Limits of one request, within the sequencer's 4,096 transactions and 1 MiB.
	requestTxs   = 4096
	requestBytes = 960 << 10
	// leastRequestBytes is how far requests shrink on a line that is too slow for a full one.
	leastRequestBytes = 4 << 10
	// overdueBlocks after its acceptance, a transaction that no mark has covered
	// is sent again. The answer settles it even if the marks come from a node that is cut off.
	overdueBlocks = 4
	// A node has this long to answer before the request goes to the next. The time
	// doubles whenever it runs out, so that a slow link is not taken for a frozen node.
	leastPatience = time.Second
)

// flight is a transaction between Send and posted.
type flight struct {
	sent  *Sent
	bytes []byte
	rank  rank

	tried    bool // it has been in a request, or has cut short a wait for one
	doubtful bool // some attempt was not plainly refused
	tooSoon  bool // it was refused for a deadline, and would hold up those behind it until that has passed
	ticket   uint64
	log      uint64
	due      time.Time
	accepted bool // sent.accepted is closed
	settled  bool // sent.settled is closed
}

// expires reports whether the transaction names a last block. No node's word can withdraw another, such as a cancel.
func (f *flight) expires() bool {
	tx, _ := frame.ParseTx(f.bytes) // this signer made it
	return tx.LastBlock != 0
}

func (f *flight) settle(err error) {
	if !f.settled {
		f.settled, f.sent.err = true, err
		close(f.sent.settled)
	}
}

// sender is a Signer's one goroutine. It keeps one request open at a time, with
// all that has queued since the last, so batches grow with the load.
type sender struct {
	*Signer
	waiting  []*flight // not accepted, in sequence order
	accepted []*flight // not posted, oldest acceptance first
	markLog  uint64    // the id in the last mark that had one
	patience time.Duration
	took     time.Duration // the last request
	size     int           // of that
	maxBytes int           // of a request
	shown    func() string // the key's pass
	overload error         // the last request's first refusal, if it was for that
	backoff  retry.Backoff // while overloads take nothing
}

func (s *sender) run() {
	s.shown = sync.OnceValue(func() string { return pass.Sign(s.private, s.signingID, pass.Sequencers) })
	for s.life.Err() == nil {
		mark, changed := s.client.postedMark()
		s.pass(mark)
		s.takeFresh()
		if len(s.waiting) > 0 {
			if err := s.client.sequencers.try(s.life, s.submit); err != nil {
				s.stop(err)
			} else if s.overload != nil {
				s.makeWay(max(s.backoff.Next(), retry.Advised(s.overload)))
			}
			continue
		}
		var overdue <-chan time.Time
		if len(s.accepted) > 0 {
			overdue = time.After(time.Until(s.accepted[0].due))
		}
		select {
		case <-s.queued:
		case <-changed:
		case <-overdue:
		case <-s.life.Done():
		}
	}
	s.abandon(context.Cause(s.life))
}

func (s *sender) takeFresh() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting, s.fresh = append(s.waiting, s.fresh...), nil
}

// pass settles what the mark covers, and queues again what is overdue, or was accepted by a log that has been replaced.
func (s *sender) pass(mark *api.PostedMark) {
	for len(s.accepted) > 0 && s.accepted[0].log == mark.GetLogId() && s.accepted[0].ticket <= mark.GetTicket() {
		raise(&s.client.reported, mark.Height)
		s.land(s.accepted[0], nil)
		s.accepted = s.accepted[1:]
	}
	renamed := s.markLog != 0 && mark.GetLogId() != 0 && mark.GetLogId() != s.markLog // so no mark will cover the old log's tickets
	s.markLog = cmp.Or(mark.GetLogId(), s.markLog)
	if len(s.accepted) > 0 && (renamed && s.accepted[0].log != s.markLog || !time.Now().Before(s.accepted[0].due)) {
		s.waiting, s.accepted = slices.Concat(s.accepted, s.waiting), nil
		slices.SortFunc(s.waiting, func(a, b *flight) int { return cmp.Compare(a.sent.Sequence, b.sent.Sequence) })
	}
}

func (s *sender) land(f *flight, err error) {
	f.settle(err)
	s.room.Release(1)
}

// abandon tells everyone who waits what is known of their transaction.
func (s *sender) abandon(cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range slices.Concat(s.accepted, s.waiting, s.fresh) {
		s.land(f, f.sent.abandoned(cause))
	}
}

// submit sends the head of the queue to one node. An error sends it to the next.
func (s *sender) submit(node sequencer) error {
	mark, _ := s.client.postedMark()
	s.pass(mark)
	request := &api.SubmitRequest{ChainId: s.signingID[:]}
	size := 0
	for i := 0; i < min(len(s.waiting), requestTxs) && size < s.maxBytes; i++ {
		s.giveUpIfUnwanted(s.waiting[i])
		s.waiting[i].tried = true
		request.Transactions = append(request.Transactions, s.waiting[i].bytes)
		size += len(s.waiting[i].bytes) + 4
	}
	batch := s.waiting[:len(request.Transactions)]
	ctx, cancel := context.WithTimeout(s.life, s.patience)
	defer cancel()
	began, turn := time.Now(), s.client.sequencers.turn.Load()
	answer := s.hedged(ctx, node, request, batch, s.hedgeAfter(size))
	s.adapt(size, time.Since(began), answer.err)
	if err := answer.err; err != nil {
		for _, f := range batch {
			f.doubtful = f.doubtful || !turnedAway(err)
			if !f.doubtful {
				f.sent.refused(err)
			}
		}
		return err
	}
	if answer.response.TryAnother {
		s.client.sequencers.turn.CompareAndSwap(turn, turn+1)
	}
	return s.take(batch, answer.response)
}

// adapt fits the next request's time and size to how the last one fared.
func (s *sender) adapt(size int, took time.Duration, failure error) {
	s.took, s.size = took, size
	s.patience = min(max(2*took, leastPatience), attemptTimeout)
	if took >= attemptTimeout || call.TooLarge(failure) {
		s.maxBytes = max(size/4, leastRequestBytes)
	} else if failure == nil && size >= s.maxBytes && took < attemptTimeout/4 {
		s.maxBytes = min(2*s.maxBytes, requestBytes)
	}
}

// giveUpIfUnwanted swaps a transaction whose time is up, and that no node admits to having, for one that does
// nothing. If it has left, only the chain can tell which of the two runs. Later transactions
// keep their numbers: signing them again under lower ones would let a dishonest sequencer post both copies.
func (s *sender) giveUpIfUnwanted(f *flight) {
	if f.settled || f.doubtful || f.sent.withdrawn {
		return
	}
	if f.tooSoon || f.sent.lastRefusal() != nil && f.sent.wanted.Err() != nil {
		f.sent.withdrawn, f.sent.contested = true, true
	} else if err := f.sent.depart(); err != nil {
		f.settle(err)
	} else {
		return
	}
	f.bytes = s.sign(f.sent.Sequence, 0, []Op{Nothing()})
}

// turnedAway reports whether an honest node took nothing of a call that failed so.
func turnedAway(err error) bool {
	failed, ok := errors.AsType[*net.OpError](err)
	return ok && failed.Op == "dial" || errors.Is(err, ErrOtherChain) || final(err)
}

var errUnsure = errors.New("the node cannot tell whether it took the transaction")

// take acts on a request's receipts. It returns the first reason to send again, unless that is an overload.
func (s *sender) take(batch []*flight, response *api.SubmitResponse) (again error) {
	var resend []*flight
	overtaken := false
	for i, receipt := range response.Receipts {
		f := batch[i]
		f.foresee(receipt, response.LogId)
		switch receipt.Status {
		case api.Receipt_ACCEPTED:
			s.accept(f, receipt.Ticket, response.LogId)
		case api.Receipt_POSTED:
			raise(&s.client.reported, receipt.Height)
			s.land(f, nil)
		case api.Receipt_USED:
			overtaken = overtaken || !f.doubtful
			if !f.settled {
				f.sent.contested = true
			}
			s.land(f, nil)
		case api.Receipt_REFUSED:
			refusal := &RefusalError{receipt.Refusal}
			if !f.doubtful {
				f.sent.refused(refusal)
				f.tooSoon = receipt.Refusal.GetCode() == api.Refusal_TOO_SOON && f.expires()
			}
			if len(resend) == 0 {
				again = refusal
				s.heed(receipt.Refusal)
			}
			resend = append(resend, f)
		default:
			f.doubtful = true
			resend = append(resend, f)
			if again == nil {
				again = errUnsure
			}
		}
	}
	s.waiting = s.waiting[len(batch)-len(resend):]
	copy(s.waiting, resend)
	if overtaken {
		s.skipAhead()
	}
	if s.overload = nil; len(resend) < len(batch) {
		s.backoff.Reset()
	}
	if refusedAs(again, api.Refusal_OVERLOADED) {
		s.overload = again
		return nil
	}
	if len(resend) < len(batch) { // the node is working, so stay with it
		clock.Sleep(s.life, retry.Advised(again)) // the loop notices if the signer was closed
		return nil
	}
	return again
}

func (s *sender) accept(f *flight, ticket, log uint64) {
	f.doubtful, f.ticket, f.log = true, ticket, log
	f.due = time.Now().Add(max(overdueBlocks*s.client.genesis.BlockTime(), time.Second))
	if !f.accepted && !f.settled && !f.sent.withdrawn {
		f.accepted = true
		close(f.sent.accepted)
	}
	s.accepted = append(s.accepted, f)
}

// heed acts on the first refusal of a request, and stops the signer if it can never pass.
func (s *sender) heed(refusal *api.Refusal) {
	switch refusal.GetCode() {
	case api.Refusal_MALFORMED, api.Refusal_BAD_SIGNATURE, api.Refusal_REVOKED_KEY:
		s.stop(&RefusalError{refusal})
	case api.Refusal_SEQUENCE_GAP:
		if len(s.accepted) == 0 { // the missing numbers are not this signer's to resend
			s.stop(&RefusalError{refusal})
		} else { // the sequencers have lost what they accepted, as when restored from a backup
			s.accepted[0].due = time.Time{}
		}
	}
}

// skipAhead moves past the numbers that another user of the key has taken.
func (s *sender) skipAhead() {
	if next, err := s.client.NextSequences(s.life, s.Key); err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.next = max(s.next, next[0])
	}
}

// RefusalError is a sequencer's reason for not taking a transaction. It is only that node's word: see [ErrNotTaken].
type RefusalError struct{ Refusal *api.Refusal }

// RetryAfter returns how long the sequencer has asked for before the next try, or 0.
func (e *RefusalError) RetryAfter() time.Duration {
	return time.Duration(e.Refusal.GetRetryAfterMs()) * time.Millisecond
}

func (e *RefusalError) Error() string {
	return fmt.Sprintf("refused (%s): %s", e.Refusal.GetCode(), e.Refusal.GetMessage())
}
