package workload

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// MaxListed is the most markets that [Population.InListed] takes, since each dealer holds every asset.
const MaxListed = 2048

// InListed returns the same accounts, trading in so many markets that are listed after genesis, and in none of the founding ones.
func (p *Population) InListed(markets int) *Population {
	moved := *p
	moved.firstMarket, moved.markets = uint16(marketCount), newZipf(uint64(markets))
	return &moved
}

// List brings a state that has just been opened up to what [Population.InListed] needs, by listings and deposits.
func (p *Population) List(store *state.Store) error {
	if p.firstMarket == 0 {
		return nil
	}
	host, refused := exchange.NewHostOn(store, store.Writer()), 0
	host.Recorder = &exchange.Recorder{NoEvents: true}
	apply := func(kind frame.Kind, data []byte) {
		host.Recorder.Reset()
		host.Apply(frame.Placed{Kind: kind, Bytes: data}, true)
		if outcomes := host.Recorder.Outcomes; len(outcomes) != 1 || outcomes[0] != exchange.OK {
			refused++
		}
	}
	end := p.firstMarket + uint16(p.markets.n)
	for market := p.firstMarket; market < end; market++ {
		apply(frame.Listing, (&frame.ListingItem{Action: frame.ListAsset, Number: creditOf(market)}).Append(nil))
		apply(frame.Listing, (&frame.ListingItem{Action: frame.ListMarket, Number: market, Base: creditOf(market), Quote: cash, Lot: lotUnits, Tick: 1}).Append(nil))
	}
	for account := range uint64(p.Size()) {
		rank := account * p.unstride % uint64(p.Size())
		from, to, funds := p.firstMarket, end, uint64(dealerFunds)
		if rank >= dealers {
			from, to, funds = p.homeMarket(rank), p.homeMarket(rank)+1, regularFunds
		}
		for market := from; market < to; market++ {
			apply(frame.Deposit, (&frame.DepositItem{Account: account, Asset: creditOf(market), Amount: funds}).Append(nil))
		}
	}
	if refused > 0 {
		return fmt.Errorf("the rules refused %d listings and deposits: they need edition %d, and room for every balance", refused, frame.ListingEdition)
	}
	return nil
}
