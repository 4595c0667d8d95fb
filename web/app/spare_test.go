package app

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The app printed this code, and showed this key for it. Papers like it must work in every release.
const (
	printed    = "NNKG 9XDZ N4VV KBCB 8E1C THCY 57NH EQFA"
	printedKey = "9dcae8c18ba1a27753563e1c9532e0450c840449385a5b2ac5f7b9033d763ff1"
)

func TestAPrintedCodeGivesItsKeyHoweverItIsTyped(t *testing.T) {
	for _, typed := range []string{printed, strings.NewReplacer(" ", "-", "1", "l").Replace(strings.ToLower(printed)) + "\r\n"} {
		key, err := SpareKey(typed)
		require.NoError(t, err)
		require.Equal(t, printedKey, fmt.Sprintf("%x", key.Public()))
	}
}

func TestEveryWrongLetterOfACodeIsCaught(t *testing.T) {
	for i, right := range printed {
		for _, wrong := range strings.ReplaceAll("0123456789ABCDEFGHJKMNPQRSTUVWXYZ", string(right), "") {
			_, err := SpareKey(printed[:i] + string(wrong) + printed[i+1:])
			require.Error(t, err)
		}
	}
}

func FuzzSpareKey(f *testing.F) {
	f.Add(printed)
	f.Add("NNKG9XDZN4VVKBCB8E1CTHCY57======")
	f.Fuzz(func(t *testing.T, code string) {
		key, err := SpareKey(code)
		require.Equal(t, err == nil, key != nil)
	})
}
