package machine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/lab/imagebuild"
)

func TestImageIsBuiltFromTheSource(t *testing.T) { // fault V6
	built, err := imagebuild.Build(t.Context(), "./guest")
	require.NoError(t, err)
	if !bytes.Equal(built.Image, guestFile) || string(built.Symbols) != guestSymbols {
		t.Fatal(`the committed image is stale: run "go generate ./internal/core/machine"`)
	}
	require.Equal(t, Guest().Hash(), ImageHash())
}
