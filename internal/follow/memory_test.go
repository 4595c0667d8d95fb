package follow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
)

func FuzzMemory(f *testing.F) {
	g := genesis.Default()
	f.Add(memory{signingID: g.ID(), reached: 9, header: []byte("signed")}.encode(era.NewList(g)))
	f.Add(memory{signingID: g.ID()}.encode(era.NewList(g)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if m, eras, err := decodeMemory(g, encoded); err == nil {
			require.Equal(t, encoded, m.encode(eras))
		}
	})
}
