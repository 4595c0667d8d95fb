package ledger

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// CarriesRevocations reports whether the rules in force let a restore revoke again the keys that its lost blocks did.
func (s *State) CarriesRevocations() bool { return s.Edition() >= frame.EndStateEdition }

// queueRevocations gives each of a restore's a frame of the ledger's own. Nothing that is signed afterwards goes ahead of those.
func (s *State) queueRevocations(e *Effects) {
	due := max(e.Height+1, s.inbox.lastDue())
	for i, r := range s.acts[len(s.acts)-1].Revoked {
		var item frame.UpgradeItem
		item.Decode(s.ownFrame())
		item.Changes = frame.Changes{Revoke: 1 + uint64(r.Key), Keeper: 1 + uint64(r.Keeper)}
		s.queueOwn(due+uint64(i/s.Limits().InboxItems), item.Append(nil), e)
	}
}

// Officers returns each asset's issuer, and at [era.AdminOffice] the admin.
func Officers(c genesis.Catalog) []Address {
	keys := make([]Address, len(c.Assets))
	for i, asset := range c.Assets {
		keys[i] = asset.Issuer
	}
	keys[era.AdminOffice] = c.Admin
	return keys
}

// vacate takes from their holders the offices that lost blocks gave to others. It passes over any that is not held.
func (s *State) vacate(offices []uint16) {
	if len(offices) == 0 {
		return
	}
	held, next := Officers(s.Catalog()), s.Catalog()
	next.Revision, next.Assets = next.Revision+1, slices.Clone(next.Assets)
	for _, office := range offices {
		switch {
		case int(office) >= len(held) || held[office] == Address{}:
		case office == era.AdminOffice:
			next.Admin = placeholder(held[office])
		default:
			next.Assets[office].Issuer = placeholder(held[office])
		}
	}
	s.setCatalog(next)
}

// placeholder returns a key whose secret nobody knows. All of one holder's offices get the same, so one decree can still fill them.
func placeholder(key Address) Address {
	for {
		if key = Address(merkle.Leaf([]byte("vacated"), key[:])); key.Usable() { // as every second hash is
			return key
		}
	}
}
