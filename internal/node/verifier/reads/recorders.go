package reads

import "github.com/tidewell/quayside/internal/core/exchange"

// recorders saves growing a block's worth of events afresh for each block. A
// [sync.Pool] would not, since the collector empties it between one block and the next.
type recorders chan *exchange.Recorder

// newRecorders keeps one each for the blocks that are running, being published and being recorded.
func newRecorders() recorders { return make(recorders, 3) }

func (spare recorders) get() *exchange.Recorder {
	select {
	case r := <-spare:
		r.Reset()
		return r
	default:
		return new(exchange.Recorder)
	}
}

// put lets go of one that was sized for a much busier block.
func (spare recorders) put(r *exchange.Recorder) {
	const small, slack = 1 << 16, 16
	if cap(r.Txs) > max(small, slack*len(r.Txs)) {
		return
	}
	select {
	case spare <- r:
	default:
	}
}

// drop lets go of them all.
func (spare recorders) drop() {
	for range cap(spare) {
		select {
		case <-spare:
		default:
		}
	}
}
