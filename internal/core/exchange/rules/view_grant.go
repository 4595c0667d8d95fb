//go:build !guest

package rules

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
)

// Grant is what a trading key may lose in one market, and what is left of that.
type Grant struct {
	Market                  uint16
	Price                   uint64
	MaxLoss, Lost, Reserved uint64
	MayBuy, MaySell         uint64
	FeesLeft                uint64
}

// Grants returns a key's grants, by market. A revoked key has none.
func (v View) Grants(index uint64) (grants []Grant) {
	key := read[keyCell](v, keyRegion|index%MaxKeys)
	if v.isRevoked(index, key) {
		return nil
	}
	add := func(market uint16) (older uint8) {
		s := v.site(market)
		v.visit(s, s.grantsRoot(), index, func(at uint64) bool {
			g := read[grantCell](v, at)
			if older = g.older; !v.keyNote(index).counts(g) {
				return false
			}
			grants = append(grants, Grant{
				Market: market, Price: uint64(g.price), MaxLoss: g.maxLoss, Lost: g.lost, Reserved: g.reserved,
				MayBuy: g.room[frame.Buy], MaySell: g.room[frame.Sell], FeesLeft: uint64(g.fees),
			})
			return false
		})
		return older
	}
	for next := key.grants; next != 0; {
		next = add(uint16(next) - 1)
	}
	v.visit(site{first: commonAt(linksPart)}, linksRoot(), index<<marketBits, func(at uint64) bool {
		name := read[grantLink](v, at).name
		if name>>marketBits == index {
			add(uint16(name))
		}
		return name>>marketBits == index
	})
	slices.SortFunc(grants, func(a, b Grant) int { return cmp.Compare(a.Market, b.Market) })
	return grants
}
