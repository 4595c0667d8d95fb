package backlog

import "slices"

// WithMarks returns a log that also has those of marks that are above its last. It is for
// a gateway, which keeps only a log's id and marks. If there are none, it returns l itself.
func (l *Log) WithMarks(marks []Mark) *Log {
	news := (&Log{Marks: marks}).MarksFrom(l.Posted().Ticket + 1)
	if len(news) == 0 {
		return l
	}
	all := slices.Concat(l.Marks, news)
	return &Log{ID: l.ID, Marks: all[max(0, len(all)-keptMarks):]}
}
