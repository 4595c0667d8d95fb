package ledger

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
)

// DailyListings is how many assets and markets, together, can be listed in a day. Their numbers
// are never used again, so a thief with the admin's key could otherwise use them all up before a decree replaced it.
const DailyListings = 4096

// List is the transaction that carries a [wallet.List]. Its frames go through the inbox, so the rules know of an asset before any deposit of it.
type List wallet.List

// Kind implements [Body].
func (*List) Kind() Kind { return KindList }

func (b *List) appendTo(dst []byte) []byte { return (*wallet.List)(b).Append(dst) }

func (r *reader) u16() uint16  { return uint16(r.uint(2)) }
func (r *reader) name() string { return string(r.take(int(r.u8()))) }

func (r *reader) assetTerms() genesis.Asset {
	return genesis.Asset{Symbol: r.name(), Decimals: r.u8(), Supply: r.u64(), Issuer: r.address()}
}

func (r *reader) marketTerms() genesis.Market {
	return genesis.Market{Name: r.name(), Base: r.asset(), Quote: r.asset(), Lot: r.u64(), Tick: r.u64()}
}

func decodeList(r *reader, limits genesis.Limits) (Body, error) {
	b := &List{Sequence: r.u64()}
	count := r.uint(4)
	if count == 0 || count > wallet.MaxListings {
		return nil, fmt.Errorf("%w: it has %d changes, and must have 1 to %d", ErrMalformed, count, wallet.MaxListings)
	}
	for range count {
		l := genesis.Listing{Action: frame.ListingAction(r.u8()), Number: r.u16()}
		switch l.Action {
		case frame.ListAsset:
			l.Asset = r.assetTerms()
		case frame.ListMarket:
			l.Market = r.marketTerms()
		case frame.SetFees:
			l.MakerFee, l.TakerFee, l.FeeAccount = r.u16(), r.u16(), r.u64()
		}
		b.Changes = append(b.Changes, l)
	}
	b.Tip = r.tip()
	if err := r.done(); err != nil {
		return nil, err
	}
	return b, b.intake().check(limits)
}

func (b *List) intake() intake {
	in := intake{items: len(b.Changes), bytes: len(b.Changes) * frame.ListingSize}
	for _, l := range b.Changes {
		in.work += uint64(l.Action.Work())
	}
	return in
}

func entries(c genesis.Catalog) uint64 { return uint64(len(c.Assets) + len(c.Markets)) }

// listedToday returns the next block's day, and how many assets and markets have been listed in it.
func (s *State) listedToday() (day, count uint64) {
	day = (s.height + 1) / uint64(s.genesis.Setup().DayBlocks)
	if day != s.listed.day {
		return day, 0
	}
	return day, s.listed.today
}

// ListingsLeft returns how many more assets and markets the next block's day takes.
func (s *State) ListingsLeft() uint64 {
	_, today := s.listedToday()
	return DailyListings - today
}

func (s *State) checkListing() error {
	if s.Edition() < frame.ListingEdition {
		return fmt.Errorf("%w: upgrade the rules to edition %d first", ErrListing, frame.ListingEdition)
	}
	return nil
}

func (s *State) checkList(signer Address, b *List) error {
	now := s.Catalog()
	if err := s.checkListing(); err != nil {
		return err
	}
	if signer != now.Admin {
		return fmt.Errorf("%w: it is %s, and the signer is %s", ErrNotAdmin, now.Admin.Short(), signer.Short())
	}
	next, err := now.With(b.Changes...)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrListing, err)
	}
	if entries(next)-entries(now) > s.ListingsLeft() {
		return fmt.Errorf("%w: a day takes %d assets and markets, and today %d more", ErrListing, DailyListings, s.ListingsLeft())
	}
	return s.checkInboxOpen(s.backloggedBy(inboxReserveOf(s.Terms())))
}

// addList takes one to a block, and none after a decree, so the catalog that it is checked against is the one that it changes.
func (p *plan) addList(tx *Tx, b *List) error {
	if p.lists || p.decrees != p.s.decrees {
		return fmt.Errorf("%w: it takes one change of the catalog, and none after a decree", ErrBlockFull)
	}
	err := p.s.checkList(tx.Signer, b)
	if err == nil {
		err = p.payIntake(tx, b.intake())
	}
	p.lists = err == nil
	return err
}

// list commits a transaction whose bill has been collected.
func (s *State) list(b *List, e *Effects) {
	next, err := s.Catalog().With(b.Changes...)
	if err != nil {
		panic(fmt.Sprintf("chain: the catalog refused what a plan took: %v", err))
	}
	day, today := s.listedToday()
	s.listed.day, s.listed.today = day, today+entries(next)-entries(s.Catalog())
	s.setCatalog(next)
	for _, l := range b.Changes {
		item := l.Item()
		e.Inbox = append(e.Inbox, s.inbox.add(e.Height+s.Limits().InboxBlocks, frame.Listing, item.Append(nil)))
	}
}

// checkOffice refuses what the admin or an issuer could not do in the next block. One list waits at a time, since each costs a copy of the catalog.
func (q *payingQueue) checkOffice(tx *Tx) error {
	switch b := tx.Body.(type) {
	case *Supply:
		return q.s.checkSupply(tx.Signer, b, 0)
	case *List:
		if slices.ContainsFunc(q.waiting, func(old *Tx) bool { return old.Signer == tx.Signer && old.Body.Kind() == KindList }) {
			return fmt.Errorf("%w: a block takes one change of the catalog", ErrConflict)
		}
		return q.s.checkList(tx.Signer, b)
	}
	return nil
}
