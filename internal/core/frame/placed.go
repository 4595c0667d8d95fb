package frame

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// Kind says who built a frame. The ledger sets it, so the operator cannot pass
// off its own bytes as a deposit.
type Kind uint8

// The kinds of frame.
const (
	Sequenced Kind = 0 // the operator's: header ‖ (body ‖ R)* ‖ s
	Deposit   Kind = 1 // from the inbox: a DepositItem
	Forced    Kind = 2 // from the inbox: body ‖ R ‖ s, signed in DomainForced
	Upgrade   Kind = 3 // the ledger's own, first under a new guest image: an UpgradeItem
	Listing   Kind = 4 // from the inbox: a ListingItem
)

// Signed reports whether such a frame holds users' transactions. The ledger builds the others.
func (k Kind) Signed() bool { return k == Sequenced || k == Forced }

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
	First bool   // the accounts and keys of the frames before it may be named from it on; a block has one at most
	Paid  uint64 // how many withdrawals the ledger had paid
	// Height is its ledger block's, or from edition 4 the ledger's clock, which may be ahead of that. Under edition 0 it is 0.
	Height uint64
	Bytes  []byte
}

// Spans divides frames before each first one, and yields each part with its place. A part can name only keys that were made before it.
func Spans(frames []Placed) iter.Seq2[int, []Placed] {
	return func(yield func(int, []Placed) bool) {
		for start, end := 0, 1; start < len(frames); start, end = end, end+1 {
			for end < len(frames) && !frames[end].First {
				end++
			}
			if !yield(start, frames[start:end:end]) {
				return
			}
		}
	}
}

// Leaf returns the frame's leaf in its batch's commitment.
func (p Placed) Leaf() merkle.Hash {
	var pages [MaxFrameSize / PageSize]merkle.Hash
	return p.LeafOf(uint32(len(p.Bytes)), AppendPageHashes(pages[:0], p.Bytes))
}

// AppendPageHashes appends the SHA-256 of each page of data. The last page is not padded.
func AppendPageHashes(dst []merkle.Hash, data []byte) []merkle.Hash {
	for page := range slices.Chunk(data, PageSize) {
		dst = append(dst, sha256.Sum256(page))
	}
	return dst
}

// The flags of a tag.
const (
	flagFirst  = 1
	flagHeight = 2
)

// MaxTagSize is the longest that a tag can be.
const MaxTagSize = 1 + 1 + 8 + 8

// AppendTag appends what the ledger says about the frame: u8 kind ‖ u8 flags ‖
// u64 paid ‖ u64 height. Flag 1 marks a first frame. Flag 2 says that the height
// is there, which it is unless it is 0.
func (p *Placed) AppendTag(dst []byte) []byte {
	var flags byte
	if p.First {
		flags = flagFirst
	}
	if p.Height == 0 {
		return binary.LittleEndian.AppendUint64(append(dst, byte(p.Kind), flags), p.Paid)
	}
	dst = binary.LittleEndian.AppendUint64(append(dst, byte(p.Kind), flags|flagHeight), p.Paid)
	return binary.LittleEndian.AppendUint64(dst, p.Height)
}

// ReadTag undoes [Placed.AppendTag] at the front of data. It returns the tag's size, or 0 if none is there.
func (p *Placed) ReadTag(data []byte) int {
	const withoutHeight = MaxTagSize - 8
	if len(data) < withoutHeight || data[1] > flagFirst|flagHeight {
		return 0
	}
	p.Kind, p.First, p.Paid, p.Height = Kind(data[0]), data[1]&flagFirst != 0, binary.LittleEndian.Uint64(data[2:]), 0
	if data[1]&flagHeight == 0 {
		return withoutHeight
	}
	if len(data) >= MaxTagSize {
		p.Height = binary.LittleEndian.Uint64(data[withoutHeight:])
	}
	if p.Height == 0 {
		return 0
	}
	return MaxTagSize
}

// LeafOf returns the leaf from the length and the pages' hashes in place of Bytes, so that
// a proof needs only the page that it reads. The leaf's data is tag ‖ u32 length ‖ page hashes.
func (p *Placed) LeafOf(length uint32, pages []merkle.Hash) merkle.Hash {
	data := p.AppendTag(make([]byte, 0, MaxTagSize+4+MaxFrameSize/PageSize*sha256.Size))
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
	case Listing:
		return 0, listingWork(data)
	default:
		h, _ := ReadHeader(data)
		return uint32(h.Signatures), h.Work
	}
}
