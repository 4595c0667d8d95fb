// Package pledge holds the rules by which one of three sequencers can restart
// while another is down. It has no clock, socket or file.
//
// A node that starts cannot tell its disk from a backup, so it asks both peers
// what it may have done. If Q is down, that would leave X waiting. So while Q is
// absent, X gives P its word to deal with nobody else, and says where it stood:
//
//	X: Bind(P)   X now drops all that Q sends, and sends Q nothing
//	X: Stand     X reads its term and the end of its log
//	P: Leave     P keeps the pledge in memory, where no backup can bring it back
//
// All that X has done is then in the pledge or known to P, so P alone is witness
// enough. X is free again once P says that it holds nothing. If P falls silent
// instead, X has the ledger count a new epoch, which voids the pledge for good.
//
// The one invariant, which the tests check in every reachable state: whenever a
// node starts on a pledge, it has not dealt with the third node since it stood.
package pledge

// Standing bounds all that a node had done.
type Standing struct {
	Term uint64
	End  struct{ Term, Index uint64 } // of its log
	Sure bool                         // it knew that its log had lost nothing
	Key  [32]byte                     `json:",omitzero"` // that the ledger named in the pledge's epoch
}

// Pledge is a node's word to the peer To. The zero value is no pledge.
type Pledge struct {
	To    string
	Epoch uint64 // it is void once the ledger's count has passed this
	Standing
}

// Made reports whether p is a pledge at all.
func (p Pledge) Made() bool { return p.To != "" }

// Maker is a node's own side. The zero value is free. For each partner, the
// caller runs one round at a time: Expire, perhaps Bind and Stand, then Hear or Miss.
type Maker struct {
	pledge Pledge
	stood  bool
}

// Pledge returns the pledge that binds the node, if any does.
func (m Maker) Pledge() Pledge { return m.pledge }

// Allows reports whether the node may deal with peer.
func (m Maker) Allows(peer string) bool { return !m.pledge.Made() || m.pledge.To == peer }

// Bind shuts out all but partner, unless the node is already bound. The caller
// must then read where the node stands. A node that doubts its log may not bind,
// since it may have done more than it recalls.
//
// In a later epoch it may bind to the same partner again, which keeps the old pledge until it has the new.
func (m *Maker) Bind(partner string, epoch uint64, doubts bool) (bound bool) {
	renews := m.pledge.To == partner && epoch > m.pledge.Epoch
	if m.pledge.Made() && !renews || doubts {
		return false
	}
	*m = Maker{pledge: Pledge{To: partner, Epoch: epoch}}
	return true
}

// Stand completes the pledge that Bind began.
func (m *Maker) Stand(s Standing) { m.pledge.Standing, m.stood = s, true }

// Expire frees the node if the ledger's epoch has voided its pledge to partner.
func (m *Maker) Expire(partner string, epoch uint64) (freed bool) {
	if m.pledge.To != partner || epoch <= m.pledge.Epoch {
		return false
	}
	*m = Maker{}
	return true
}

// Hear takes partner's word of what it holds, and returns what it should hold.
// The node is freed only when the third node is back and partner holds nothing.
func (m *Maker) Hear(partner string, held Pledge, thirdPresent bool) (wanted Pledge, freed bool) {
	switch {
	case m.pledge.To != partner:
	case m.stood && !thirdPresent:
		return m.pledge, false
	case !held.Made():
		*m = Maker{}
		return Pledge{}, true
	}
	return Pledge{}, false
}

// Miss notes that partner did not answer. If the pledge then keeps the node from
// the only peer that it can reach, it returns the epoch that the ledger must end.
func (m Maker) Miss(partner string, thirdPresent bool) (epoch uint64, end bool) {
	return m.pledge.Epoch, m.pledge.To == partner && thirdPresent
}

// TakeUp binds a node that is starting by a pledge which a peer holds, unless it has found a later one.
func (m *Maker) TakeUp(held Pledge) {
	if held.Made() && (!m.pledge.Made() || held.Epoch > m.pledge.Epoch) {
		*m = Maker{pledge: held, stood: true}
	}
}

// Vouches reports whether the pledge that a starting node has taken up was still
// good at epoch. Its holder is witness enough if that epoch is no older than the process.
func (m Maker) Vouches(epoch uint64) bool { return m.pledge.Made() && epoch <= m.pledge.Epoch }

// Holder is the side of the peer that keeps a pledge.
type Holder struct {
	held   Pledge
	visits uint64
}

// Visit returns what is held, and a number with which the visitor can change that.
func (h *Holder) Visit() (held Pledge, visit uint64) {
	h.visits++
	return h.held, h.visits
}

// Held returns what is held.
func (h *Holder) Held() Pledge { return h.held }

// Leave sets what is held. It does nothing after a later visit, so no message
// that was delayed can change what the maker was last told.
func (h *Holder) Leave(visit uint64, p Pledge) {
	if visit == h.visits {
		h.held = p
	}
}
