package era

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// Handover proves that an era began.
type Handover struct {
	// Acts ends with the one that opened the era. Any before it opened eras of which the chain keeps no block.
	Acts []Act `json:"acts"`
	// Header is the era's first, as a tendermint.types.SignedHeader.
	Header []byte `json:"header"`
}

// List is the eras of the blocks that a chain keeps, as far as a reader has verified
// them. It never changes, so it can be shared. Make one with [NewList].
type List struct {
	eras      []Era
	handovers []Handover // of eras[1:]
}

// NewList returns the list that knows only g.
func NewList(g *genesis.Genesis) List { return List{eras: []Era{First(g)}} }

// All returns the eras, oldest first.
func (l List) All() []Era { return slices.Clone(l.eras) }

// Newest returns the last era.
func (l List) Newest() Era { return l.eras[len(l.eras)-1] }

// At returns the era of the block at height.
func (l List) At(height uint64) Era { return l.eras[l.index(height)] }

func (l List) index(height uint64) int {
	at := len(l.eras) - 1
	for at > 0 && l.eras[at].First > height {
		at--
	}
	return at
}

// Handovers returns the proof of every era after era 0, oldest first.
func (l List) Handovers() []Handover { return l.After(0) }

// After returns the proofs of the eras with a higher number, oldest first.
func (l List) After(number uint64) []Handover {
	at := len(l.handovers)
	for at > 0 && l.eras[at].Number > number {
		at--
	}
	return slices.Clone(l.handovers[at:])
}

// Acts returns every act that the list knows, oldest first, with those of eras that have been dropped.
func (l List) Acts() (acts []Act) {
	for _, h := range l.handovers {
		for _, a := range h.Acts {
			if len(acts) == 0 || a.Number > acts[len(acts)-1].Number {
				acts = append(acts, a)
			}
		}
	}
	return acts
}

// Extend returns the list with the era that h proves, and without those that a [Restore] has dropped.
// A handover that is no newer than the list changes nothing. After an error it returns l.
func (l List) Extend(h Handover) (List, error) {
	if len(h.Acts) == 0 {
		return l, fmt.Errorf("%w: a handover with no act", ErrMalformed)
	}
	act, newest := &h.Acts[len(h.Acts)-1], l.Newest()
	if act.Number <= newest.Number {
		return l, nil
	}
	kept := len(l.eras)
	if act.Kind != Change {
		kept = l.index(act.Cut.Height) + 1
	}
	next, err := l.eras[kept-1].open(h)
	if err != nil {
		return l, fmt.Errorf("the handover to era %d: %w", act.Number, err)
	}
	if kept < len(l.eras) {
		// Otherwise a set that has retired could undo its own retirement. If the run passes through the newest era, that one's set has signed the next act.
		passed := slices.ContainsFunc(h.Acts, func(a Act) bool { return a.Hash() == newest.ID })
		if got := len(newest.Validators.Within(act.Voters())); !passed && got < newest.Validators.Quorum() {
			return l, fmt.Errorf("%w: act %d drops era %d, and has %d of its validators, not %d",
				ErrVotes, act.Number, newest.Number, got, newest.Validators.Quorum())
		}
		if act.Kind != Restore {
			return l, fmt.Errorf("%w: act %d keeps %d blocks, and era %d began in block %d", ErrRollback, act.Number, act.Cut.Height, newest.Number, newest.First)
		}
	}
	return List{append(l.eras[:kept:kept], next), append(l.handovers[:kept-1:kept-1], h)}, nil
}

// Learn returns the list with as many of the handovers as follow on from it, and why it could not take the next.
//
// Validators that have lost an era with their disks go on without it, and the list refuses that. Nothing that they sign later
// follows on from it either. So it takes their whole run of handovers in place of its own, once that outranks it.
func (l List) Learn(handovers ...Handover) (List, error) {
	next, err := l.extendAll(handovers)
	if err == nil {
		return next, nil
	}
	if rival, refused := l.Founding().extendAll(handovers); rival.outranks(next.Newest()) {
		return rival, refused
	}
	return next, err
}

func (l List) extendAll(handovers []Handover) (_ List, err error) {
	for _, h := range handovers {
		if l, err = l.Extend(h); err != nil {
			break
		}
	}
	return l, err
}

// Founding returns the list that knows only the genesis.
func (l List) Founding() List { return List{eras: l.eras[:1:1]} }

// outranks reports whether the list has a restore that is later than an era, and a quorum of that era has voted for it or for an act after it.
func (l List) outranks(e Era) bool {
	declared := false
	for _, h := range l.After(e.Number) {
		act := &h.Acts[len(h.Acts)-1]
		declared = declared || act.Kind == Restore
		if declared && len(e.Validators.Within(act.Voters())) >= e.Validators.Quorum() {
			return true
		}
	}
	return false
}

// open returns the era that h proves to follow e.
func (e Era) open(h Handover) (Era, error) {
	next, err := e.Follow(h.Acts)
	if err != nil {
		return Era{}, err
	}
	first, err := next.Header(h.Header)
	if err != nil {
		return Era{}, err
	}
	act := &h.Acts[len(h.Acts)-1]
	if act.Kind == Change && first.Height > e.First {
		next.First = first.Height
	}
	if !first.Opens || first.Height != next.First || act.Kind != Change && first.AppHash != act.Cut.State {
		return Era{}, fmt.Errorf("%w: its header, of block %d, is not the era's first", ErrMalformed, first.Height)
	}
	return next, nil
}

// Header is like [Era.Header], under the era that the header's height is in.
func (l List) Header(encoded []byte) (Header, error) {
	name := nameOf(encoded)
	at := slices.IndexFunc(l.eras, func(e Era) bool { return e.Name() == name })
	if at < 0 {
		return Header{}, fmt.Errorf("the validators did not sign it: %w: it names %.50q", ErrUnknownEra, name)
	}
	h, err := l.eras[at].Header(encoded)
	if err == nil && (l.index(h.Height) != at || h.Height < l.eras[at].First) {
		return Header{}, fmt.Errorf("%w: era %d signed block %d, which is era %d's", ErrLost, l.eras[at].Number, h.Height, l.At(h.Height).Number)
	}
	return h, err
}
