package game

import "slices"

// long is the open game under a long window. It differs only in how rounds begin and end.
type long struct{ open }

func (s long) endBlock() {
	s.endRounds()
	if s.rematch {
		s.restartWindows()
	}
	if s.decideAll() {
		s.beginRounds()
	}
	calmWas := s.calmAt
	if s.countCrowd(); s.renewed() {
		s.markPunctual(calmWas)
	}
}

// endRounds stops the duels that have run for a whole round. Each side keeps no more allowance than its clock
// had left, so it pays for its worst duel alone. Otherwise one outage would be paid for many times (R16).
func (s long) endRounds() {
	for _, d := range s.duels {
		if s.now() < d.Started+s.params.Long.Round {
			break // the rest began no earlier
		}
		if !d.running() {
			continue
		}
		d.Sides[d.Depth%2].Used += s.now() - d.Since
		for i, side := range d.Sides {
			b := d.stakes[i].backingOf(d.Batch)
			b.allowance = min(b.allowance, s.params.Clock+side.Allowance-side.Used)
		}
		s.batch(d.Batch).forgetDigest()
		d.dropped, s.rematch = true, true
	}
}

// beginRounds drops the duels that are over, and deals each contested fork that has none (R16).
// Once the next period has no restart left, no other plays: see [State.rooms].
func (s long) beginRounds() {
	last := s.LastOpen()
	if s.RestartsLeft() == 0 {
		last = s.Next()
	}
	s.keepDuels(func(d *duel) bool { return !d.dropped && d.Batch <= last })
	s.duels = slices.DeleteFunc(s.duels, func(d *duel) bool { return d.dropped })
	var contested []room
	for _, in := range s.batches {
		for _, f := range in.order {
			if f.liveRoots > 1 && f.batch <= last {
				contested = append(contested, room{fork: f})
			}
		}
	}
	few := s.fitTogether(contested)
	for _, r := range contested {
		if len(r.fork.duels) == 0 {
			s.beginRound(r.fork, few)
		}
	}
}

// beginRound starts a duel for every two who disagree, if they are few, and otherwise deals them in rows (R17).
func (s long) beginRound(f *fork, few bool) {
	list, sizes := f.lineUp()
	dealt := Dealt{Batch: f.batch, Parent: f.parent, Stakes: len(list), Roots: len(sizes)}
	var places [][2]int
	if few {
		places, dealt.Tables = deal(sizes, pairsOf(len(list)), len(list))
	} else {
		weights := make([]uint64, len(list))
		for i, b := range list {
			weights[i] = s.params.weight(b.allowance)
		}
		places = dealRows(sizes, weights)
	}
	dealt.Duels = len(places)
	s.emit(dealt)
	for _, p := range places {
		f.duels = append(f.duels, s.begin(list[p[0]], list[p[1]]))
	}
}
