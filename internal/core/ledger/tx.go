package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/sig"
)

// Address names an account on the ledger. It is the account's public key.
type Address = genesis.Address

// Kind is the first byte of a ledger transaction.
type Kind uint8

// The kinds. Their numbers are part of the signed format.
const (
	KindSend    Kind = wallet.KindSend
	KindInbox   Kind = wallet.KindInbox
	KindChunk   Kind = 3
	KindPayout  Kind = 4
	KindRotate  Kind = 5
	KindDecree  Kind = 6
	KindPlay    Kind = wallet.KindPlay
	KindBundle  Kind = 8
	KindReserve Kind = wallet.KindReserve
	KindList    Kind = wallet.KindList
	KindIssue   Kind = wallet.KindIssue
	KindRedeem  Kind = wallet.KindRedeem

	// KindReference stands for a chunk in a block, and decodes to a [*Chunk].
	KindReference Kind = 11
	// KindAct is alone in its block, and has no signer.
	KindAct Kind = 12
	// KindPurchase buys withdrawals.
	KindPurchase Kind = 13

	// These start what a validator signs, so that neither can pass as a transaction. A vote for an act starts with 253, and a sale with 252.
	kindReceipt Kind = 254
	kindVote    Kind = 255
)

var kindNames = map[Kind]string{
	KindSend: "send", KindInbox: "inbox", KindChunk: "chunk", KindPayout: "payout", KindRotate: "rotate",
	KindDecree: "decree", KindPlay: "play", KindBundle: "bundle", KindReserve: "reserve",
	KindReference: "reference", KindAct: "act", KindPurchase: "purchase", KindList: "list", KindIssue: "issue", KindRedeem: "redeem",
}

func (k Kind) String() string {
	if name, ok := kindNames[k]; ok {
		return name
	}
	return fmt.Sprintf("kind %d", uint8(k))
}

// Lane is a share of block space.
type Lane uint8

// The lanes.
const (
	GameLane Lane = iota
	DataLane
	OrdinaryLane
	Lanes = 3
)

func (l Lane) String() string { return [Lanes]string{"game", "data", "ordinary"}[l] }

// Lane returns the lane in which transactions of this kind travel.
func (k Kind) Lane() Lane {
	switch k {
	case KindPlay, KindBundle:
		return GameLane
	case KindChunk, KindReference:
		return DataLane
	default:
		return OrdinaryLane
	}
}

// Body is what a ledger transaction asks for: a [*Send], [*Inbox], [*Chunk],
// [*Payout], [*Rotate], [*Decree], [*Play], [*Reserve], [*List], [*Supply], [*Purchase] or [*Act].
type Body interface {
	Kind() Kind
	appendTo(dst []byte) []byte
}

const (
	headSize = 1 + len(Address{})
	// TxOverhead is what the kind, the signer and the signature add to a body.
	TxOverhead = headSize + ed25519.SignatureSize
)

// Tx is a ledger transaction that has passed every check that needs no state.
// It points into Raw, and nothing in it may be changed.
type Tx struct {
	Raw    []byte // kind ‖ signer ‖ body ‖ signature
	ID     merkle.Hash
	Signer Address
	Body   Body

	era       uint64       // the number of the era whose keys and signing id it was checked against
	chunk     *chunkDigest // set for a chunk
	reference *reference   // set too if it comes by reference
	price     float64      // set for a send or an inbox transaction
}

// Sign returns the ledger transaction in which key asks for body.
func Sign(key ed25519.PrivateKey, chain frame.ChainID, body Body) []byte {
	raw := append([]byte{byte(body.Kind())}, key.Public().(ed25519.PublicKey)...)
	raw = body.appendTo(raw)
	signed := raw
	if chunk, ok := body.(*Chunk); ok {
		signed = signedForChunk(raw, chunk.Hash())
	}
	return append(raw, ed25519.Sign(key, message(chain, signed))...)
}

func message(chain frame.ChainID, signed []byte) []byte {
	return frame.AppendMessage(nil, chain, frame.DomainLedger, signed)
}

// signedForChunk puts a chunk's hash in the place of its body. The hash is made
// of the page hashes that the batch needs anyway, so posted data is read once.
func signedForChunk(raw []byte, hash merkle.Hash) []byte {
	return append(raw[:headSize:headSize], hash[:]...)
}

// Decode parses raw and makes every check that needs no state. That is nearly
// all the work of a transaction, and it may be done at any time, with no lock.
func (s *State) Decode(raw []byte) (*Tx, error) {
	if limit := s.Limits().TxBytes; len(raw) > limit {
		return nil, fmt.Errorf("%w: a ledger transaction of %d bytes, with a limit of %d", ErrTooLarge, len(raw), limit)
	}
	if len(raw) < TxOverhead {
		return nil, fmt.Errorf("%w: %d bytes cannot hold a signer and a signature", ErrMalformed, len(raw))
	}
	now := s.era.Load()
	if Kind(raw[0]) == KindReference {
		return s.decodeReference(raw, now)
	}
	signed, signature := raw[:len(raw)-ed25519.SignatureSize], signatureOf(raw)
	body, err := s.decodeBody(Kind(raw[0]), &reader{rest: signed[headSize:]}, now)
	if err != nil {
		return nil, err
	}
	tx := &Tx{Raw: raw, Signer: Address(raw[1:headSize]), Body: body, era: now.Number}
	if chunk, ok := body.(*Chunk); ok {
		tx.chunk = chunk.digest()
		signed = signedForChunk(raw, tx.chunk.hash)
	}
	m := message(now.SigningID, signed)
	if !verify(tx.Signer, m, signature) {
		return nil, errSignature(now)
	}
	if purchase, ok := body.(*Purchase); ok {
		if err := purchase.checkSignatures(now); err != nil {
			return nil, err
		}
	}
	tx.ID = sha256.Sum256(m)
	if kind := body.Kind(); kind == KindSend || kind == KindInbox || kind == KindReserve || kind == KindPurchase || kind == KindList || kind == KindIssue || kind == KindRedeem {
		tx.price = priceOf(tx, s.Terms(), s.Fees())
	}
	return tx, nil
}

func (s *State) decodeBody(kind Kind, r *reader, now *era.Era) (Body, error) {
	switch kind {
	case KindSend:
		return decodeSend(r, s.Catalog())
	case KindInbox:
		return decodeInbox(r, s.Catalog(), s.Limits())
	case KindChunk:
		return decodeChunk(r, s.Limits())
	case KindPayout:
		return decodePayout(r)
	case KindRotate:
		return decodeRotate(r)
	case KindDecree:
		return decodeDecree(r, now)
	case KindPlay:
		return decodePlay(r)
	case KindList:
		return decodeList(r, s.Limits())
	case KindIssue, KindRedeem:
		return decodeSupply(r, s.Catalog(), kind == KindRedeem)
	case KindReserve:
		return decodeReserve(r, s.Catalog())
	case KindPurchase:
		return decodePurchase(r, s.Catalog())
	case KindAct:
		return nil, fmt.Errorf("%w: an act is alone in the first block of its era, and no pool takes it", ErrMalformed)
	case KindBundle:
		return nil, fmt.Errorf("%w: only a proposer makes bundles; send each move by itself", ErrMalformed)
	default:
		return nil, fmt.Errorf("%w: unknown %v", ErrMalformed, kind)
	}
}

func errSignature(now *era.Era) error {
	if now.SigningID != now.Chain {
		return fmt.Errorf("%w: chain %s has been restored, and its signing id is now %s", ErrSignature, now.Chain, now.SigningID)
	}
	return fmt.Errorf("%w: this is chain %s", ErrSignature, now.Chain)
}

type signature = [ed25519.SignatureSize]byte

// signatureOf returns the end of raw, which must be long enough.
func signatureOf(raw []byte) signature { return signature(raw[len(raw)-ed25519.SignatureSize:]) }

// verify also refuses keys of small order, for which anyone can sign.
func verify(key Address, m []byte, s signature) bool {
	return key.Usable() && sig.Verify(key[:], m, s[:])
}
