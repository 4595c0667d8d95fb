package ledgerclient

import (
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tidewell/quayside/internal/core/ledger"
)

// maxSentMoves is over twice the moves that one stake can have due.
const maxSentMoves = 4096

// sentMoves keeps repeats off the link to one node. A challenger offers each move again in
// every block until it lands. On a thin link those copies would queue behind the first, and
// ahead of the next round's moves. The zero value is ready to use.
type sentMoves struct {
	mu sync.Mutex
	// A copy that was offered before its move's time here is needless.
	covered *simplelru.LRU[[ed25519.SignatureSize]byte, time.Time]
}

// cover records that copies of tx offered before until need not be sent, and returns the
// time that held before. It ignores all but moves: a pool may drop a backing for a better one.
func (s *sentMoves) cover(tx []byte, until time.Time) (before time.Time) {
	if !ledger.IsMove(tx) {
		return before
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.covered == nil {
		s.covered, _ = simplelru.NewLRU[[ed25519.SignatureSize]byte, time.Time](maxSentMoves, nil) // it fails only for a size of 0
	}
	name := [ed25519.SignatureSize]byte(tx[len(tx)-ed25519.SignatureSize:])
	if before, _ = s.covered.Peek(name); before.Before(until) {
		s.covered.Add(name, until)
	}
	return before
}

func (s *sentMoves) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.covered = nil
}
