package state

// Witness returns the part of the state that use reads or writes. What use is
// given serves only Get and Set, and its writes change nothing else.
func (f *Flat) Witness(use func(*Store)) *Partial {
	var d draft
	f.rehash(func() {
		t := &f.trial
		t.start(f)
		use(&Store{trial: t})
		d = newDraft(t.touched)
	})
	return d.fill(f.hashOf(1), f)
}

// trial is a flat state with some writes laid over it, which notes the cells that are used.
type trial struct {
	under   *Flat
	touched cellSet            // a span's number is its place in places
	places  [][spanCells]int32 // of each cell in written; the first of both stands for none
	written []Cell
}

func (t *trial) start(under *Flat) {
	*t = trial{under, newCellSet(), append(t.places[:0], [spanCells]int32{}), append(t.written[:0], Cell{})}
}

func (t *trial) get(i Index) *Cell {
	if place := t.places[t.touched.add(i).number][i%spanCells]; place != 0 {
		return &t.written[place]
	}
	return t.under.cell(i)
}

func (t *trial) set(i Index, value *Cell) {
	entry := t.touched.add(i)
	if entry.number == 0 {
		entry.number, t.places = int32(len(t.places)), append(t.places, [spanCells]int32{})
	}
	if place := &t.places[entry.number][i%spanCells]; *place == 0 {
		*place, t.written = int32(len(t.written)), append(t.written, *value)
	} else {
		t.written[*place] = *value
	}
}
