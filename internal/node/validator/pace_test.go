package validator_test

import (
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
)

func TestBlocksKeepTheirPaceAndDoNotBurstAfterAHalt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.StartAll()
	w.advance(3)
	w.Stop(0)
	time.Sleep(20 * w.Genesis.BlockTime())
	began := time.Now()
	w.Restart(0)
	w.advance(20)
	// A busy machine only makes this longer.
	if took, least := time.Since(began), era.Hearing(w.Genesis.BlockTime())+14*w.Genesis.BlockTime(); took < least {
		t.Errorf("the wait for readers and 20 blocks took %v, want at least %v", took, least)
	}
}
