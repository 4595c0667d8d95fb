package game

import (
	"slices"
)

// A room is the load of duels that a contested fork may have (R4).
type room struct {
	fork *fork
	load int
}

// rooms gives a room to the contested fork of each batch that opened first. The
// earliest is large, and so is every contested fork's while all would fit in one.
//
// Once the next batch has no restart left, the others have no room. Their duels
// could put out all of its backers, and the next backing would open a new window.
func (s *State) rooms() []room {
	t := s.params.Tables
	var all, firsts []room
	for _, in := range s.batches {
		var first *fork
		for _, f := range in.order {
			if f.liveRoots < 2 {
				continue
			}
			all = append(all, room{f, t.largeRoom()})
			if first == nil || f.opened < first.opened {
				first = f
			}
		}
		if first != nil {
			firsts = append(firsts, room{first, t.sideRoom()})
		}
		if s.RestartsLeft() == 0 {
			break
		}
	}
	if s.fitTogether(all) {
		return all
	}
	firsts[0].load = t.largeRoom()
	return firsts
}

// fitTogether reports whether the large room would hold a duel for every two who disagree.
func (s *State) fitTogether(contested []room) bool {
	t := s.params.Tables
	duels, stakes := 0, map[*stake]bool{}
	for _, r := range contested {
		rivals := 0 // each duel is counted from both sides
		for _, b := range r.fork.backings {
			if b.live() {
				stakes[b.stake] = true
				rivals += r.fork.live - b.claim.live
			}
		}
		duels += rivals / 2
		if duels > roomFor(len(stakes), t.largeRoom()) || min(duels, len(stakes)-1) > t.Duels {
			return false
		}
	}
	return true
}

// dealAll drops the duels that are over or have no room, and deals each fork
// whose round has ended, that has a new backer, or whose room has changed.
func (s *State) dealAll() {
	rooms := s.rooms()
	housed := make(map[*fork]bool, len(rooms))
	for _, r := range rooms {
		housed[r.fork] = true
	}
	s.keepDuels(func(d *duel) bool { return housed[d.fork] })
	for _, r := range rooms {
		if f := r.fork; len(f.duels) == 0 || f.last == s.now() || f.room != r.load {
			s.dealFork(f, r.load)
		}
	}
	s.duels = slices.DeleteFunc(s.duels, func(d *duel) bool { return d.dropped })
}

// keepDuels leaves each fork those of its running duels that are wanted, and drops the others.
func (s *State) keepDuels(wanted func(*duel) bool) {
	for _, d := range s.duels {
		d.fork.duels = nil
	}
	for _, d := range s.duels {
		if d.running() && wanted(d) {
			d.fork.duels = append(d.fork.duels, d)
		} else {
			s.drop(d)
		}
	}
}

// dealFork begins a round. Two who meet again go on with their duel. A late backer waits
// sooner than end an early duel, or a liar could go unheard without beating anybody.
func (s *State) dealFork(f *fork, room int) {
	lastEarly := s.lastEarly(f)
	mayWait := f.room == room && s.now() > lastEarly && s.retries()
	f.room = room
	list, sizes := f.lineUp()
	places, tables := deal(sizes, roomFor(len(list), f.room), s.params.Tables.Duels)
	missing := make(map[pair]bool, len(places))
	for _, p := range places {
		missing[pair{list[p[0]].stake, list[p[1]].stake}] = true
	}
	parted := func(d *duel) bool { return !missing[d.stakes] && !missing[pair{d.stakes[1], d.stakes[0]}] }
	if mayWait && slices.ContainsFunc(f.duels, func(d *duel) bool { return d.Started <= lastEarly && parted(d) }) {
		return
	}
	f.duels = slices.DeleteFunc(f.duels, func(d *duel) bool {
		if parted(d) {
			s.drop(d)
		}
		delete(missing, d.stakes)
		delete(missing, pair{d.stakes[1], d.stakes[0]})
		return d.dropped
	})
	s.emit(Dealt{Batch: f.batch, Parent: f.parent, Stakes: len(list), Roots: len(sizes), Tables: tables, Duels: len(places)})
	for _, p := range places {
		if first, second := list[p[0]], list[p[1]]; missing[pair{first.stake, second.stake}] {
			f.duels = append(f.duels, s.begin(first, second))
		}
	}
}

// lineUp lists the live backers root by root, from the root that has the most,
// and says how many each root has. Within a root the least busy go first, or a
// few stakes could shield a liar in every batch at once.
func (f *fork) lineUp() (list []*backing, sizes []int) {
	here := map[*stake]int{}
	for _, d := range f.duels {
		here[d.stakes[0]]++
		here[d.stakes[1]]++
	}
	roots, places := make([][]*backing, 0, f.liveRoots), make(map[*claim]int, f.liveRoots)
	for _, b := range f.backings {
		if !b.live() {
			continue
		}
		place, seen := places[b.claim]
		if !seen {
			place, places[b.claim] = len(roots), len(roots)
			roots = append(roots, make([]*backing, 0, b.claim.live))
		}
		roots[place] = append(roots[place], b)
	}
	slices.SortStableFunc(roots, func(a, b []*backing) int { return len(b) - len(a) })
	elsewhere := func(b *backing) int { return b.stake.duels - here[b.stake] }
	list = make([]*backing, 0, f.live)
	for _, backers := range roots {
		var busy []*backing // only these need sorting, and they are few
		for _, b := range backers {
			if b.stake.duels == 0 || elsewhere(b) == 0 {
				list = append(list, b)
			} else {
				busy = append(busy, b)
			}
		}
		slices.SortStableFunc(busy, func(a, b *backing) int { return elsewhere(a) - elsewhere(b) })
		list, sizes = append(list, busy...), append(sizes, len(backers))
	}
	return list, sizes
}
