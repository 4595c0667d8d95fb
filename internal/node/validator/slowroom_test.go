package validator

import (
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/node/validator/comet"
)

func TestAFullProposalThatWasWaitedForShrinksTheRoom(t *testing.T) {
	g, now := testGenesis(7), time.Unix(1e9, 0)
	r := newDataRoom(g, comet.NewTiming(2*time.Second))
	r.proposed(g.Limits.BlockBytes, now)
	r.decided(true, now.Add(15*time.Second))
	if got, want := r.next(0), g.Limits.BlockBytes/10; got != want {
		t.Errorf("it offers %d bytes, want the %d that take 1.5 s", got, want)
	}
}
