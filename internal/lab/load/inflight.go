package load

import "time"

// name is what a transaction uses up.
type name struct{ key, sequence uint64 }

// entry is what is known of a request until it is both taken and replayed.
type entry struct {
	name
	id        uint64 // the first 8 bytes
	due       time.Duration
	ticket    uint64 // 0 if not known
	height    uint64 // of its block, once replayed
	latest    uint64 // the height of a posted receipt
	told, was news   // by its receipt, and by a verifier
	ops       uint16
	cancels   bool
	open      bool // false once it is given up, until it is sent again
	taken     bool
}

// inFlight holds one sender's entries. Its transactions are nearly always posted in
// the order made, so they wait in a ring, and finding one costs no hashing and no
// cache miss. Those that the feed passes over, or that it brings before their receipts, move to a map.
type inFlight struct {
	ring       []entry // serial n is at n mod the length, which is a power of two
	head, tail uint64  // serials
	strays     map[name]*entry
}

func (f *inFlight) at(serial uint64) *entry { return &f.ring[serial&uint64(len(f.ring)-1)] }

// of returns a request's entry, which is not open if it is new. It is good until the next call.
func (f *inFlight) of(r *Request) *entry {
	n := name{r.Key, r.Sequence}
	switch {
	case r.serial == f.tail:
		f.push(n)
	case r.serial < f.head && f.strays[n] == nil:
		return f.stray(entry{name: n})
	case r.serial < f.head:
		return f.strays[n]
	}
	return f.at(r.serial)
}

func (f *inFlight) push(n name) {
	if int(f.tail-f.head) == len(f.ring) {
		old := *f
		f.ring = make([]entry, max(2*len(f.ring), 4))
		for serial := f.head; serial < f.tail; serial++ {
			*f.at(serial) = *old.at(serial)
		}
	}
	*f.at(f.tail) = entry{name: n}
	f.tail++
}

func (f *inFlight) stray(e entry) *entry {
	if f.strays == nil {
		f.strays = map[name]*entry{}
	}
	f.strays[e.name] = &e
	return &e
}

// posted returns the open entry with that name, or nil. It is good until the next call.
func (f *inFlight) posted(n name) *entry {
	if e := f.strays[n]; e != nil {
		return e
	}
	for f.head < f.tail {
		e := f.at(f.head)
		f.head++
		switch {
		case !e.open:
		case e.name != n:
			f.stray(*e)
		case e.taken:
			return e
		default:
			return f.stray(*e)
		}
	}
	return nil
}

func (f *inFlight) close(e *entry) {
	e.open = false
	delete(f.strays, e.name)
}

// each visits the open entries.
func (f *inFlight) each(visit func(*entry)) {
	for serial := f.head; serial < f.tail; serial++ {
		if e := f.at(serial); e.open {
			visit(e)
		}
	}
	for _, e := range f.strays {
		visit(e)
	}
}
