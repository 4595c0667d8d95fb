package accountno

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANumberIsReadWithOrWithoutItsLetter(t *testing.T) {
	require.Equal(t, "1234Y", Format(1234))
	for _, text := range []string{"1234Y", "1234y", "1234-Y", "1234 Y", "001234Y", "1234"} {
		account, err := Parse(text)
		require.NoError(t, err, text)
		require.EqualValues(t, 1234, account, text)
	}
	for _, text := range []string{"", "Y", "-1", "12Y34", "1234YY", "1e3", "0x1F", "18446744073709551616A"} {
		_, err := Parse(text)
		require.ErrorContains(t, err, "is not a whole decimal number", text)
	}
}

func TestEveryWrongDigitAndEverySwapIsCaught(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		shown := Format(random.Uint64() >> (24 + random.IntN(40)))
		refuse := func(typed []byte) {
			if string(typed) != shown {
				_, err := Parse(string(typed))
				require.Error(t, err, "%s for %s", typed, shown)
			}
		}
		for i := range len(shown) - 1 {
			for digit := byte('0'); digit <= '9'; digit++ {
				typed := []byte(shown)
				typed[i] = digit
				refuse(typed)
			}
			for j := range len(shown) {
				typed := []byte(shown)
				typed[i], typed[j] = typed[j], typed[i]
				refuse(typed)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("1234Y")
	f.Fuzz(func(t *testing.T, text string) {
		account, err := Parse(text)
		if err != nil {
			return
		}
		again, err := Parse(Format(account))
		require.NoError(t, err)
		require.Equal(t, account, again)
	})
}
