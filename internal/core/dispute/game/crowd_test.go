package game_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// A stranger's state must be built before its hash can be checked. In this one, of the ranked game, each stake outranks
// the last, so that putting them in their places one by one takes minutes.
func TestReadingAStateTakesNoLongerForTheOrderOfItsStakes(t *testing.T) {
	const stakes = 1_000_000
	var blob []byte
	put := func(hashes int, first uint64, ints ...uint64) {
		for _, v := range ints {
			blob = binary.AppendUvarint(blob, v)
		}
		if hashes > 0 {
			blob = append(binary.LittleEndian.AppendUint64(blob, first), make([]byte, 32*hashes-8)...)
		}
	}
	put(1, 0, 1, 0, 0, 0, 1, stakes, 0)
	put(0, 0, stakes)
	for n := range uint64(stakes) {
		put(2, 0, n+1, n, n, 0, 0, 0, 0)
	}
	put(0, 0, stakes)
	for n := range uint64(stakes) {
		put(2, 0, n+1, 0, 0)
	}
	put(0, 0, 0)

	read := make(chan *game.State, 1)
	go func() {
		s, _ := game.Unmarshal(game.Config{Params: game.RankedParams()}, blob)
		read <- s
	}()
	select {
	case s := <-read:
		require.NotNil(t, s)
		require.Equal(t, stakes, s.Counts().InPlay)
	case <-time.After(90 * time.Second):
		t.Fatal("it is still reading")
	}
}
