package client

import (
	"errors"
	"slices"
	"time"
)

// Overloaded sequencers keep room for cancels, but a key's numbers must be used in turn. So what they have refused makes
// way for a cancel that is behind it: the signer offers [Nothing] under those numbers, which comes in with the cancel.
// If an earlier attempt was taken after all, it keeps its number, and the chain shows that.

var errMadeWay = errors.New("the sequencers were overloaded, and it made way for a later cancel")

// rank is what a transaction does when a cancel and a refusal meet.
type rank uint8

const (
	yields rank = iota
	cancels
	stays // it lowers a risk too
)

func rankOf(ops []Op) rank {
	switch {
	case slices.ContainsFunc(ops, func(op Op) bool { return endsRights(op) || op == trip }):
		return stays
	case !isUrgent(ops):
		return yields
	case slices.ContainsFunc(ops, func(op Op) bool { return !isCancel(op) }):
		return stays
	case len(ops) == 1 && ops[0] == Nothing():
		return yields
	}
	return cancels
}

// inTheWay returns what is ahead of the last cancel that a request can bring in, and whether such a cancel is new.
// It is new only once, since a request that has shrunk may never reach it.
func (s *sender) inTheWay() (ahead []*flight, untried bool) {
	var passed []*flight
	for _, f := range s.waiting[:min(len(s.waiting), requestTxs)] {
		switch {
		case f.settled || f.sent.withdrawn:
		case f.rank == cancels:
			ahead, untried, f.tried = passed, untried || !f.tried, true
		case f.rank == stays:
			return ahead, untried
		default:
			passed = append(passed, f)
		}
	}
	return ahead, untried
}

// putBack is for those that were sent again only because no mark had covered them. An overload makes marks late, and has no room to say so.
func (s *sender) putBack() (some bool) {
	for ; len(s.waiting) > 0 && s.waiting[0].ticket != 0; s.waiting, some = s.waiting[1:], true {
		s.accept(s.waiting[0], s.waiting[0].ticket, s.waiting[0].log)
	}
	return some
}

// makeWay follows an overload's refusal. It waits for as long as the node has advised, unless a cancel can get through sooner.
func (s *sender) makeWay(advised time.Duration) {
	for later, cleared := time.After(advised), s.putBack(); ; {
		s.takeFresh()
		ahead, untried := s.inTheWay()
		for _, f := range ahead {
			if f.sent.holdBack(errMadeWay) {
				f.settle(notTaken(errMadeWay))
			} else {
				f.sent.withdrawn, f.sent.contested = true, true
				f.sent.refused(errors.Join(errMadeWay, s.overload))
			}
			f.bytes = s.sign(f.sent.Sequence, 0, []Op{Nothing()})
		}
		if len(ahead) > 0 || untried || cleared {
			return
		}
		select {
		case <-s.queued:
		case <-later:
			return
		case <-s.life.Done():
			return
		}
	}
}
