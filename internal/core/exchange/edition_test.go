package exchange

import (
	"testing"

	"github.com/tidewell/quayside/internal/core/machine/retired"
)

func TestEachEditionBeforeTheDraftHasItsImage(t *testing.T) {
	if got := len(retired.Images()); got != Draft {
		t.Errorf("%d images are retired, and the draft is edition %d; CONTRIBUTING.md says how to change the rules", got, Draft)
	}
}
