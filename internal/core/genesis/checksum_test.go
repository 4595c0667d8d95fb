package genesis

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneWrongDigitInAShownAddressIsCaught(t *testing.T) {
	for seed := range byte(20) {
		address := Address(sha256.Sum256([]byte{seed}))
		shown := address.Checksummed()
		for _, text := range []string{shown, address.String(), strings.ToUpper(shown)} {
			read, err := ParseAddress(text)
			require.NoError(t, err)
			require.Equal(t, address, read)
		}
		for i := range shown {
			for _, digit := range "0123456789abcdefABCDEF" {
				if typed := shown[:i] + string(digit) + shown[i+1:]; typed != shown {
					_, err := ParseAddress(typed)
					require.ErrorIs(t, err, ErrChecksum, typed)
				}
			}
		}
	}
}
