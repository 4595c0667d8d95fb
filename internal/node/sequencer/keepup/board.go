package keepup

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Protocol carries a follower's [Standing] to its leader, again and again, as two u64s.
const Protocol peer.Protocol = "keepup"

// Tell writes a node's standing until ctx ends or the link fails. Standing returns nil while the node could not lead.
func Tell(ctx context.Context, leader io.Writer, standing func() *Standing) {
	for more := true; more; more = clock.Sleep(ctx, Every) {
		if s := standing(); s != nil && binary.Write(leader, binary.LittleEndian, s) != nil {
			return
		}
	}
}

// Board holds what followers have told a leader. The zero value is ready for use.
type Board struct {
	mu   sync.Mutex
	told map[string]report
}

type report struct {
	Standing
	at time.Time
}

// Listen notes what a follower tells, until its link ends.
func (b *Board) Listen(name string, follower io.Reader) {
	for s := (Standing{}); binary.Read(follower, binary.LittleEndian, &s) == nil; {
		b.mu.Lock()
		if b.told == nil {
			b.told = map[string]report{}
		}
		b.told[name] = report{s, time.Now()}
		b.mu.Unlock()
	}
}

func (b *Board) standingOf(name string) (_ Standing, fresh bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.told[name]
	return r.Standing, time.Since(r.at) < stillAfter
}

// Rate returns the highest that the followers ask for, or 0 if any is silent or asks for none.
func (b *Board) Rate(followers []string) (rate uint64) {
	for _, name := range followers {
		s, fresh := b.standingOf(name)
		if !fresh || s.Rate == 0 {
			return 0
		}
		rate = max(rate, s.Rate, LeastRate)
	}
	return rate
}

// Readiest returns the follower that is least behind, or "" if none is behind by less than most.
func (b *Board) Readiest(followers []string, most time.Duration) (readiest string) {
	for _, name := range followers {
		if s, fresh := b.standingOf(name); fresh && s.Behind < most {
			readiest, most = name, s.Behind
		}
	}
	return readiest
}
