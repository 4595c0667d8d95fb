package data

import (
	"cmp"
	"errors"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

// A chunk can come from any sequencer or peer, and should come from only one. So each way waits
// for the better ones. With 2 s blocks, after the chunk is cut:
//
//	at once   the sequencer whose share the validator is
//	250 ms    the other sequencers, with their next offer
//	500 ms    a peer that has given a receipt, counted from the news of that
//	1 s       a proposer names it anyway, and the validator fetches it from anyone
//
// The floors are what a busy machine needs, however short the blocks are.
func helpAfter(blockTime time.Duration) time.Duration { return max(blockTime/8, 25*time.Millisecond) }

// backoff follows a failure to send or fetch a chunk.
func backoff(blockTime time.Duration) *retry.Backoff {
	return &retry.Backoff{First: helpAfter(blockTime), Longest: 2 * helpAfter(blockTime)}
}

func (s *Store) fetchAfter() time.Duration        { return 2 * helpAfter(s.blockTime) }
func (s *Store) stragglerPatience() time.Duration { return s.blockTime / 2 }
func (s *Store) longestClaim() time.Duration      { return 8 * helpAfter(s.blockTime) }

// MaxWanted is how many chunks of one offer a validator asks for. They are sent side by side.
const MaxWanted = 8

// claim says that someone is sending a chunk. Anyone who has seen the label can
// claim it and send nothing, so all claims on one chunk end a block after the first.
type claim struct {
	first, until time.Time
	begun        bool // its bytes are arriving
}

func (s *Store) claimed(label ledger.Label, now time.Time) bool {
	c, ok := s.claims.Peek(label.Hash)
	return ok && now.Before(c.until)
}

func (s *Store) claim(label ledger.Label, now time.Time, span time.Duration) *claim {
	c, ok := s.claims.Peek(label.Hash)
	if !ok {
		c = &claim{first: now}
		s.claims.Add(label.Hash, c)
	}
	c.until, c.begun = now.Add(min(span, s.longestClaim()-now.Sub(c.first))), false
	return c
}

// Refusal is the answer that gives err as the cause.
func Refusal(err error) ledgerclient.Answer {
	return ledgerclient.Answer{Code: ledger.Code(err), Message: err.Error()}
}

// Offer answers a sender who has these chunks. It renews the receipts of those that are held.
func (s *Store) Offer(labels []ledger.Label, now time.Time) []ledgerclient.Answer {
	answers, wanted := make([]ledgerclient.Answer, len(labels)), 0
	for i, label := range labels {
		answers[i] = s.consider(label, func() string {
			switch {
			case s.claimed(label, now):
				return ledgerclient.Coming
			case wanted == MaxWanted:
				return ledgerclient.Later
			}
			wanted++
			s.claim(label, now, helpAfter(s.blockTime))
			return ledgerclient.Wanted
		})
	}
	return answers
}

// Arriving answers a sender whose bytes are about to follow. They are worth reading only if it
// says [ledgerclient.Wanted], and then they go to [Store.Put] or the caller calls [Store.Abandon].
func (s *Store) Arriving(label ledger.Label, now time.Time) ledgerclient.Answer {
	return s.consider(label, func() string {
		if c, ok := s.claims.Peek(label.Hash); ok && c.begun && now.Before(c.until) {
			return ledgerclient.Coming
		}
		s.claim(label, now, s.longestClaim()).begun = true
		return ledgerclient.Wanted
	})
}

// Abandon says that a chunk's bytes did not come after all.
func (s *Store) Abandon(label ledger.Label, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claim(label, now, 0)
}

// consider leaves to lacking, which runs under the lock, the answer for a chunk that the store would keep and does not have.
func (s *Store) consider(label ledger.Label, lacking func() string) ledgerclient.Answer {
	s.mu.Lock()
	known, err := s.knows(label), s.admits(label)
	s.mu.Unlock()
	if !known && (err == nil || errors.Is(err, ledger.ErrPoolFull)) { // a chunk that can never fit is told so
		err = cmp.Or(s.rules.CheckLabel(label), err)
	}
	if err != nil {
		return Refusal(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.entries[label.Summary]; e != nil && e.data != nil {
		s.renew(s.entry(label))
		return ledgerclient.Answer{Code: ledgerclient.Held}
	}
	return ledgerclient.Answer{Code: lacking()}
}

// NextFetch returns the first chunk to fetch from a peer: one for which it has given a receipt,
// and that nobody is sending. Otherwise it says whether there may be one later.
func (s *Store) NextFetch(peer uint8, now time.Time) (_ ledger.Label, found, pending bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var first *entry
	for _, e := range s.entries {
		// An old receipt is of a chunk that the operator has stopped offering. Fetching it would keep it alive for ever.
		r := e.receiptOf(int(peer))
		if r == nil || e.data != nil || e.needed || s.height > r.Height+renewAfter {
			continue
		}
		pending = true
		due := !now.Before(e.fetchAt) && !now.Before(r.retryAt) && e.putting == 0 && !s.claimed(e.label, now)
		if due && (first == nil || e.label.Number < first.label.Number) && s.admits(e.label) == nil {
			first = e
		}
	}
	if first == nil {
		return ledger.Label{}, false, pending
	}
	// A peer that is slow, or has lied, soon gives way to another.
	first.fetchAt, first.receipts[peer].retryAt = now.Add(s.fetchAfter()), now.Add(s.longestClaim())
	return first.label, true, true
}
