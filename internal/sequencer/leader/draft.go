package leader

import (
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/sequencer/job"
	"github.com/tidewell/quayside/internal/sig"
)

// draft is a frame that is complete but for its work.
type draft struct {
	data []byte
	txs  []*job.Tx
}

// drafter gives out tickets, and gathers their transactions into drafts.
type drafter struct {
	framer
	tickets uint64 // the last one given
	waiting []*job.Tx
	bytes   int
	drafts  []draft
	most    int // transactions in a frame
}

// add returns the transaction's ticket.
func (d *drafter) add(tx *job.Tx) uint64 {
	size := frame.PostedSize(tx.Bytes)
	if len(d.waiting) == d.most || frame.Overhead+d.bytes+size > frame.MaxFrameSize {
		d.close()
	}
	d.waiting, d.bytes, d.tickets = append(d.waiting, tx), d.bytes+size, d.tickets+1
	return d.tickets
}

func (d *drafter) close() {
	if count := len(d.waiting); count > 0 {
		d.drafts = append(d.drafts, draft{d.frame(d.waiting), d.waiting})
		d.waiting, d.bytes = make([]*job.Tx, 0, count), 0
	}
}

// take returns the drafts of all that has been added since the last call.
func (d *drafter) take() []draft {
	d.close()
	drafts := d.drafts
	d.drafts = nil
	return drafts
}

// framer is the memory for aggregating signatures.
type framer struct {
	txs        [][]byte
	challenges []sig.Challenge
	scalars    [][frame.ScalarSize]byte
}

// frame returns a frame of txs that declares no work.
func (f *framer) frame(txs []*job.Tx) []byte {
	f.txs, f.challenges, f.scalars = f.txs[:0], f.challenges[:0], f.scalars[:0]
	size := frame.Overhead
	for _, tx := range txs {
		posted := frame.PostedSize(tx.Bytes)
		f.txs, f.challenges = append(f.txs, tx.Bytes), append(f.challenges, tx.Challenge)
		f.scalars, size = append(f.scalars, [frame.ScalarSize]byte(tx.Bytes[posted:])), size+posted
	}
	s := sig.Aggregate(f.challenges, f.scalars)
	return frame.AppendFrame(make([]byte, 0, size), f.txs, &s, 0)
}
