package history

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A term's top two bits say what it is.
const (
	valueBits = segmentlog.TermBits - 2
	// fineBits tell only hashes apart, since a segment's index ignores them.
	fineBits = segmentlog.FineBits
	// runBits make 16 numbers in a row share a hash. That halves their cost in the archive, and a lookup reads up to 16 pages.
	runBits = 4

	accountTerms  segmentlog.Term = 0 << valueBits // account ‖ 7 bits: an asset's slot, or signerSlot
	idTerms       segmentlog.Term = 1 << valueBits // the start of an id
	sequenceTerms segmentlog.Term = 2 << valueBits // a hash of a key and a run of sequence numbers, of which one was used up
	numberTerms   segmentlog.Term = 3 << valueBits // a series ‖ 32 bits of a number in it

	slotBits = 7
	// assetSlots are shared by the assets whose numbers agree in 6 bits.
	assetSlots = 64
	// signerSlot follows the assets, so that one range holds all of an account's terms.
	signerSlot = assetSlots
)

// series is a kind of number that records are looked up by.
type series segmentlog.Term

const (
	heights series = iota
	batches
	disputedBatches
	disputes
	tradedMarkets
	withdrawals
	deposits // by their numbers in the inbox
	soldWithdrawals
)

func (s series) term(number uint64) segmentlog.Term {
	return numberTerms | (segmentlog.Term(s)<<32|segmentlog.Term(uint32(number)))<<fineBits
}

func accountTerm(account uint64, slot uint8) segmentlog.Term {
	return accountTerms | segmentlog.Term(account<<slotBits|uint64(slot))<<fineBits&(1<<valueBits-1)
}

func slotOf(asset uint16) uint8 { return uint8(asset % assetSlots) }

func idTerm(id merkle.Hash) segmentlog.Term {
	return idTerms | segmentlog.Term(binary.BigEndian.Uint64(id[:])>>(64-valueBits))
}

func sequenceTerm(key, sequence uint64) segmentlog.Term { return hashedTerm(key, sequence>>runBits) }

// releasedSequenceTerm is what releases before 0.3.0 indexed.
func releasedSequenceTerm(key, sequence uint64) segmentlog.Term { return hashedTerm(key, sequence) }

func hashedTerm(owner, number uint64) segmentlog.Term {
	const odd = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	mixed := owner*odd ^ number
	return sequenceTerms | segmentlog.Term((mixed^mixed>>32)*odd>>(64-valueBits))
}

// indexer finds a record's terms.
type indexer struct {
	chain frame.ChainID
	page  page
	// recent drops most repeats within a page. Busy accounts make them common.
	recent [1 << 10]segmentlog.Term
}

// termsOf returns an indexer that any number of goroutines may call.
func termsOf(chain frame.ChainID) segmentlog.Indexer {
	spare := sync.Pool{New: func() any { return &indexer{chain: chain} }}
	return func(dst []segmentlog.Term, r *segmentlog.Record) ([]segmentlog.Term, error) {
		x := spare.Get().(*indexer)
		defer spare.Put(x)
		return x.terms(dst, r)
	}
}

func (x *indexer) terms(dst []segmentlog.Term, r *segmentlog.Record) ([]segmentlog.Term, error) {
	switch {
	case r.Kind == pageRecord:
		if err := x.page.decode(r); err != nil {
			return nil, err
		}
		return x.pageTerms(dst), nil
	case r.Kind == deedsRecord:
		return deedTerms(dst, r)
	case r.Kind == tallyRecord:
		t, err := decodeTally(r)
		return append(dst, tallyTerm(t.Level)), err
	case r.Kind == segmentlog.BlockEnd:
		return append(dst, heights.term(r.Height)), nil
	case r.Kind > disputeRecord || len(r.Payload) < batchPrefixBytes:
		return nil, fmt.Errorf("history: %w: block %d has a record of kind %d and %d bytes", disk.ErrDamaged, r.Height, r.Kind, len(r.Payload))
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

func (x *indexer) pageTerms(dst []segmentlog.Term) []segmentlog.Term {
	clear(x.recent[:])
	once := func(term segmentlog.Term) {
		// Stored inverted, so that no term equals an empty place.
		if seen := &x.recent[uint64(term)*0x9e3779b97f4a7c15>>54]; *seen != ^term {
			*seen, dst = ^term, append(dst, term)
		}
	}
	for i := range x.page.txs {
		tx := &x.page.txs[i]
		if tx.inboxNumber != 0 {
			dst = append(dst, deposits.term(tx.inboxNumber))
		}
		if !tx.signed() {
			continue
		}
		if dst = append(dst, idTerm(x.page.id(tx, x.chain))); tx.effect == api.Effect_EFFECT_APPLIED {
			dst = append(dst, sequenceTerm(tx.key, tx.sequence))
		}
		// A signer that pays is found by its balance's term.
		if events := x.page.eventsOf(tx); len(events) == 0 || !events[0].changesBalance() || events[0].Account != tx.account {
			once(accountTerm(tx.account, signerSlot))
		}
	}
	for i := range x.page.events {
		switch v := &x.page.events[i]; v.Kind {
		case exchange.Credited, exchange.Debited:
			once(accountTerm(v.Account, slotOf(v.Asset)))
		case exchange.EarmarkNoted:
			if v.isNote() {
				once(accountTerm(v.Account, slotOf(v.Asset)))
			}
		case exchange.Filled:
			once(tradedMarkets.term(uint64(v.Market)))
		case exchange.Cancelled:
			if v.Account != x.page.txs[v.tx].account { // a stranger has met an order that had ended
				once(accountTerm(v.Account, signerSlot))
			}
		case exchange.Withdrew:
			dst = append(dst, withdrawals.term(v.After))
		}
	}
	x.page.orderTerms(once)
	return dst
}
