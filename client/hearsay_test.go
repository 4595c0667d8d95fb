package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReadSaysWhichHeightIsOnlyASequencersWord(t *testing.T) { // LV6
	c := new(Client)
	c.saw(9)
	require.Nil(t, c.atLeast().VerifiedHeight)
	c.reported.Store(77)
	at := c.atLeast()
	require.Equal(t, []uint64{77, 9}, []uint64{at.Height, at.GetVerifiedHeight()})
}
