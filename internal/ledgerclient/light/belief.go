package light

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
)

const (
	// signingEdition is the first edition of the rules whose every release signs its answers.
	signingEdition = 3
	// objectionTime is how long a validator has to contradict nodes that may be one liar.
	objectionTime = time.Second
)

// voices are the nodes that have given one answer, by their places in the list, and the keys of those that signed it.
type voices struct {
	nodes   map[int]bool
	signers map[int]genesis.Address
}

// believes reports whether more validators have signed an answer than may lie, or every listed node has given it.
// Nodes that do not sign may be one liar under several names. Where honest ones may not sign either, it takes a quorum.
func (c *Client) believes(v voices) bool {
	set := c.Eras.List().Newest().Validators
	signers := len(set) - len(set.Without(slices.Collect(maps.Values(v.signers))))
	return signers > set.Faulty() || len(v.nodes) == len(c.nodes) || c.mayNotSign && len(v.nodes) >= set.Quorum()
}

// settlesFor reports whether an answer will do once [objectionTime] is over. A short list has no quorum, and must bear
// as many faults as the ledger does. heard has every node that has given any answer, and no validator among them may differ.
func (c *Client) settlesFor(v, heard voices) bool {
	set := c.Eras.List().Newest().Validators
	for node, key := range heard.signers {
		if set.Has(key) && !v.nodes[node] {
			return false
		}
	}
	return c.mayNotSign && len(v.nodes) >= max(set.Faulty()+1, len(c.nodes)-set.Faulty())
}

func newVoices() voices { return voices{map[int]bool{}, map[int]genesis.Address{}} }

func (v voices) add(node int, signer genesis.Address, signed bool) {
	v.nodes[node] = true
	if signed {
		v.signers[node] = signer
	}
}
