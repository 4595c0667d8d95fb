package history

import (
	"encoding/binary"
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/history/reel"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/rules"
)

// A term's top two bits say what it is.
const (
	valueBits = reel.TermBits - 2

	accountTerms  reel.Term = 0 << valueBits // account ‖ 7 bits: an asset, or signerSlot
	idTerms       reel.Term = 1 << valueBits // the start of an id
	sequenceTerms reel.Term = 2 << valueBits // a hash of a key and a sequence number that was used up
	numberTerms   reel.Term = 3 << valueBits // a series ‖ 32 bits of a number in it

	slotBits = 7
	// signerSlot follows the assets, so that one range holds all of an account's terms.
	signerSlot = rules.MaxAssets
)

// series is a kind of number that records are looked up by.
type series reel.Term

const (
	heights series = iota
	batches
	disputedBatches
	disputes
	tradedMarkets
	withdrawals
)

func (s series) term(number uint64) reel.Term {
	return numberTerms | reel.Term(s)<<32 | reel.Term(uint32(number))
}

func accountTerm(account uint64, slot uint8) reel.Term {
	return accountTerms | reel.Term(account<<slotBits|uint64(slot))&(1<<valueBits-1)
}

func idTerm(id merkle.Hash) reel.Term {
	return idTerms | reel.Term(binary.BigEndian.Uint64(id[:])>>(64-valueBits))
}

func sequenceTerm(key, sequence uint64) reel.Term {
	const odd = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	mixed := key*odd ^ sequence
	return sequenceTerms | reel.Term((mixed^mixed>>32)*odd>>(64-valueBits))
}

// indexer finds a record's terms.
type indexer struct {
	chain frame.ChainID
	page  page
	// recent drops most repeats within a page. Busy accounts make them common.
	recent [1 << 10]reel.Term
}

func (x *indexer) terms(dst []reel.Term, r *reel.Record) ([]reel.Term, error) {
	switch {
	case r.Kind == pageRecord:
		if err := x.page.decode(r); err != nil {
			return nil, err
		}
		return x.pageTerms(dst), nil
	case r.Kind == reel.BlockEnd:
		return append(dst, heights.term(r.Height)), nil
	case r.Kind > disputeRecord || len(r.Payload) < batchPrefixBytes:
		return nil, fmt.Errorf("history: %w: block %d has a record of kind %d and %d bytes", durable.ErrDamaged, r.Height, r.Kind, len(r.Payload))
	}
	number, invalidRoots := binary.LittleEndian.Uint64(r.Payload), binary.LittleEndian.Uint32(r.Payload[8:])
	if r.Kind == disputeRecord {
		return append(dst, disputes.term(number)), nil
	}
	if invalidRoots > 0 {
		dst = append(dst, disputedBatches.term(number))
	}
	return append(dst, batches.term(number)), nil
}

func (x *indexer) pageTerms(dst []reel.Term) []reel.Term {
	clear(x.recent[:])
	once := func(term reel.Term) {
		// Stored inverted, so that no term equals an empty place.
		if seen := &x.recent[uint64(term)*0x9e3779b97f4a7c15>>54]; *seen != ^term {
			*seen, dst = ^term, append(dst, term)
		}
	}
	for i := range x.page.txs {
		tx := &x.page.txs[i]
		if !tx.signed() {
			continue
		}
		if dst = append(dst, idTerm(tx.id(x.chain))); tx.effect == api.Effect_EFFECT_APPLIED {
			dst = append(dst, sequenceTerm(tx.key, tx.sequence))
		}
		// A signer that pays is found by its balance's term.
		if events := x.page.eventsOf(tx); len(events) == 0 || !events[0].changesBalance() || events[0].Account != tx.account {
			once(accountTerm(tx.account, signerSlot))
		}
	}
	for i := range x.page.events {
		switch v := &x.page.events[i]; v.Kind {
		case rules.Credited, rules.Debited:
			once(accountTerm(v.Account, v.Asset))
		case rules.Filled:
			once(tradedMarkets.term(uint64(v.Market)))
		case rules.Withdrew:
			dst = append(dst, withdrawals.term(v.After))
		}
	}
	return dst
}
