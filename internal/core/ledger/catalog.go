package ledger

import (
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// listed is the catalog, and the money of its assets. It is saved, and the annex has its hash, once it differs from the genesis's:
//
//	catalog = u64 revision ‖ admin ‖ list of assets ‖ list of (market ‖ u8 status)
//	amounts = u64 day ‖ u64 listed in it ‖ each asset's u64 outstanding ‖ the escrows that the core lacks
type listed struct {
	catalog     atomic.Pointer[genesis.Catalog]
	outstanding []uint64
	day, today  uint64
	changed     bool

	// A block that leaves the catalog as it was hashes only the amounts.
	encoded           []byte
	catalogHash, hash merkle.Hash
	size              int
}

// Catalog returns the assets and markets that are listed. It needs no lock.
func (s *State) Catalog() genesis.Catalog { return *s.listed.catalog.Load() }

func (s *State) foundCatalog() {
	s.setCatalog(s.genesis.Catalog())
	s.listed.changed = false
	copy(s.listed.outstanding, s.genesis.Opening.Totals)
	for _, balance := range s.genesis.Balances {
		s.listed.outstanding[balance.Asset] += balance.Amount
	}
	for _, reserve := range s.genesis.Reserves {
		s.listed.outstanding[genesis.BondAsset] += reserve.Amount
	}
}

func (s *State) setCatalog(next genesis.Catalog) {
	added := len(next.Assets) - len(s.escrow)
	s.escrow = append(s.escrow, make([]Escrow, added)...)
	s.listed.outstanding = append(s.listed.outstanding, make([]uint64, added)...)
	s.listed.catalog.Store(&next)
	s.listed.changed, s.listed.encoded = true, nil
}

func encodeCatalog(c genesis.Catalog) []byte {
	b := appendCount(append(appendU64(nil, c.Revision), c.Admin[:]...), len(c.Assets))
	for _, asset := range c.Assets {
		b = wallet.AppendAssetTerms(b, asset)
	}
	b = appendCount(b, len(c.Markets))
	for _, market := range c.Markets {
		b = append(wallet.AppendMarketTerms(b, market), byte(market.Status))
	}
	return b
}

func (s *State) appendAmounts(b []byte) []byte {
	b = appendU64(appendU64(b, s.listed.day, s.listed.today), s.listed.outstanding...)
	for _, e := range s.escrow[len(s.genesis.Assets):] {
		b = appendU64(b, e.Held, e.Deposited, e.Paid)
	}
	return b
}

func (s *State) hashListed() {
	l := &s.listed
	if !l.changed {
		return
	}
	if l.encoded == nil {
		l.encoded = encodeCatalog(s.Catalog())
		l.catalogHash = merkle.Leaf(l.encoded)
	}
	amounts := s.appendAmounts(nil)
	l.hash, l.size = merkle.Leaf(l.catalogHash[:], amounts), len(l.encoded)+len(amounts)
}

func (s *State) appendListed(b []byte) []byte {
	if !s.listed.changed {
		return b
	}
	return s.appendAmounts(append(b, s.listed.encoded...))
}

func (s *State) readListed(r *reader) (sound bool) {
	if !s.listed.changed {
		return true
	}
	c := genesis.Catalog{Revision: r.u64(), Admin: r.address()}
	for range min(r.count(1), frame.MaxAssets) {
		c.Assets = append(c.Assets, r.assetTerms())
	}
	for range min(r.count(1), frame.MaxMarkets) {
		market := r.marketTerms()
		market.Status = frame.MarketStatus(r.u8())
		c.Markets = append(c.Markets, market)
	}
	if len(c.Assets) < len(s.escrow) {
		return false
	}
	s.setCatalog(c)
	s.listed.day, s.listed.today = r.u64(), r.u64()
	for asset := range c.Assets {
		s.listed.outstanding[asset] = r.u64()
	}
	for asset := len(s.genesis.Assets); asset < len(c.Assets); asset++ {
		s.escrow[asset] = Escrow{r.u64(), r.u64(), r.u64()}
	}
	return true
}
