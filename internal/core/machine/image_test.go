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

func TestChainsAreOfferedEdition3AndNeverTheDraft(t *testing.T) {
	require.Equal(t, "801ce8b1c8a1fce8019eb755e61aa70400f906ffab421f48a30bc2d5b609bf7d", ImageHash().String())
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
