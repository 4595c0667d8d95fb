// Package frame is the format of posted data: operations, signed transactions,
// and the frames that carry them to the base ledger.
//
//	body        = varint key index ‖ varint sequence ‖ [0x89 ‖ varint last block] ‖ [0x8a ‖ 8 bytes of salt] ‖ 1 to 256 operations
//	message     = domain ‖ chain id ‖ body               signed, and hashed for the id
//	transaction = body ‖ R ‖ s                           what a client sends
//	frame       = header ‖ (body ‖ R)* ‖ [turn] ‖ [extra*] ‖ s   what the operator posts
//
// A frame's signatures are half-aggregated: each transaction keeps its R, and
// all share one s. A transfer of 1,250 units of asset 0 from key 7 to account
// 300, with sequence number 2, has the body 07 02 01 00 ac 02 e2 09, and so is
// posted in 40 bytes.
//
// Encodings are canonical: whatever decodes, encodes back to the same bytes.
// [ReadHeader], [Reader], [OpReader], [WellFormed], [DepositItem.Decode] and
// [Withdrawal.Encode] also run in the machine's guest, so they allocate
// nothing and report failure with a bool.
package frame

import "encoding/binary"

// Sizes and limits of the format.
const (
	HeaderSize    = 8
	PointSize     = 32 // a signature's R
	ScalarSize    = 32 // a signature's s
	SignatureSize = PointSize + ScalarSize

	MaxFrameSize  = 16 << 10 // header included; a frame must fit the guest's memory
	MaxSignatures = 256
	MaxOps        = 256 // in one transaction

	// MaxTxSize bounds body ‖ R ‖ s, so that any transaction fits a frame of its own.
	MaxTxSize = MaxFrameSize - HeaderSize
)

// Work is the rules' measure of effort; a transfer costs four units.
const (
	// TxWork is the most that one transaction may use, and what a forced frame is charged.
	TxWork = 4096
	// DepositWork is what a deposit frame is charged.
	DepositWork = 16
	// MaxFrameWork is the most that a frame may declare. Before edition 4 the dearest such frames pass the machine's step limit (GM900).
	MaxFrameWork = 2 * TxWork
	// SafeFrameWork keeps a frame under that limit, whatever its other bytes hold. A sequencer packs no more, and from edition 4 no frame does more.
	SafeFrameWork = TxWork * 9 / 8
)

// Header starts a sequenced frame. It is all that the ledger reads of one.
type Header struct {
	Length     uint16 // of the bytes after the header
	Signatures uint16
	Work       uint32
}

// ReadHeader decodes the header at the front of data, if data is long enough to hold one.
func ReadHeader(data []byte) (h Header, ok bool) {
	if len(data) < HeaderSize {
		return h, false
	}
	h.Length = binary.LittleEndian.Uint16(data)
	h.Signatures = binary.LittleEndian.Uint16(data[2:])
	h.Work = binary.LittleEndian.Uint32(data[4:])
	return h, true
}

// Size returns the length of the whole frame.
func (h Header) Size() int { return HeaderSize + int(h.Length) }

// InBounds reports whether the header keeps to the limits of a frame.
func (h Header) InBounds() bool {
	return h.Size() <= MaxFrameSize && h.Signatures <= MaxSignatures && h.Work <= MaxFrameWork
}

// Append appends the header's encoding to dst.
func (h Header) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint16(dst, h.Length)
	dst = binary.LittleEndian.AppendUint16(dst, h.Signatures)
	return binary.LittleEndian.AppendUint32(dst, h.Work)
}

// AppendFrame appends a sequenced frame to dst. Each of txs is body ‖ R ‖ s as
// its client sent it, and s is their aggregate. It panics if they pass the
// limits of a frame: the caller decides where to cut, with [PostedSize].
func AppendFrame(dst []byte, txs [][]byte, s *[ScalarSize]byte, work uint32) []byte {
	length := ScalarSize
	for _, tx := range txs {
		length += PostedSize(tx)
	}
	count := len(txs)
	if length < 0 || length > MaxFrameSize-HeaderSize || count > MaxSignatures || work > MaxFrameWork {
		panic("frame: transactions pass the limits of a frame")
	}
	dst = Header{Length: uint16(length), Signatures: uint16(count), Work: work}.Append(dst)
	for _, tx := range txs {
		dst = append(dst, tx[:PostedSize(tx)]...)
	}
	return append(dst, s[:]...)
}

// Overhead is the size of a sequenced frame apart from its transactions.
const Overhead = HeaderSize + ScalarSize

// PostedSize returns the bytes that a client's transaction takes in a frame.
func PostedSize(tx []byte) int { return len(tx) - ScalarSize }
