//go:build ignore

package main

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

// Every model has the production game's numbers, and its lane: some slots for new
// claims, then moves by the age of their turn, then more claims. The honest side
// is in first, takes game.Reaction blocks to answer, and loses ties.
const (
	window     = 300
	clock      = 130
	slots      = 200
	claimSlots = 64
	duelMoves  = 8
	frames     = 18_750 // in a batch of 1.2 million transactions
)

// A lane hands out one block's slots.
type lane struct{ waiting, free int }

// claims admits up to limit of the waiting claims.
func (l *lane) claims(now, limit int) int {
	if now >= window {
		return 0
	}
	n := min(l.waiting, l.free, limit)
	l.waiting, l.free = l.waiting-n, l.free-n
	return n
}

// A duel is two clocks and a count of moves. The honest side, if it has one, is side 1.
type duel struct {
	honest       bool
	depth, since int
	used         [2]int
}

func (d *duel) honestTurn() bool { return d.honest && d.depth%2 == 1 }

func (d *duel) wants(now int, style cast.Style, honestWaits bool) bool {
	spent, left := now-d.since, clock-d.used[d.depth%2]
	switch {
	case d.honestTurn():
		return spent >= game.Reaction
	case style == cast.Prompt:
		return true
	case style == cast.Slow || d.honest:
		return spent >= left/((duelMoves-d.depth+1)/2)
	}
	return d.depth < duelMoves-1 && (style == cast.Jam || honestWaits || spent > left-clock/6)
}

// knockout plays duels in which one claim of two goes out, as pair starts them
// among the claims that are idle.
func knockout(liars int, style cast.Style, pair func(honestIdle bool, idle int) (honest bool, others int)) outcome {
	o := outcome{safe: true, capital: 1}
	l, honestIdle, idle := lane{waiting: liars}, true, 0
	var duels []*duel
	for now := 0; now <= window || len(duels) > 0; now++ {
		l.free = slots
		idle += l.claims(now, claimSlots)
		slices.SortStableFunc(duels, func(a, b *duel) int { return cmp.Or(a.since-b.since, bit(a.honestTurn())-bit(b.honestTurn())) })
		honestWaits := slices.ContainsFunc(duels, (*duel).honestTurn)
		duels = slices.DeleteFunc(duels, func(d *duel) bool {
			if l.free > 0 && d.wants(now, style, honestWaits) {
				l.free, o.moves = l.free-1, o.moves+bit(d.honestTurn())
				d.used[d.depth%2] += now - d.since
				d.depth, d.since = d.depth+1, now
			}
			late := d.depth < duelMoves && d.used[d.depth%2]+now-d.since >= clock
			if !late && d.depth < duelMoves {
				return false
			}
			o.safe = o.safe && (!late || !d.honestTurn())
			honestIdle, idle = honestIdle || d.honest, idle+bit(!d.honest)
			return true
		})
		idle += l.claims(now, slots)
		honest, others := pair(honestIdle, idle)
		if honest {
			duels, honestIdle, idle = append(duels, &duel{honest: true, since: now}), false, idle-1
		}
		for range others {
			duels, idle = append(duels, &duel{since: now}), idle-2
		}
		if o.blocks = now; !o.safe {
			break
		}
	}
	return o
}

// inTurn is the classic game: the honest claim meets one liar at a time.
func inTurn(liars int, style cast.Style) outcome {
	return knockout(liars, style, func(honestIdle bool, idle int) (bool, int) { return honestIdle && idle > 0, 0 })
}

// tournament pairs any two idle claims, so liars knock one another out.
func tournament(liars int, style cast.Style) outcome {
	return knockout(liars, style, func(honestIdle bool, idle int) (bool, int) {
		honest := honestIdle && idle > 0
		return honest, (idle - bit(honest)) / 2
	})
}

// A path is one liar's way down the shared tree.
type path struct {
	at           uint64 // the step that it gets wrong
	depth, since int
	answering    bool // it has split, and waits for the honest split of the same span
	unrivalled   int  // blocks in which the honest side owed it a move
	stalled      int  // blocks in which it owed one
}

type node struct {
	depth int
	span  uint64
}

func (p *path) node() node { return node{p.depth, p.at >> (42 - 6*p.depth)} }

// sharedTree is in BoLD's manner. Claims commit to their whole history, so one
// honest split answers every liar who disputes that span. A claim wins when it has
// gone unrivalled for a window along its path. The model is kind to it: splits are
// 64 ways, liars spend no slots on one another, and timers are kept for free.
func sharedTree(liars int, style cast.Style) outcome {
	r := rand.New(rand.NewPCG(1, 1))
	o := outcome{safe: true, capital: 1}
	l, posted := lane{waiting: liars}, map[node]bool{}
	var paths []*path
	admit := func(now, n int) {
		for range n {
			paths = append(paths, &path{at: r.Uint64N(frames)<<24 | r.Uint64N(95_000), since: now})
		}
	}
	for now := 0; o.safe && (now <= window || len(paths) > 0); now++ {
		l.free, o.blocks = slots, now
		admit(now, l.claims(now, claimSlots))
		slices.SortStableFunc(paths, func(a, b *path) int { return cmp.Or(a.since-b.since, bit(a.answering)-bit(b.answering)) })
		paths = slices.DeleteFunc(paths, func(p *path) bool {
			p.play(now, style, &l, posted, &o)
			o.safe = o.safe && p.unrivalled < window
			return p.depth == duelMoves || p.stalled >= window
		})
		admit(now, l.claims(now, slots))
	}
	return o
}

func (p *path) play(now int, style cast.Style, l *lane, posted map[node]bool, o *outcome) {
	const firstInFrame = 3 // the depth at which a new history, and a new bond, is needed
	if !p.answering {
		p.stalled++
		eager := style != cast.Slow || now-p.since >= window/duelMoves
		if l.free > 0 && eager && p.since < now {
			l.free, p.answering, p.since = l.free-1, true, now
		}
		return
	}
	p.unrivalled++
	if !posted[p.node()] && l.free > 0 && now-p.since >= game.Reaction {
		l.free, posted[p.node()] = l.free-1, true
		o.moves, o.capital = o.moves+1, o.capital+bit(p.depth == firstInFrame)
	}
	if posted[p.node()] {
		// After the seventh split the honest side proves the step, with no liar's move between.
		p.depth, p.since = p.depth+1, now
		p.answering = p.depth == duelMoves-1
	}
}

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}
