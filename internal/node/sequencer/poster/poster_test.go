package poster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func TestAViewThatLacksOnlyTheLastBlockShownOffersItsChunks(t *testing.T) {
	head := &posted.Head{Height: 9, Limits: validatortest.Genesis(validatortest.Keys(4)).Limits}
	require.True(t, mayBeAwaited(head, 9))
	require.True(t, mayBeAwaited(head, 10), "block 10 cannot be read until its chunk is sent")
	require.False(t, mayBeAwaited(head, 11))
}
