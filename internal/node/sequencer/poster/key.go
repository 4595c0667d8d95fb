package poster

import (
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// search is the result of looking for one operator's key.
type search struct {
	operator genesis.Address
	found    bool
	at       time.Time
}

// Keys tells whether a poster can sign for the ledger's operator. It is cheap enough to ask for each request.
type Keys struct {
	last atomic.Pointer[search]
}

// Lacks reports whether p has no key that the ledger would take chunks from.
func (k *Keys) Lacks(p *Poster) bool {
	head := p.View.Head()
	if head == nil || !p.View.Synced() { // it may name a key of long ago
		return false
	}
	last := k.last.Load()
	if last == nil || last.operator != head.Operator || !last.found && time.Since(last.at) > minRetry {
		_, err := p.Key(head.Operator)
		last = &search{head.Operator, err == nil, time.Now()}
		k.last.Store(last)
	}
	return !last.found
}
