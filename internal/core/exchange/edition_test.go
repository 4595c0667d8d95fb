package exchange

import (
	"testing"

	"github.com/tidewell/quayside/internal/core/machine/retired"
)

func TestEachEarlierEditionHasItsImage(t *testing.T) {
	if got := len(retired.Images()); got != Edition {
		t.Errorf("%d images are retired, and the edition is %d; CONTRIBUTING.md says how to change the rules", got, Edition)
	}
}
