package wallet

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/sig"
)

// kindSale starts what a payee signs, so that a sale cannot pass as a transaction.
const kindSale = 0xfc

// SaleSize is the length of a sale:
// u64 number ‖ payee ‖ u32 asset ‖ u64 amount ‖ u64 price ‖ u64 last block ‖ signature.
const SaleSize = saleTermsSize + ed25519.SignatureSize

const saleTermsSize = 8 + 32 + 4 + 3*8

// Sale is a payee's offer of a withdrawal to whoever first pays it the price. That buyer gets the payout.
type Sale struct {
	Number uint64
	frame.Withdrawal
	Price     uint64 // in the withdrawal's asset
	LastBlock uint64 // that may buy it
	Signature [ed25519.SignatureSize]byte
}

func (s *Sale) appendTerms(dst []byte) []byte {
	dst = le.AppendUint32(append(le.AppendUint64(dst, s.Number), s.To[:]...), uint32(s.Asset))
	return le.AppendUint64(le.AppendUint64(le.AppendUint64(dst, s.Amount), s.Price), s.LastBlock)
}

// Append appends the sale.
func (s *Sale) Append(dst []byte) []byte { return append(s.appendTerms(dst), s.Signature[:]...) }

// ParseSale reads a sale. It leaves the signature to [Sale.SignedUnder].
func ParseSale(data []byte) (Sale, error) {
	if len(data) != SaleSize {
		return Sale{}, fmt.Errorf("a sale has %d bytes, not %d", SaleSize, len(data))
	}
	asset := le.Uint32(data[40:])
	s := Sale{
		Number: le.Uint64(data), To: [32]byte(data[8:]), Asset: uint16(asset), Amount: le.Uint64(data[44:]),
		Price: le.Uint64(data[52:]), LastBlock: le.Uint64(data[60:]), Signature: [ed25519.SignatureSize]byte(data[saleTermsSize:]),
	}
	switch {
	case uint32(s.Asset) != asset:
		return Sale{}, fmt.Errorf("no chain has an asset %d", asset)
	case s.Price == 0:
		return Sale{}, errors.New("the price is 0")
	case s.Price > s.Amount:
		return Sale{}, fmt.Errorf("the price of %d units is over the amount of %d", s.Price, s.Amount)
	}
	return s, nil
}

func (s *Sale) message(signingID frame.ChainID) []byte {
	return frame.AppendMessage(nil, signingID, frame.DomainLedger, s.appendTerms([]byte{kindSale}))
}

// Sign sets the signature. The key must be the payee's.
func (s *Sale) Sign(payee ed25519.PrivateKey, signingID frame.ChainID) {
	copy(s.Signature[:], ed25519.Sign(payee, s.message(signingID)))
}

// SignedUnder reports whether the payee signed the sale. Anyone can sign for a key of small order, so that is refused.
func (s *Sale) SignedUnder(signingID frame.ChainID) bool {
	return genesis.Address(s.To).Usable() && sig.Verify(s.To[:], s.message(signingID), s.Signature[:])
}
