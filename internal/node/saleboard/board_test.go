package saleboard

import (
	"crypto/ed25519"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
)

func asking(height uint64, rate uint32) Terms {
	return Terms{Height: height, Rate: rate, Assets: map[uint16]Asset{300: {Most: 5000}}}
}

func sale(number, price uint64) *ledger.Sale {
	return &ledger.Sale{Number: number, Asset: 300, Amount: 1000, Price: price, LastBlock: 4}
}

func shown(b *Board, height uint64, provider byte) (numbers []uint64) {
	for _, sale := range b.Waiting(height, ledger.Address{provider}, func(s *ledger.Sale) bool { return s.Number == 99 }) {
		numbers = append(numbers, sale.Number)
	}
	return numbers
}

func boardOf(t *testing.T, rates ...uint32) *Board {
	b := New(2 * time.Second)
	for i, rate := range rates {
		require.NoError(t, b.Post(1, ledger.Address{byte(i)}, asking(1, rate), 100))
	}
	return b
}

func TestAPriceRoundsForTheProviderAndNeverWraps(t *testing.T) {
	terms := Terms{Rate: 2000, Assets: map[uint16]Asset{0: {FlatFee: 20, Most: math.MaxUint64}, 1: {Most: 10}}}
	for amount, want := range map[uint64]uint64{100_000: 99_780, 22: 1, 21: 0, 1: 0, math.MaxUint64: 18409850585562132491} {
		require.Equal(t, want, terms.Price(0, amount), amount)
	}
	require.EqualValues(t, 10, terms.Price(1, 11))
	require.Zero(t, terms.Price(1, 12), "over its most")
	require.Zero(t, terms.Price(2, 100), "an asset that it does not list")
}

func TestTheQuotedProviderSeesASaleFirstAndEqualsTakeTurns(t *testing.T) {
	b := boardOf(t, 1000, 2000, 2000, 3000)
	quotes, _ := b.Quotes(1, 300, 1000)
	require.Equal(t, Quote{ledger.Address{0}, 999}, quotes[0])
	require.True(t, b.Offer(1, sale(0, 998)) && b.Offer(1, sale(1, 998)) && b.Offer(1, sale(99, 998)))
	require.False(t, b.Offer(1, sale(2, 1000)))
	for provider, want := range [][]uint64{nil, {0}, {1}, nil} {
		require.Equal(t, want, shown(b, 1, byte(provider)))
	}
	b.Offer(3, sale(0, 998)) // again, which starts no new wait
	for provider, want := range [][]uint64{{0, 1}, {0, 1}, {0, 1}, nil} {
		require.Equal(t, want, shown(b, 3, byte(provider)))
	}
	require.Empty(t, shown(b, 4, 1), "no later block can buy them")
}

func TestWhatOneProviderIgnoresTakesNoRoomFromAnother(t *testing.T) {
	b := boardOf(t, 0, 2000)
	for number := range uint64(maxWaiting) {
		require.True(t, b.Offer(1, sale(100+number, 1000)))
	}
	require.False(t, b.Offer(1, sale(1, 1000)))
	require.True(t, b.Offer(1, sale(2, 998)))
	require.Equal(t, []uint64{2}, shown(b, 1, 1))
	require.Len(t, shown(b, 1, 0), ledger.MaxSales)
}

func TestTermsLapseAndOldOnesDoNotComeBack(t *testing.T) {
	b := boardOf(t, 1000)
	require.NoError(t, b.Post(2, ledger.Address{}, asking(2, 5000), 1))
	require.NoError(t, b.Post(2, ledger.Address{}, asking(1, 1000), 1))
	quotes, _ := b.Quotes(7, 300, 1000)
	require.Equal(t, []Quote{{Price: 995}}, quotes)
	_, providers := b.Quotes(8, 300, 1000)
	require.Zero(t, providers)
	require.Error(t, b.Post(8, ledger.Address{}, asking(2, 0), 1))
	require.Error(t, b.Post(8, ledger.Address{}, asking(math.MaxUint64, 0), 1))
}

func TestOnlyARicherProviderTakesAPlaceOnAFullBoard(t *testing.T) {
	b := boardOf(t, make([]uint32, MaxProviders)...)
	require.ErrorIs(t, b.Post(1, ledger.Address{200}, asking(1, 0), 100), ErrFull)
	require.NoError(t, b.Post(1, ledger.Address{200}, asking(1, 0), 101))
	_, providers := b.Quotes(1, 300, 1000)
	require.Equal(t, MaxProviders, providers)
}

func FuzzTerms(f *testing.F) {
	key, id := ed25519.NewKeyFromSeed(make([]byte, 32)), frame.ChainID{1}
	signed, err := asking(7, 2000).Sign(key, id)
	require.NoError(f, err)
	_, read, err := ReadTerms(signed, id)
	require.NoError(f, err)
	require.Equal(f, asking(7, 2000), read)
	f.Add(signed.Terms, uint64(1000))
	f.Fuzz(func(t *testing.T, encoded []byte, amount uint64) {
		signed.Terms, signed.Signature = encoded, ed25519.Sign(key, termsMessage(id, encoded))
		_, _, err := ReadTerms(signed, frame.ChainID{2})
		require.Error(t, err)
		if _, terms, err := ReadTerms(signed, id); err == nil {
			require.LessOrEqual(t, terms.Price(300, amount), amount)
		}
	})
}
