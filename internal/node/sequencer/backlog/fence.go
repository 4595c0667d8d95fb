package backlog

import "slices"

// Fence adds a chunk that has no frame and asks for no inbox item. No other chunk is like that.
// It takes no new kind of record, so a release that knows of no fences can follow the log.
func (e *Entry) Fence() {
	e.Inbox(0)
	e.Cut()
}

// Fence returns the last fence that is not known to be posted, if there is one.
func (l *Log) Fence() (fence Link, stands bool) {
	for _, chunk := range slices.Backward(l.Chunks) {
		if len(chunk.Body.Frames) == 0 && chunk.Body.Inbox == 0 {
			return chunk.Link, true
		}
	}
	return Link{}, false
}
