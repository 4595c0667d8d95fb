package vouch

import (
	"encoding/binary"
	"errors"

	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
)

// Protocol carries a gateway's batches to a notary, and the answers back in the same order:
//
//	batch  = u32 length ‖ job*
//	job    = u16 count ‖ (hint of R ‖ u16 length ‖ transaction)*
//	answer = u8 verdict ‖ a voucher for each job, if the verdict is [held]
//
// A voucher of zeros is none: the notary cannot yet read that job, or lacks one of its keys.
const Protocol peer.Protocol = "vouch"

// The verdicts on a batch.
const (
	held   = iota // every signature that the notary could check
	forged        // it does not say which, so no batch costs it more than one check
	behind        // the node needs its cores, or lacks many keys
)

const (
	jobHeadSize = 2
	txHeadSize  = len(sig.Hint{}) + 2
	// A batch takes a core for some tens of milliseconds at most, and has room for any one job.
	maxTxs   = 2 * job.MaxTxs
	maxBytes = 4 * job.MaxBytes
	// maxUnanswered batches may be on one link. A gateway has one for each core, and those that it gave up on.
	maxUnanswered = 64
)

var (
	le         = binary.LittleEndian
	errGarbled = errors.New("garbled batch from a gateway")
)

// encodeBatch returns the message for as many of jobs as fit, and how many jobs and transactions it has. Hints has one for each of those.
func encodeBatch(jobs []*job.Job, hints []sig.Hint) (message []byte, taken, txs int) {
	size := 0
	for _, j := range jobs {
		more := jobHeadSize + txHeadSize*len(j.Txs)
		for i := range j.Txs {
			more += len(j.Txs[i].Bytes)
		}
		if size+more > maxBytes || txs+len(j.Txs) > maxTxs {
			break
		}
		size, txs, taken = size+more, txs+len(j.Txs), taken+1
	}
	message = le.AppendUint32(make([]byte, 0, 4+size), uint32(size))
	for _, j := range jobs[:taken] {
		message = le.AppendUint16(message, uint16(len(j.Txs)))
		for i := range j.Txs {
			message = append(le.AppendUint16(append(message, hints[i][:]...), uint16(len(j.Txs[i].Bytes))), j.Txs[i].Bytes...)
		}
		hints = hints[len(j.Txs):]
	}
	return message, taken, txs
}

// batch points into a message. Its transactions have only their bytes.
type batch struct {
	txs   []job.Tx
	hints []*sig.Hint
	ends  []int // of each job, in txs
}

func (b *batch) decode(data []byte) error {
	b.txs, b.hints, b.ends = b.txs[:0], b.hints[:0], b.ends[:0]
	for len(data) > 0 {
		if len(data) < jobHeadSize {
			return errGarbled
		}
		count := int(le.Uint16(data))
		if data = data[jobHeadSize:]; count == 0 || len(b.txs)+count > maxTxs {
			return errGarbled
		}
		for range count {
			if len(data) < txHeadSize {
				return errGarbled
			}
			end := txHeadSize + int(le.Uint16(data[txHeadSize-2:]))
			if len(data) < end {
				return errGarbled
			}
			b.txs, b.hints, data = append(b.txs, job.Tx{Bytes: data[txHeadSize:end]}), append(b.hints, (*sig.Hint)(data)), data[end:]
		}
		b.ends = append(b.ends, len(b.txs))
	}
	return nil
}
