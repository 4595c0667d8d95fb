package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
)

// A block need not carry a chunk's bytes through consensus. It may name the chunk by a
// reference, which is the chunk's label and the receipts of a quorum of validators:
//
//	reference = u8 11 ‖ label ‖ list of (u8 validator, u64 height, signature)
//
// More of those validators are honest than may be faulty, so the summary is true and the
// bytes can be had. [State.Validate] therefore needs only the reference, and nobody can
// make a proposal fail by keeping bytes from some of the voters. [State.Apply] needs the bytes.

// ReceiptBlocks is for how many blocks after its height a receipt is good.
const ReceiptBlocks = 30

// Receipt is a validator's word that it has worked out a chunk's summary from the
// bytes, has synced them to its disk, and will keep them while the receipt is good.
type Receipt struct {
	Validator uint8  // its place in its era's set
	Height    uint64 // the last block that it had
	Signature signature
}

// ReceiptSize is the length of an encoded [Receipt].
const ReceiptSize = 1 + 8 + ed25519.SignatureSize

func (s Summary) receiptMessage(chain frame.ChainID, height uint64) []byte {
	return message(chain, appendU64(s.appendTo([]byte{byte(kindReceipt)}), height))
}

// Receipt signs for the chunk, as the validator in that place of its era's set.
func (s Summary) Receipt(key ed25519.PrivateKey, chain frame.ChainID, validator uint8, height uint64) Receipt {
	return Receipt{validator, height, signature(ed25519.Sign(key, s.receiptMessage(chain, height)))}
}

// GoodFor reports whether the block at height may hold the receipt.
func (r Receipt) GoodFor(height uint64) bool {
	return r.Height < height && height-r.Height <= ReceiptBlocks
}

// Append appends the receipt's encoding to dst.
func (r Receipt) Append(dst []byte) []byte {
	return append(appendU64(append(dst, r.Validator), r.Height), r.Signature[:]...)
}

// ReadReceipt undoes [Receipt.Append], and checks nothing.
func ReadReceipt(encoded [ReceiptSize]byte) Receipt { return (&reader{rest: encoded[:]}).receipt() }

func (r *reader) receipt() Receipt {
	receipt := Receipt{Validator: r.u8(), Height: r.u64()}
	r.read(receipt.Signature[:])
	return receipt
}

var checkers = sync.Pool{New: func() any { return new(sig.Checker) }}

// CheckReceipts says whose signatures hold. It needs no lock.
func (s *State) CheckReceipts(of Summary, receipts []Receipt) []bool {
	return checkReceipts(of, receipts, s.era.Load())
}

func checkReceipts(of Summary, receipts []Receipt, now *era.Era) []bool {
	checker, keys := checkers.Get().(*sig.Checker), now.Validators
	defer checkers.Put(checker)
	checker.Reset()
	for _, r := range receipts {
		key := keys[int(r.Validator)%len(keys)]
		checker.AddSingle((*[32]byte)(&key), &r.Signature, of.receiptMessage(now.SigningID, r.Height))
	}
	valid := slices.Clone(checker.Check())
	for i, r := range receipts {
		valid[i] = valid[i] && int(r.Validator) < len(keys)
	}
	return valid
}

// Reference returns the transaction that names the chunk. It needs the receipts of exactly a quorum, by rising place.
func (l Label) Reference(receipts []Receipt) []byte {
	raw := appendCount(l.Append([]byte{byte(KindReference)}), len(receipts))
	for _, receipt := range receipts {
		raw = receipt.Append(raw)
	}
	return raw
}

// References returns the labels of the chunks that a valid block names, in order.
func References(txs [][]byte) (labels []Label) {
	for _, raw := range txs {
		if len(raw) > LabelSize && Kind(raw[0]) == KindReference {
			labels = append(labels, ReadLabel([LabelSize]byte(raw[1:])))
		}
	}
	return labels
}

type reference struct {
	Summary
	receipts []Receipt
}

func (s *State) decodeReference(raw []byte, now *era.Era) (*Tx, error) {
	r := &reader{rest: raw[1:]}
	l := r.label()
	receipts := make([]Receipt, r.count(ReceiptSize))
	for i := range receipts {
		receipts[i] = r.receipt()
	}
	if err := r.done(); err != nil {
		return nil, err
	}
	if quorum := now.Validators.Quorum(); len(receipts) != quorum {
		return nil, fmt.Errorf("%w: chunk %d has %d receipts, and takes exactly %d", ErrQuorum, l.Number, len(receipts), quorum)
	}
	if err := s.checkLabel(l, now); err != nil {
		return nil, err
	}
	for i, receipt := range receipts {
		if i > 0 && receipt.Validator <= receipts[i-1].Validator {
			return nil, fmt.Errorf("%w: the receipts of chunk %d are not in the order of the validators", ErrMalformed, l.Number)
		}
	}
	if i := slices.Index(checkReceipts(l.Summary, receipts, now), false); i >= 0 {
		return nil, fmt.Errorf("%w: validator %d's receipt for chunk %d", ErrSignature, receipts[i].Validator, l.Number)
	}
	return &Tx{
		Raw: raw, ID: sha256.Sum256(l.message(now.SigningID)), Signer: l.Signer, Body: &Chunk{Number: l.Number, Prev: l.Prev, Inbox: l.Inbox},
		chunk: &chunkDigest{hash: l.Hash, load: l.Load}, reference: &reference{l.Summary, receipts}, era: now.Number,
	}, nil
}

// Size returns the bytes that a block is charged for tx: its own, and those that it names.
func (tx *Tx) Size() int { return len(tx.Raw) + tx.named() }

func (tx *Tx) named() int {
	if tx.reference == nil {
		return 0
	}
	return tx.reference.Bytes
}

// checkCarriage says why the block cannot carry tx in the form that it has.
func (p *plan) checkCarriage(tx *Tx) error {
	if limit := p.s.genesis.ConsensusBytes(); p.bytes-p.named+p.cost(tx).Bytes-tx.named() > limit {
		return fmt.Errorf("%w: it carries %d bytes, apart from those that it names", ErrBlockFull, limit)
	}
	if tx.reference == nil {
		return nil
	}
	if !p.s.Limits().References() {
		return fmt.Errorf("%w: this chain's blocks carry whole chunks, and no references", ErrMalformed)
	}
	if tx.era != p.s.Era().Number {
		return fmt.Errorf("%w: its receipts were checked in an earlier era", ErrQuorum)
	}
	if i := slices.IndexFunc(tx.reference.receipts, func(r Receipt) bool { return !r.GoodFor(p.height) }); i >= 0 {
		return fmt.Errorf("%w: a receipt from block %d is not good for block %d", ErrQuorum, tx.reference.receipts[i].Height, p.height)
	}
	return nil
}

// attach gives each reference its frames, so that from here on it is like any chunk.
func (p *plan) attach(data []*Data) error {
	for i, tx := range p.txs {
		if tx.reference == nil {
			continue
		}
		if len(data) == 0 || data[0] == nil || data[0].Summary != tx.reference.Summary {
			return fmt.Errorf("block %d: %w: chunk %d", p.height, ErrNoData, tx.reference.Number)
		}
		whole := *tx
		whole.Body, whole.chunk = data[0].chunk, data[0].digest
		p.txs[i], data = &whole, data[1:]
	}
	return nil
}
