package wallet

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
)

// vector returns the published sale, as this package signs it.
func vector(tb testing.TB) (sale Sale, signingID frame.ChainID) {
	var v struct {
		Seed, Chain, Message, Sale       string
		Asset                            uint16
		Number, Amount, Price, LastBlock uint64 `json:",string"`
	}
	text, err := os.ReadFile("testdata/sale.json")
	require.NoError(tb, err)
	require.NoError(tb, json.Unmarshal(text, &v))
	both, err := hex.DecodeString(v.Seed + v.Chain)
	require.NoError(tb, err)
	key, signingID := ed25519.NewKeyFromSeed(both[:32]), frame.ChainID(both[32:])
	sale = Sale{Number: v.Number, To: [32]byte(key[32:]), Asset: v.Asset, Amount: v.Amount, Price: v.Price, LastBlock: v.LastBlock}
	sale.Sign(key, signingID)
	require.Equal(tb, v.Message, hex.EncodeToString(sale.message(signingID)))
	require.Equal(tb, v.Sale, hex.EncodeToString(sale.Append(nil)))
	return sale, signingID
}

func TestThePayeesSignatureCoversEveryByteOfASale(t *testing.T) {
	sale, signingID := vector(t)
	require.True(t, sale.SignedUnder(signingID))
	for i := range SaleSize {
		data := sale.Append(nil)
		data[i] ^= 1
		changed, err := ParseSale(data)
		require.False(t, err == nil && changed.SignedUnder(signingID), "byte %d", i)
	}
}

func FuzzSale(f *testing.F) {
	sale, _ := vector(f)
	f.Add(sale.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if sale, err := ParseSale(data); err == nil {
			require.Equal(t, data, sale.Append(nil))
		}
	})
}
