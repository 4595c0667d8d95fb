package frame_test

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
)

func TestShortReferencesStayReadableAndOthersAreHashed(t *testing.T) {
	const hashOfAbcLine = "sha256:edeaaff3f1774ad2888673770c6d6409"
	for text, want := range map[string]string{"": "", "INV 7": "INV 7", "sha256:ab": "sha256:ab", "abc\n": hashOfAbcLine, hashOfAbcLine: hashOfAbcLine} {
		require.Equal(t, want, frame.NewReference(text).String())
	}
	require.NotEqual(t, frame.NewReference(hashOfAbcLine), frame.NewReference(hashOfAbcLine+"00"))
	require.NotEqual(t, frame.NewReference(hashOfAbcLine), frame.NewReference(strings.ToUpper(hashOfAbcLine)))
}

func FuzzReference(f *testing.F) {
	f.Add("INV-7")
	f.Add("\xff" + strings.Repeat("a", 40))
	f.Fuzz(func(t *testing.T, text string) {
		op := frame.Op{Kind: frame.Transfer, Reference: frame.NewReference(text)}
		require.Equal(t, text == "", op.Reference.IsZero())
		require.True(t, utf8.ValidString(op.Reference.String()))
		require.Equal(t, op.Reference, frame.NewReference(op.Reference.String()))
		tx, err := frame.ParseBody(frame.AppendBody(nil, 0, 0, []frame.Op{op}))
		require.NoError(t, err)
		require.Equal(t, []frame.Op{op}, tx.AppendOps(nil))
		require.Equal(t, text == "", tx.Edition == 0)
	})
}

func TestATagHasOneSpelling(t *testing.T) {
	for _, p := range []frame.Placed{{Kind: frame.Forced, First: true, Paid: 7}, {Paid: 7, Height: 1 << 40}} {
		var got frame.Placed
		tag := p.AppendTag(nil)
		require.Len(t, tag, got.ReadTag(append(tag, 9)))
		require.Equal(t, p, got)
		require.Zero(t, got.ReadTag(tag[:len(tag)-1]))
	}
	for _, flags := range []byte{2, 4} { // a height of 0, and a flag that means nothing
		require.Zero(t, new(frame.Placed).ReadTag(append([]byte{0, flags}, make([]byte, 16)...)))
	}
}
