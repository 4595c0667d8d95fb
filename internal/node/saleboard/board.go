// Package saleboard is where those who sell withdrawals meet those who buy them.
//
// Every verifier keeps a board in memory. A provider posts its signed terms on all of them,
// again and again, and each time gets back the sales that meet those terms. A client asks any
// verifier for quotes, and hands it a signed sale. So a provider needs no port, certificate
// or permission, and a client needs no list of providers.
//
// A board holds no money, and nobody trusts it with any. The worst that it can do is hide
// a sale or a quote. Whatever it forgets is posted again within a block.
package saleboard

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
)

const (
	// MaxProviders have a place on a board. Those with the most of the bond asset keep theirs.
	MaxProviders = 32
	// maxWaiting sales are kept for each provider, so that what one ignores takes no room from another.
	maxWaiting = 4 * ledger.MaxSales
	// headStart is the blocks for which only one provider sees a sale. All but the winner of a race lose a fee.
	headStart = 2
	// Terms last this many blocks or this long, whichever is longer.
	termsBlocks = 5
	termsTime   = 5 * time.Second
)

// ErrFull means that a board has no place for a provider.
var ErrFull = fmt.Errorf("this verifier lists %d providers, and each has at least as much of asset 0", MaxProviders)

// Board is safe for concurrent use. Each method takes the ledger's height.
type Board struct {
	life uint64 // of terms, in blocks

	mu     sync.Mutex
	stalls map[ledger.Address]*stall
}

// stall is one provider's place.
type stall struct {
	terms   Terms
	capital uint64
	waiting map[uint64]offer // by the withdrawal's number
	swept   uint64           // the height at which those were last checked
}

type offer struct {
	sale *ledger.Sale
	from uint64 // the height from which the provider sees it
}

// New returns an empty board.
func New(blockTime time.Duration) *Board {
	return &Board{life: max(termsBlocks, uint64(termsTime/blockTime)), stalls: map[ledger.Address]*stall{}}
}

func (b *Board) dropLapsed(height uint64) {
	maps.DeleteFunc(b.stalls, func(_ ledger.Address, s *stall) bool { return s.terms.Height+b.life < height })
}

// Post states a provider's terms. Its capital is its balance of the bond asset. What it has advanced
// does not count, since anyone can buy from itself without end.
func (b *Board) Post(height uint64, provider ledger.Address, terms Terms, capital uint64) error {
	if terms.Height > height+b.life || terms.Height+b.life < height {
		return fmt.Errorf("the terms are of block %d, and this verifier is at block %d", terms.Height, height)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.dropLapsed(height)
	s := b.stalls[provider]
	if s == nil {
		if !b.makeRoom(capital) {
			return ErrFull
		}
		s = &stall{waiting: map[uint64]offer{}}
		b.stalls[provider] = s
	}
	if terms.Height >= s.terms.Height { // anyone who has seen older ones can post them again
		s.terms, s.capital = terms, capital
	}
	return nil
}

func (b *Board) makeRoom(capital uint64) bool {
	if len(b.stalls) < MaxProviders {
		return true
	}
	poorest := slices.MinFunc(slices.Collect(maps.Keys(b.stalls)), func(x, y ledger.Address) int {
		return cmp.Compare(b.stalls[x].capital, b.stalls[y].capital)
	})
	if b.stalls[poorest].capital >= capital {
		return false
	}
	delete(b.stalls, poorest)
	return true
}

// Waiting returns as many of the sales for a provider as one purchase holds, the lowest numbers first.
// Once a block, it forgets those that have lapsed and those for which gone is true.
func (b *Board) Waiting(height uint64, provider ledger.Address, gone func(*ledger.Sale) bool) (sales []*ledger.Sale) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.stalls[provider]
	if s == nil {
		return nil
	}
	if s.swept != height {
		s.swept = height
		maps.DeleteFunc(s.waiting, func(_ uint64, o offer) bool {
			return o.sale.LastBlock <= height || !s.terms.Takes(o.sale) || gone(o.sale)
		})
	}
	for _, o := range s.waiting {
		if o.from <= height {
			sales = append(sales, o.sale)
		}
	}
	slices.SortFunc(sales, func(x, y *ledger.Sale) int { return cmp.Compare(x.Number, y.Number) })
	return sales[:min(len(sales), ledger.MaxSales)]
}

// Quote is what one provider would pay.
type Quote struct {
	Provider ledger.Address
	Price    uint64
}

// Quotes returns the quotes for a withdrawal, the highest price first, and how many providers the board has.
func (b *Board) Quotes(height uint64, asset uint16, amount uint64) (_ []Quote, providers int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	quotes := b.quotes(height, asset, amount)
	return quotes, len(b.stalls)
}

func (b *Board) quotes(height uint64, asset uint16, amount uint64) (quotes []Quote) {
	b.dropLapsed(height)
	for provider, s := range b.stalls {
		if price := s.terms.Price(asset, amount); price > 0 {
			quotes = append(quotes, Quote{provider, price})
		}
	}
	slices.SortFunc(quotes, func(x, y Quote) int {
		return cmp.Or(cmp.Compare(y.Price, x.Price), bytes.Compare(x.Provider[:], y.Provider[:]))
	})
	return quotes
}

// Offer shows a sale to the providers whose terms it meets, and reports whether there are any. The caller
// has checked it. The provider whose quote is nearest its price sees it first, and equals take turns by its number.
func (b *Board) Offer(height uint64, sale *ledger.Sale) (kept bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	met := slices.DeleteFunc(b.quotes(height, sale.Asset, sale.Amount), func(q Quote) bool { return q.Price < sale.Price })
	if len(met) == 0 {
		return false
	}
	nearest := met[slices.IndexFunc(met, func(q Quote) bool { return q.Price == met[len(met)-1].Price }):]
	first := nearest[sale.Number%uint64(len(nearest))]
	for _, q := range met {
		waiting, o := b.stalls[q.Provider].waiting, offer{sale, height}
		if q != first {
			o.from += headStart
		}
		if old, again := waiting[sale.Number]; again {
			o.from = min(o.from, old.from)
		} else if len(waiting) == maxWaiting {
			continue
		}
		waiting[sale.Number] = o
		kept = true
	}
	return kept
}
