package backlog

import "slices"

// Join says that the Count steps before it, which are frames, are posted as one.
//
// A transaction is accepted in whatever small frame its batch makes, and that is whole, so any leader can
// post it. But every frame takes some of a block's room, so the leader that made them joins them when it can.
type Join struct {
	Count int
	Frame []byte
}

// join reports whether the open chunk ends with frames that have as many transactions.
func (l *Log) join(j Join) bool {
	_, start := l.tip()
	open := l.From(start)
	if j.Count > len(open) {
		return false
	}
	parts := open[len(open)-j.Count:]
	if slices.ContainsFunc(parts, func(s Step) bool { return s.Frame == nil }) {
		return false
	}
	before, after := sizeOfAll(framesOf(parts)), SizeOf(j.Frame)
	l.add(Step{Join: &j})
	l.Size = l.Size.Minus(before).Plus(after)
	return before.Signatures == after.Signatures
}

// posts returns the step's frame or its join's, or nil.
func (s *Step) posts() []byte {
	if s.Join != nil {
		return s.Join.Frame
	}
	return s.Frame
}

// framesOf returns what is posted for some steps, which must have all the parts of their joins.
func framesOf(steps []Step) [][]byte { return postedOf(steps, (*Step).posts) }

// postedOf returns something of each step whose frame is posted.
func postedOf[T any](steps []Step, of func(*Step) T) (items []T) {
	for i := range steps {
		if step := &steps[i]; step.Join != nil {
			items = append(items[:len(items)-step.Join.Count], of(step))
		} else if step.Frame != nil {
			items = append(items, of(step))
		}
	}
	return items
}

func sizeOfAll(frames [][]byte) (size Size) {
	for _, data := range frames {
		size = size.Plus(SizeOf(data))
	}
	return size
}
