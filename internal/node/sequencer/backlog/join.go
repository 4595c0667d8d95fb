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

// framesOf returns what is posted for some steps, which must have all the parts of their joins.
func framesOf(steps []Step) (frames [][]byte) {
	for _, step := range steps {
		if step.Join != nil {
			frames = append(frames[:len(frames)-step.Join.Count], step.Join.Frame)
		} else if step.Frame != nil {
			frames = append(frames, step.Frame)
		}
	}
	return frames
}

func sizeOfAll(frames [][]byte) (size Size) {
	for _, data := range frames {
		size = size.Plus(SizeOf(data))
	}
	return size
}
