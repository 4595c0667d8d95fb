package saleboard

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/sig"
)

const (
	// Million is a rate of 100%.
	Million = 1_000_000
	// MaxAssets is the most that one provider's terms list.
	MaxAssets = 1024
)

// Terms say what a provider buys, and at what price.
type Terms struct {
	Height uint64 // of the ledger when they were stated
	Rate   uint32 // in millionths of the amount, below [Million]
	Assets map[uint16]Asset
}

// Asset is a provider's terms for one asset.
type Asset struct {
	FlatFee uint64
	Most    uint64 // that it pays for one withdrawal
}

// Price returns what the provider pays for a withdrawal, or 0 if it does not buy it.
func (t Terms) Price(asset uint16, amount uint64) uint64 {
	high, low := bits.Mul64(amount, uint64(Million-t.Rate))
	price, _ := bits.Div64(high, low, Million)
	a := t.Assets[asset]
	if price <= a.FlatFee || price-a.FlatFee > a.Most {
		return 0
	}
	return price - a.FlatFee
}

// Takes reports whether the provider buys a sale.
func (t Terms) Takes(sale *ledger.Sale) bool { return sale.Price <= t.Price(sale.Asset, sale.Amount) }

func termsMessage(signingID frame.ChainID, encoded []byte) []byte {
	return slices.Concat([]byte("quayside/terms/1"), signingID[:], encoded)
}

// Sign returns the request that posts the terms.
func (t Terms) Sign(key ed25519.PrivateKey, signingID frame.ChainID) (*api.PostTermsRequest, error) {
	told := &api.ProviderTerms{Height: t.Height, FeeMillionths: t.Rate}
	for asset, a := range t.Assets {
		told.Assets = append(told.Assets, &api.ProviderAsset{Asset: uint32(asset), FlatFee: a.FlatFee, Most: a.Most})
	}
	encoded, err := proto.Marshal(told)
	return &api.PostTermsRequest{
		Provider: key.Public().(ed25519.PublicKey), Terms: encoded, Signature: ed25519.Sign(key, termsMessage(signingID, encoded)),
	}, err
}

// ReadTerms checks what [Terms.Sign] made, and returns the provider and its terms.
func ReadTerms(r *api.PostTermsRequest, signingID frame.ChainID) (provider ledger.Address, _ Terms, _ error) {
	if len(r.Provider) != len(provider) || len(r.Signature) != ed25519.SignatureSize {
		return provider, Terms{}, errors.New("a provider's address has 32 bytes, and its signature 64")
	}
	provider = ledger.Address(r.Provider)
	if !provider.Usable() || !sig.Verify(r.Provider, termsMessage(signingID, r.Terms), r.Signature) {
		return provider, Terms{}, fmt.Errorf("the provider did not sign these terms under signing id %s", signingID)
	}
	var told api.ProviderTerms
	if err := proto.Unmarshal(r.Terms, &told); err != nil {
		return provider, Terms{}, fmt.Errorf("the terms do not decode: %w", err)
	}
	if told.FeeMillionths >= Million || len(told.Assets) > MaxAssets {
		return provider, Terms{}, fmt.Errorf("terms need a fee below 100%%, and at most %d assets", MaxAssets)
	}
	t := Terms{Height: told.Height, Rate: told.FeeMillionths, Assets: map[uint16]Asset{}}
	for _, a := range told.Assets {
		if a.Asset != uint32(uint16(a.Asset)) {
			return provider, Terms{}, fmt.Errorf("no chain has an asset %d", a.Asset)
		}
		t.Assets[uint16(a.Asset)] = Asset{a.FlatFee, a.Most}
	}
	return provider, t, nil
}
