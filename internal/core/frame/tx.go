package frame

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// ChainID names one deployment: the first 20 bytes of the SHA-256 of its
// genesis. It is signed but not posted.
type ChainID [20]byte

// Domain is the first byte of a signed message. It keeps a signature made for
// one purpose from serving another.
type Domain byte

// The domains.
const (
	DomainSequenced Domain = 'T'
	DomainForced    Domain = 'F'
	DomainLedger    Domain = 'L'
)

// PrefixSize is the length of domain ‖ chain id, which precedes the body in a signed message.
const PrefixSize = 1 + len(ChainID{})

// AppendMessage appends the signed message, domain ‖ chain ‖ body, to dst.
func AppendMessage(dst []byte, chain ChainID, domain Domain, body []byte) []byte {
	return append(append(append(dst, byte(domain)), chain[:]...), body...)
}

// ID returns a transaction's id, the SHA-256 of its signed message.
func ID(chain ChainID, domain Domain, body []byte) merkle.Hash {
	var small [256]byte
	return sha256.Sum256(AppendMessage(small[:0], chain, domain, body))
}

// AppendBody appends a transaction's body to dst. If ops is empty, too long or
// holds an undefined kind, side or time in force, [ParseTx] refuses the result.
func AppendBody(dst []byte, key, sequence uint64, ops []Op) []byte {
	return AppendExpiringBody(dst, key, sequence, 0, ops)
}

// AppendExpiringBody is [AppendBody] for a transaction that does nothing in a
// block after lastBlock. With a lastBlock of 0 it never expires.
func AppendExpiringBody(dst []byte, key, sequence, lastBlock uint64, ops []Op) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, key), sequence)
	if lastBlock != 0 {
		dst = binary.AppendUvarint(append(dst, tagLastBlock), lastBlock)
	}
	return appendOps(dst, ops)
}

func appendOps(dst []byte, ops []Op) []byte {
	for i := range ops {
		dst = appendOp(dst, &ops[i], i < len(ops)-1)
	}
	return dst
}

// Sign returns the transaction as a client sends it: body ‖ R ‖ s.
func Sign(private ed25519.PrivateKey, chain ChainID, domain Domain, key, sequence uint64, ops []Op) []byte {
	return SignExpiring(private, chain, domain, key, sequence, 0, ops)
}

// SignExpiring is [Sign] over an [AppendExpiringBody].
func SignExpiring(private ed25519.PrivateKey, chain ChainID, domain Domain, key, sequence, lastBlock uint64, ops []Op) []byte {
	const typicalOpSize = 16
	message := make([]byte, 0, PrefixSize+typicalOpSize*(1+len(ops))+SignatureSize)
	message = AppendExpiringBody(AppendMessage(message, chain, domain, nil), key, sequence, lastBlock, ops)
	return append(message, ed25519.Sign(private, message)...)[PrefixSize:]
}

// ErrMalformed means that bytes are not a transaction; sending them again cannot help.
var ErrMalformed = errors.New("malformed transaction")

// Tx is a client's transaction, checked for form but not for its signature.
// It points into the bytes that it was parsed from.
type Tx struct {
	Entry            // its offsets are in Body
	Edition   uint32 // the first edition of the rules that can read it
	Body      []byte
	Signature *[SignatureSize]byte // R ‖ s
}

// ParseTx decodes body ‖ R ‖ s. It allocates only for an error.
func ParseTx(data []byte) (Tx, error) {
	if len(data) > MaxTxSize {
		return Tx{}, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrMalformed, len(data), MaxTxSize)
	}
	if len(data) <= SignatureSize {
		return Tx{}, fmt.Errorf("%w: %d bytes cannot hold a body and a %d-byte signature",
			ErrMalformed, len(data), SignatureSize)
	}
	tx, err := ParseBody(data[:len(data)-SignatureSize])
	if err == nil {
		tx.Signature = (*[SignatureSize]byte)(data[len(tx.Body):])
	}
	return tx, err
}

// ParseBody decodes a body alone. The result has no Signature.
func ParseBody(body []byte) (Tx, error) {
	c := cursor{data: body}
	var entry Entry
	c.body(&entry)
	if c.at != len(body) {
		c.fail(flawTrailing)
	}
	if c.flaw != flawNone {
		return Tx{}, fmt.Errorf("%w: %s, near byte %d", ErrMalformed, c.flaw, c.at)
	}
	return Tx{Entry: entry, Edition: c.edition, Body: body}, nil
}

// OpReader returns a reader of the transaction's operations.
func (tx *Tx) OpReader() OpReader {
	return OpReader{cursor: cursor{data: tx.Body, at: tx.opsAt}, more: true}
}

// AppendOps appends the transaction's operations to dst.
func (tx *Tx) AppendOps(dst []Op) []Op {
	r := tx.OpReader()
	for op := (Op{}); r.Next(&op); {
		dst = append(dst, op)
	}
	return dst
}
