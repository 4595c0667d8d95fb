package ledgerclient

import (
	"crypto/ed25519"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidewell/quayside/internal/core/ledger"
)

const (
	// heldBlocks is how long a node's word that it has a chunk is relied on. After
	// that the chunk goes again, in case the node has restarted unnoticed.
	heldBlocks = 3
	// maxHeld is over twice the chunks that a sequencer sends ahead of the ledger.
	maxHeld = 2048
)

// held remembers chunks that need not be sent. A sequencer sends its whole backlog
// again when one proposer lacked some of it. On a long link those repeats, and chunks
// that a block took while they waited, would hold up the ones that the node needs.
type held struct {
	until *lru.Cache[chunkName, time.Time]
}

func newHeld() held {
	until, _ := lru.New[chunkName, time.Time](maxHeld) // it fails only for a size of 0
	return held{until}
}

// A chunk is known by its signature.
type chunkName = [ed25519.SignatureSize]byte

func nameOf(tx []byte) (key chunkName, isChunk bool) {
	isChunk = len(tx) >= ledger.TxOverhead && ledger.Kind(tx[0]) == ledger.KindChunk
	if isChunk {
		copy(key[:], tx[len(tx)-len(key):])
	}
	return key, isChunk
}

func (h held) add(tx []byte, until time.Time) {
	if key, isChunk := nameOf(tx); isChunk {
		h.until.Add(key, until)
	}
}

func (h held) has(tx []byte, now time.Time) bool {
	key, isChunk := nameOf(tx)
	until, _ := h.until.Peek(key)
	return isChunk && now.Before(until)
}

func (h held) forget() { h.until.Purge() }

// landed notes the chunks of a block.
func (c *Client) landed(b Block) {
	until := time.Now().Add(pollTimeout)
	for _, tx := range b.Txs {
		c.inBlocks.add(tx, until)
	}
}
