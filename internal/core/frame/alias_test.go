package frame_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
)

func TestAliasesFollowAReferenceAndNeedEdition2(t *testing.T) {
	aliased := frame.Op{
		Kind: frame.Transfer, Account: 9, Amount: 5, Reference: frame.NewReference("a"),
		Aliases: frame.Aliases{Count: 2, Names: [frame.MaxAliases]uint64{1, 2 << 56}, After: 300},
	}
	ops := []frame.Op{aliased, {Kind: frame.Transfer, Account: 9, Amount: 5, Reference: frame.NewReference("b")}}
	body := frame.AppendBody(nil, 7, 2, ops)
	require.Equal(t, "0702"+"d10009050161"+"02"+"0100000000000000"+"0000000000000002"+"ac02"+"110009050162", hex.EncodeToString(body))
	tx, err := frame.ParseBody(body)
	require.NoError(t, err)
	require.Equal(t, ops, tx.AppendOps(nil))
	require.Equal(t, frame.Counts{References: 2, Aliases: 2}, tx.Counts)
	require.EqualValues(t, 2, tx.Edition)
	for size := range body {
		_, err := frame.ParseBody(body[:size])
		require.ErrorIs(t, err, frame.ErrMalformed)
	}

	bare, crowded := aliased, aliased
	bare.Reference, crowded.Aliases.Count = frame.Reference{}, frame.MaxAliases+1
	for cause, op := range map[string]frame.Op{"undefined flags": bare, "1 to 3 aliases": crowded} {
		_, err := frame.ParseBody(frame.AppendBody(nil, 7, 2, []frame.Op{op}))
		require.ErrorContains(t, err, cause)
	}
}
