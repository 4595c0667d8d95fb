package ledger

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Summary is all that the ledger must know of a chunk to give it a place in a
// block. Whoever has the chunk's frames can work it out.
type Summary struct {
	Number uint64
	Prev   merkle.Hash
	Inbox  uint64
	Hash   merkle.Hash
	Bytes  int // of the frames
	Load
}

const summarySize = 8 + 32 + 8 + 32 + 3*4 + 8

func (s Summary) appendTo(dst []byte) []byte {
	dst = append(appendU64(dst, s.Number), s.Prev[:]...)
	dst = append(appendU64(dst, s.Inbox), s.Hash[:]...)
	dst = appendCount(appendCount(appendCount(dst, s.Bytes), s.Frames), s.Signatures)
	return appendU64(dst, s.Work)
}

func (r *reader) summary() Summary {
	s := Summary{Number: r.u64(), Prev: r.hash(), Inbox: r.u64(), Hash: r.hash(), Bytes: int(r.uint(4)),
		Frames: int(r.uint(4)), Signatures: int(r.uint(4)), Work: r.u64()}
	return s
}

// Data is a chunk whose bytes have been hashed and counted. It never changes, so
// that work is done once however many parts of a node use it.
type Data struct {
	Summary
	chunk  *Chunk
	digest *chunkDigest
	joined []byte // the frames, if they lie side by side
}

// Data hashes the chunk, which must not be changed afterwards.
func (c *Chunk) Data() *Data { return newData(c, c.digest()) }

// DataOf is [Chunk.Data] for a caller that has each frame's [frame.AppendPageHashes], which are nearly all of the work.
func (c *Chunk) DataOf(pages [][]merkle.Hash) *Data { return newData(c, c.digestOf(pages)) }

func newData(c *Chunk, digest *chunkDigest) *Data {
	summary := Summary{Number: c.Number, Prev: c.Prev, Inbox: c.Inbox, Hash: digest.hash, Load: digest.load}
	for _, data := range c.Frames {
		summary.Bytes += len(data)
	}
	return &Data{Summary: summary, chunk: c, digest: digest}
}

// Open checks that frames are the very bytes that s sums up. The result points into them.
func (s Summary) Open(frames []byte) (*Data, error) {
	c := &Chunk{Number: s.Number, Prev: s.Prev, Inbox: s.Inbox, Frames: make([][]byte, 0, min(s.Frames, len(frames)/frame.HeaderSize))}
	if err := c.readFrames(&reader{rest: frames}, s.Load); err != nil {
		return nil, err
	}
	d := c.Data()
	if d.Summary != s {
		return nil, fmt.Errorf("%w: chunk %d is said to have hash %s, %d bytes and %v, and has %s, %d and %v",
			ErrMalformed, s.Number, s.Hash.Short(), s.Bytes, s.Load, d.Hash.Short(), d.Bytes, d.Load)
	}
	d.joined = frames
	return d, nil
}

// Pieces returns slices that together are the frames' bytes. The list is the caller's, and the bytes are not.
func (d *Data) Pieces() [][]byte {
	if d.joined != nil {
		return [][]byte{d.joined}
	}
	return slices.Clone(d.chunk.Frames)
}

// Label is a chunk's summary with the signature that the whole chunk would have.
// That covers only the hash: the rest is hearsay until bytes or receipts bear it out.
type Label struct {
	Summary
	Signer    Address
	Signature signature
}

// LabelSize is the length of an encoded [Label].
const LabelSize = len(Address{}) + summarySize + ed25519.SignatureSize

// Sign returns the label under which key posts the chunk.
func (s Summary) Sign(key ed25519.PrivateKey, chain frame.ChainID) Label {
	l := Label{Summary: s, Signer: Address(key.Public().(ed25519.PublicKey))}
	l.Signature = signature(ed25519.Sign(key, l.message(chain)))
	return l
}

func (l Label) message(chain frame.ChainID) []byte {
	return message(chain, signedForChunk(append([]byte{byte(KindChunk)}, l.Signer[:]...), l.Hash))
}

// Append appends signer ‖ summary ‖ signature to dst.
func (l Label) Append(dst []byte) []byte {
	return append(l.appendTo(append(dst, l.Signer[:]...)), l.Signature[:]...)
}

// ReadLabel undoes [Label.Append], and checks nothing.
func ReadLabel(encoded [LabelSize]byte) Label { return (&reader{rest: encoded[:]}).label() }

func (r *reader) label() Label {
	l := Label{Signer: r.address(), Summary: r.summary()}
	r.read(l.Signature[:])
	return l
}

// CheckLabel makes the checks of a label that need no state. It needs no lock.
func (s *State) CheckLabel(l Label) error { return s.checkLabel(l, s.era.Load()) }

func (s *State) checkLabel(l Label, now *era.Era) error {
	limits := s.Limits()
	if size, most := ChunkOverhead+l.Bytes, ChunkLimit(limits); size > limits.LargestChunk() || !l.Within(most) {
		return fmt.Errorf("%w: chunk %d has %d bytes and %v, with limits of %d and %v",
			ErrTooLarge, l.Number, size, l.Load, limits.LargestChunk(), most)
	}
	if !verify(l.Signer, l.message(now.SigningID), l.Signature) {
		return errSignature(now)
	}
	return nil
}

// Split returns the label and the data of a whole chunk, and nil data for any other transaction.
func (tx *Tx) Split() (Label, *Data) {
	if Kind(tx.Raw[0]) != KindChunk {
		return Label{}, nil
	}
	d := newData(tx.Body.(*Chunk), tx.chunk)
	d.joined = tx.Raw[ChunkOverhead-ed25519.SignatureSize:][:d.Bytes]
	return Label{Summary: d.Summary, Signer: tx.Signer, Signature: signatureOf(tx.Raw)}, d
}

// Cursor says which chunk the ledger takes next.
type Cursor struct {
	Operator Address
	Number   uint64      // of the last chunk taken
	Hash     merkle.Hash // of that chunk
}

// Cursor returns the place of the next chunk.
func (s *State) Cursor() Cursor { return Cursor{s.operator, s.chunks, s.lastChunk} }

// Admits says why a chunk is not worth keeping for a later block, if it is not.
func (c Cursor) Admits(l Label) error {
	next := c.Number + 1
	switch {
	case l.Number < next || l.Number-next >= MaxPooledChunks:
		return checkTurn("chunk", l.Number, next)
	case l.Signer != c.Operator:
		return errNotOperator(c.Operator, l.Signer)
	case l.Number == next:
		return checkLink(&Chunk{Number: l.Number, Prev: l.Prev}, c.Hash)
	}
	return nil
}
