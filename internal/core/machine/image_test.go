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
	require.Equal(t, "8cea8fb70c8f5ef662f4a8e7f49b6ad5940275bb294aa2b3c72421220d08ec60", ImageHash().String())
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
