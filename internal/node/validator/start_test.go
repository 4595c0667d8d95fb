package validator_test

import (
	"strings"
	"testing"
)

// Its ports are closed meanwhile, so its log is all that an operator has.
func TestANodeSaysThatItIsReplaying(t *testing.T) {
	w := newWorld(t, 1)
	w.StartAll()
	w.advance(3)
	w.Stop(0)
	logged := len(w.Log(0))
	w.Restart(0)
	w.AwaitReady(0)
	if said := w.Log(0)[logged:]; !strings.Contains(said, "replaying the blocks") {
		t.Errorf("it started with %q", said)
	}
}
