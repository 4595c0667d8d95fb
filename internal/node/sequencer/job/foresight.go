package job

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/orderevents"
)

// Foresight is what an accepted transaction did when the leader ran it, or empty. Most are a few bytes, and those of a batch share one allocation.
//
//	uvarint block ‖ u8 operations less 1 ‖ an outcome for each ‖ a Receipt that has only fills
type Foresight string

// MaxForesight bounds a job's, so that its receipts are under the 4 MiB that gRPC clients take.
const MaxForesight = 128 << 10

// AppendForesight appends that of a transaction which has run on a state that was true through block asOf. Its events must include its fills.
func AppendForesight(dst []byte, asOf uint64, outcomes []exchange.Outcome, events []exchange.Event) []byte {
	dst = append(binary.AppendUvarint(dst, asOf), byte(len(outcomes)-1))
	for _, outcome := range outcomes {
		dst = append(dst, byte(outcome))
	}
	if fills := orderevents.Fills(events); fills != nil {
		dst, _ = proto.MarshalOptions{}.MarshalAppend(dst, &api.Receipt{Fills: fills}) // it holds only numbers
	}
	return dst
}

// alone has each outcome as that of a transaction's only operation. Receipts share them.
var alone = func() (all [1 << 8][1]string) {
	for i := range all {
		all[i][0] = exchange.Outcome(i).String()
	}
	return all
}()

// Fill adds it to a receipt. One that does not decode adds nothing.
func (f Foresight) Fill(receipt *api.Receipt) {
	asOf, size := binary.Uvarint([]byte(f[:min(len(f), binary.MaxVarintLen64)]))
	if size <= 0 || size == len(f) || len(f) < size+2+int(f[size]) {
		return
	}
	end := size + 2 + int(f[size])
	if end < len(f) {
		var rest api.Receipt
		if proto.Unmarshal([]byte(f[end:]), &rest) != nil {
			return
		}
		receipt.Fills = rest.Fills
	}
	outcomes := f[size+1 : end]
	receipt.AsOf, receipt.Outcomes = asOf, slices.Grow(alone[outcomes[0]][:], len(outcomes)-1)
	for i := 1; i < len(outcomes); i++ {
		receipt.Outcomes = append(receipt.Outcomes, alone[outcomes[i]][0])
	}
}

// The foresights of a frame are kept together, and most then take one byte:
//
//	uvarint block ‖ for each: uvarint size ‖ its bytes after the block
//
// None has a size of 1, so that stands for loneOK.
var loneOK = Foresight([]byte{0, byte(exchange.OK)})

// AppendForesights appends as many of the answers' as fit in so many bytes. All must be empty, or as of that block.
func AppendForesights(dst []byte, asOf uint64, answers []*Answer, most int) []byte {
	start := len(dst)
	dst = binary.AppendUvarint(dst, asOf)
	skip := len(dst) - start
	for _, a := range answers {
		switch rest := a.Foresight[min(skip, len(a.Foresight)):]; {
		case len(dst)-start+binary.MaxVarintLen32+len(rest) > most:
			return dst
		case rest == loneOK:
			dst = append(dst, 1)
		default:
			dst = append(binary.AppendUvarint(dst, uint64(len(rest))), rest...)
		}
	}
	return dst
}

// ForesightAt returns one of those, unless it is as of a block before oldest.
func ForesightAt(all []byte, place int, oldest uint64) Foresight {
	asOf, head := binary.Uvarint(all)
	if head <= 0 || asOf < oldest {
		return ""
	}
	for rest := all[head:]; ; place-- {
		size, n := binary.Uvarint(rest)
		switch {
		case n <= 0 || size > 1 && size > uint64(len(rest)-n) || place == 0 && size == 0:
			return ""
		case size == 1 && place == 0:
			return Foresight(all[:head]) + loneOK
		case size == 1:
			size = 0
		case place == 0:
			return Foresight(all[:head]) + Foresight(rest[n:][:size])
		}
		rest = rest[n+int(size):]
	}
}

// LimitForesight drops what passes [MaxForesight].
func (j *Job) LimitForesight() {
	left := MaxForesight
	for i := range j.Answers {
		if a := &j.Answers[i]; len(a.Foresight) > left {
			a.Foresight = ""
		} else {
			left -= len(a.Foresight)
		}
	}
}
