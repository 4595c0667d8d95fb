package forward

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// A link opens with one byte from the leader, once it is ready: [takesVouchers], or 1 from release 0.4.0. Then:
//
//	message = u32 length ‖ u64 id ‖ (job | voucher ‖ job | reply)
//	job     = (u64 key ‖ u64 sequence ‖ challenge ‖ u16 length ‖ transaction)*
//	reply   = u64 log id ‖ (u8 verdict ‖ u64 number)* ‖ (u16 length ‖ foresight)*, for every answer unless all are empty
//
// [job.TooSoon] is written as [job.Overloaded] with a number, so that a node of release 0.4.0 tells its client to try later.
const (
	idSize     = 8
	txHeadSize = 8 + 8 + len(sig.Challenge{}) + 2
	answerSize = 1 + 8
	maxMessage = idSize + VoucherSize + job.MaxTxs*txHeadSize + job.MaxBytes
	bufferSize = 256 << 10

	// firstAttempt is the bit of an id that carries [job.Job.First].
	firstAttempt = 1 << 63
	// From spareShift on, an id counts the job's [job.Tx.Spare] transactions. A leader of an earlier release only echoes that.
	spareShift, spareMask = 48, 2*job.MaxTxs - 1
	// hasVoucher is the bit of an id that says that the job has one.
	hasVoucher = 1 << 62
	// readsForesight is the bit that says that the sender can. One of release 0.4.0 would hang up.
	readsForesight = 1 << 61

	takesVouchers = 2
)

// VoucherSize is the length of a [job.Job.Voucher].
const VoucherSize = 40

var (
	le         = binary.LittleEndian
	errGarbled = errors.New("garbled message from a peer")
)

// AppendJob appends the bytes of a job on a link, which are what its voucher covers.
func AppendJob(dst []byte, txs []job.Tx) []byte {
	for i := range txs {
		tx := &txs[i]
		dst = append(le.AppendUint64(le.AppendUint64(dst, tx.Key), tx.Sequence), tx.Challenge[:]...)
		dst = append(le.AppendUint16(dst, uint16(len(tx.Bytes))), tx.Bytes...)
	}
	return dst
}

// Inspector reports whether a voucher is a sequencer's for the bytes of a job.
type Inspector func(voucher, job []byte) bool

// decodeMessage returns a job, which keeps its voucher only if inspect is there and honours it.
func decodeMessage(id uint64, data []byte, inspect Inspector) (_ *job.Job, err error) {
	j := &job.Job{First: id&firstAttempt != 0}
	if id&hasVoucher != 0 {
		if len(data) < VoucherSize {
			return nil, errGarbled
		}
		voucher := data[:VoucherSize]
		if data = data[VoucherSize:]; inspect != nil && inspect(voucher, data) {
			j.Voucher = voucher
		}
	}
	j.Txs, err = decodeJob(data)
	markSpare(j.Txs, id)
	j.Answers = make([]job.Answer, len(j.Txs))
	return j, err
}

// decodeJob returns transactions that point into data.
func decodeJob(data []byte) ([]job.Tx, error) {
	count := 0
	for at := 0; at != len(data); count++ {
		if at+txHeadSize > len(data) || count == job.MaxTxs {
			return nil, errGarbled
		}
		at += txHeadSize + int(le.Uint16(data[at+txHeadSize-2:]))
	}
	txs := make([]job.Tx, count)
	for i := range txs {
		end := txHeadSize + int(le.Uint16(data[txHeadSize-2:]))
		txs[i] = job.Tx{Key: le.Uint64(data), Sequence: le.Uint64(data[8:]), Challenge: sig.Challenge(data[16:]), Bytes: data[txHeadSize:end]}
		data = data[end:]
	}
	return txs, nil
}

func spareBits(txs []job.Tx) (bits uint64) {
	for i := len(txs) - 1; i >= 0 && txs[i].Spare; i-- {
		bits += 1 << spareShift
	}
	return bits
}

func markSpare(txs []job.Tx, id uint64) {
	for i := max(0, len(txs)-int(id>>spareShift&spareMask)); i < len(txs); i++ {
		txs[i].Spare = true
	}
}

func appendReply(dst []byte, id uint64, j *job.Job) []byte {
	dst = le.AppendUint64(dst, j.LogID)
	for _, answer := range j.Answers {
		if answer.Verdict == job.TooSoon {
			answer.Verdict = job.Overloaded
		}
		dst = le.AppendUint64(append(dst, byte(answer.Verdict)), answer.Number)
	}
	if id&readsForesight != 0 && slices.ContainsFunc(j.Answers, func(a job.Answer) bool { return a.Foresight != "" }) {
		for i := range j.Answers {
			foresight := j.Answers[i].Foresight
			dst = append(le.AppendUint16(dst, uint16(len(foresight))), foresight...)
		}
	}
	return dst
}

func decodeReply(data []byte, j *job.Job) error {
	if len(data) < 8+answerSize*len(j.Answers) {
		return errGarbled
	}
	j.LogID = le.Uint64(data)
	for i := range j.Answers {
		answer := data[8+answerSize*i:]
		if verdict := job.Verdict(answer[0]); verdict >= job.Verdicts || verdict == job.TooSoon {
			return errGarbled
		}
		j.Answers[i] = job.Answer{Verdict: job.Verdict(answer[0]), Number: le.Uint64(answer[1:])}
		if a := &j.Answers[i]; a.Verdict == job.Overloaded && a.Number > 0 {
			a.Verdict = job.TooSoon
		}
	}
	return decodeForesight(data[8+answerSize*len(j.Answers):], j.Answers)
}

func decodeForesight(data []byte, answers []job.Answer) error {
	if len(data) == 0 {
		return nil
	}
	all, at := job.Foresight(data), 0
	for i := range answers {
		if at+2 > len(data) {
			return errGarbled
		}
		start := at + 2
		if at = start + int(le.Uint16(data[at:])); at > len(data) {
			return errGarbled
		}
		answers[i].Foresight = all[start:at]
	}
	if at != len(data) || at == 2*len(answers) {
		return errGarbled
	}
	return nil
}

// message is a job or its reply, waiting to be written.
type message struct {
	id      uint64
	job     *job.Job
	txs     []job.Tx
	voucher []byte
}

// writeMessages writes the queue until stop, with one write for all that is waiting.
func writeMessages(w io.Writer, queue <-chan message, stop <-chan struct{}, encode func([]byte, message) []byte) {
	var buffer []byte
	for {
		select {
		case m := <-queue:
			start := len(buffer)
			buffer = encode(le.AppendUint64(le.AppendUint32(buffer, 0), m.id), m)
			le.PutUint32(buffer[start:], uint32(len(buffer)-start-4))
		case <-stop:
			return
		}
		if len(queue) == 0 || len(buffer) >= bufferSize {
			timer := stage.Start("forward").Wait(stage.Sending)
			_, err := w.Write(buffer)
			if timer.Stop(); err != nil {
				return
			}
			buffer = buffer[:0]
		}
	}
}

func readMessage(r *bufio.Reader) (id uint64, body []byte, err error) {
	var head [4 + idSize]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return 0, nil, err
	}
	size := int(le.Uint32(head[:]))
	if size < idSize || size > maxMessage {
		return 0, nil, errGarbled
	}
	body = make([]byte, size-idSize)
	_, err = io.ReadFull(r, body)
	return le.Uint64(head[4:]), body, err
}
