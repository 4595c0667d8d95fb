package intake

import (
	"strings"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/net/pass"
)

// Until a signature is checked, a connection and an address are all that tell senders apart, and a stranger can share
// both. A pass shows that a request comes from the holder of its first key, which cost a fee. Such a request is
// then judged by that key's record, and waits in a lane that is shared out by key.

// crowded is how full the lane of new connections must be for a pass to be worth its signature check.
const crowded = 0.25

// needsPass reports whether others on a request's connection or address could hold it up.
func (g *Gate) needsPass(l *lane) bool {
	return l == g.suspect || l == g.fresh && (float64(l.held.Load()) > crowded*float64(l.limit) || g.shares.pressureOf(l.load.Load()) > crowded)
}

// holderOf returns the record of the key that a pass proves, if that key signs the first transaction, and otherwise nil.
func (g *Gate) holderOf(shown string, txs []job.Tx) *source {
	if shown == "" || len(txs) == 0 {
		return nil
	}
	var first [1]Signer
	g.node.Signers(txs[:1], first[:])
	if first[0].Refusal != job.NoRefusal {
		return nil
	}
	name := string(first[0].Key[:])
	if known := g.holders.find(name); known != nil && known.pass == shown {
		return known
	}
	key, valid := pass.Check(shown, g.chain, pass.Sequencers)
	if !valid || key != first[0].Key {
		return nil
	}
	return g.holders.of(name, func() *source { return newSource(name, strings.Clone(shown)) })
}
