package machine

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/lab/imagebuild"
)

func TestImageIsBuiltFromTheSource(t *testing.T) { // fault V6
	built, err := imagebuild.Build(t.Context(), "./guest")
	require.NoError(t, err)
	if !bytes.Equal(built.Image, guestFile) || string(built.Symbols) != guestSymbols {
		t.Fatal(`the committed image is stale: run "go generate ./internal/core/machine"`)
	}
}

func TestChainsAreOfferedEdition4AndNeverTheDraft(t *testing.T) {
	require.Equal(t, "1cf67926060b3303d1135db15f6b0f5f35485d7dddee31554e371b03c4c41ae1", ImageHash().String())
	require.Equal(t, Guest().Hash(), ImageHash())
	require.Same(t, Editions()[exchange.Edition], Guest())
	require.NotContains(t, Editions(), Draft())
}

// Validators compare a decree's image with the one that the release announced.
func TestTheChangelogNamesTheImage(t *testing.T) {
	changelog := must(os.ReadFile("../../../CHANGELOG.md"))
	if !bytes.Contains(changelog, []byte(ImageHash().String())) {
		t.Fatalf("CHANGELOG.md must name the guest image, which is now %s", ImageHash())
	}
}
