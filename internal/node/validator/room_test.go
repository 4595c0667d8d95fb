package validator

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// turns makes full proposals over a link on which a megabyte takes perMB to reach
// every peer. It returns how many missed their round, and the size of the last.
func turns(r *dataRoom, pace comet.Timing, count int, perMB time.Duration) (lost, size int) {
	const latency = 200 * time.Millisecond
	now := time.Unix(1e9, 0)
	for range count {
		size = r.next(0)
		r.proposed(size, now)
		took := latency + perMB*time.Duration(size)/1e6
		if r.decided(took <= pace.Propose, now.Add(took)); took > pace.Propose {
			lost++
		}
	}
	return lost, size
}

func TestAValidatorLearnsWhatItsLinksCarry(t *testing.T) { // assumption A2
	g := testGenesis(7)
	g.Limits.BlockBytes = 112 << 20 // more than any of these links carries
	pace := comet.NewTiming(2 * time.Second)
	for _, mbits := range []int{50, 100, 300, 600} {
		r, perMB := newDataRoom(g, pace), 6*8*time.Second/time.Duration(mbits)
		if lost, _ := turns(r, pace, 3, perMB); lost == 0 {
			t.Fatalf("a full block passed at %d Mbit/s, so this tests nothing", mbits)
		}
		carries := int(1e6 * pace.Propose / perMB)
		if lost, size := turns(r, pace, 100, perMB); lost != 0 || size < carries/2 {
			t.Errorf("at %d Mbit/s it lost %d more turns and settled at %d bytes, where %d get through", mbits, lost, size, carries)
		}
		if lost, size := turns(r, pace, 4, time.Millisecond); lost != 0 || size != g.Limits.BlockBytes {
			t.Errorf("four turns after a link of %d Mbit/s was mended, it offers %d bytes and lost %d", mbits, size, lost)
		}
	}
}

func TestOnlyAValidatorsOwnLargeProposalsShrinkItsRoom(t *testing.T) {
	g := testGenesis(7)
	g.Limits.BlockBytes = 32 << 20
	r, now := newDataRoom(g, comet.NewTiming(2*time.Second)), time.Unix(1e9, 0)
	r.decided(false, now) // it made no proposal
	r.proposed(1000, now)
	r.decided(false, now)
	r.proposed(1<<20, now)
	r.decided(true, now.Add(time.Minute))
	full := g.Limits.BlockBytes
	for round, want := range []int{full, full, full, full / 4, full / 16, g.Limits.TxBytes} {
		if got := r.next(int32(round)); got != want {
			t.Errorf("round %d offers %d bytes, want %d", round, got, want)
		}
	}
}

func testGenesis(validators int) *genesis.Genesis {
	g := home.NewGenesis()
	for i := range validators {
		g.Validators = append(g.Validators, keyfile.Public(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i + 1)}, ed25519.SeedSize))))
	}
	return g
}
