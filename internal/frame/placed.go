package frame

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewell/quayside/internal/merkle"
)

// Kind says who built a frame. The ledger sets it, so the operator cannot pass
// off its own bytes as a deposit.
type Kind uint8

// The kinds of frame.
const (
	Sequenced Kind = 0 // the operator's: header ‖ (body ‖ R)* ‖ s
	Deposit   Kind = 1 // from the inbox: a DepositItem
	Forced    Kind = 2 // from the inbox: body ‖ R ‖ s, signed in DomainForced
	Upgrade   Kind = 3 // the ledger's own, first under a new guest image: that image's hash
)

// UpgradeSize is the length of an upgrade's frame.
const UpgradeSize = sha256.Size

// Domain returns the domain in which the transactions of such a frame are signed.
func (k Kind) Domain() Domain {
	if k == Forced {
		return DomainForced
	}
	return DomainSequenced
}

// PageSize is how much of a frame one machine step loads.
const PageSize = 1 << 10

// Placed is a frame with what the ledger says about it.
type Placed struct {
	Kind  Kind
	First bool   // it is the first frame of its ledger block
	Paid  uint64 // how many withdrawals the ledger had paid
	Bytes []byte
}

// Leaf returns the frame's leaf in its batch's commitment.
func (p Placed) Leaf() merkle.Hash {
	var pages [MaxFrameSize / PageSize]merkle.Hash
	return LeafOf(p.Kind, p.First, p.Paid, uint32(len(p.Bytes)), AppendPageHashes(pages[:0], p.Bytes))
}

// AppendPageHashes appends the SHA-256 of each page of data. The last page is not padded.
func AppendPageHashes(dst []merkle.Hash, data []byte) []merkle.Hash {
	for page := range slices.Chunk(data, PageSize) {
		dst = append(dst, sha256.Sum256(page))
	}
	return dst
}

// LeafOf returns a frame's leaf from the hashes of its pages, so that a proof
// needs only the page that it reads. The leaf's data is
// u8 kind ‖ u8 first ‖ u64 paid ‖ u32 length ‖ page hashes.
func LeafOf(kind Kind, first bool, paid uint64, length uint32, pages []merkle.Hash) merkle.Hash {
	data := make([]byte, 2, 14+MaxFrameSize/PageSize*sha256.Size)
	data[0] = byte(kind)
	if first {
		data[1] = 1
	}
	data = binary.LittleEndian.AppendUint64(data, paid)
	data = binary.LittleEndian.AppendUint32(data, length)
	for i := range pages {
		data = append(data, pages[i][:]...)
	}
	return merkle.Leaf(data)
}

// Cost returns the signatures and the work that the ledger charges for a
// frame, and which the rules never exceed.
func Cost(kind Kind, data []byte) (signatures, work uint32) {
	switch kind {
	case Deposit, Upgrade:
		return 0, DepositWork
	case Forced:
		return 1, TxWork
	default:
		h, _ := ReadHeader(data)
		return uint32(h.Signatures), h.Work
	}
}
