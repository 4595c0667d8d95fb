package history

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// ErrNotFound means that no block in the view has what was asked for.
var ErrNotFound = errors.New("not in this node's history")

// LacksTransactions reports whether any was posted before the view starts.
func (v View) LacksTransactions() bool { return v.Start().Transactions > 0 }

// ByNumber returns the transaction at a place in the posted order.
func (v View) ByNumber(number uint64) (*api.Transaction, error) {
	for p, err := range pages(v.AroundTransaction(number).Scan(number)) {
		if err != nil {
			return nil, err
		}
		return p.transaction(v.chain, p.indexFrom(number)), nil
	}
	return nil, ErrNotFound
}

// BySequence returns the transaction that used up a key's sequence number.
func (v View) BySequence(key, sequence uint64, forced bool) (*api.Transaction, error) {
	find := func(search func(low, high segmentlog.Term) segmentlog.Records, term segmentlog.Term) (*api.Transaction, error) {
		return v.first(search(term, term), func(_ *page, tx *entry) bool {
			return tx.signed() && tx.effect == api.Effect_EFFECT_APPLIED &&
				tx.key == key && tx.sequence == sequence && (tx.kind == frame.Forced) == forced
		})
	}
	tx, err := find(v.FindAnywhere, sequenceTerm(key, sequence))
	outdated := v.Outdated()
	if outdated == nil || !errors.Is(err, ErrNotFound) {
		return tx, err
	}
	if tx, err := find(outdated.FindNewest, releasedSequenceTerm(key, sequence)); !errors.Is(err, ErrNotFound) {
		return tx, err
	}
	return find(outdated.FindNewest, sequenceTerm(key, sequence)) // one may have left for the archive between the two searches
}

// Deposit returns the deposit that had a number in the ledger's inbox.
func (v View) Deposit(inboxNumber uint64) (*api.Transaction, error) {
	return v.newest(deposits.term(inboxNumber), func(_ *page, tx *entry) bool { return tx.inboxNumber == inboxNumber })
}

// ByID returns the transaction with an id: the copy that was applied if there
// is one, and otherwise the newest.
func (v View) ByID(id merkle.Hash) (*api.Transaction, error) {
	tx, err := v.newest(idTerm(id), func(p *page, tx *entry) bool { return tx.signed() && p.id(tx, v.chain) == id })
	if err != nil || tx.Effect == api.Effect_EFFECT_APPLIED {
		return tx, err
	}
	// An operator can post any number of copies, so they are not searched one by one.
	applied, err := v.BySequence(tx.Key, tx.Sequence, tx.Route == api.Route_ROUTE_FORCED)
	if errors.Is(err, ErrNotFound) || err == nil && applied.Id != tx.Id {
		return tx, nil
	}
	return applied, err
}

func (v View) newest(term segmentlog.Term, match func(*page, *entry) bool) (*api.Transaction, error) {
	return v.first(v.FindAnywhere(term, term), match)
}

// first returns the last transaction that matches, in the first page that has one.
func (v View) first(records segmentlog.Records, match func(*page, *entry) bool) (*api.Transaction, error) {
	for p, err := range pages(records) {
		if err != nil {
			return nil, err
		}
		for i := len(p.txs) - 1; i >= 0; i-- {
			if match(p, &p.txs[i]) {
				return p.transaction(v.chain, i), nil
			}
		}
	}
	return nil, ErrNotFound
}

// Withdrawal returns a withdrawal and the transaction that made it.
func (v View) Withdrawal(number uint64) (*api.Payout, *api.Transaction, error) {
	for p, err := range pages(v.FindAnywhere(withdrawals.term(number), withdrawals.term(number))) {
		if err != nil {
			return nil, nil, err
		}
		for i := range p.events {
			if e := &p.events[i]; e.Kind == exchange.Withdrew && e.After == number {
				tx := p.transaction(v.chain, e.tx)
				return tx.Operations[e.Op].Withdrawal, tx, nil
			}
		}
	}
	return nil, nil, ErrNotFound
}

// WithdrawalsThrough returns how many had been made by the end of a block. That must be from least to most.
func (v View) WithdrawalsThrough(height, least, most uint64) (uint64, error) {
	for least < most {
		middle := least + (most-least)/2
		made, err := v.heightOfWithdrawal(middle)
		switch {
		case made == 0:
			return 0, cmp.Or(err, ErrDropped)
		case made <= height:
			least = middle + 1
		default:
			most = middle
		}
	}
	return least, nil
}

// Blocks returns the summaries that are kept of the blocks from first to last.
func (v View) Blocks(first, last uint64) ([]*api.BlockSummary, error) {
	return messages[api.BlockSummary](v.Between(max(first, 1)-1, last).numbered(heights, first, last), 0, int(last-first+1))
}

// Batches returns the newest limit of the final batches from first to last
// that are kept, oldest first. If disputed is set, it takes only those that had an invalid root.
func (v View) Batches(first, last uint64, disputed bool, limit int) ([]*api.Batch, error) {
	s := batches
	if disputed {
		s = disputedBatches
	}
	var found []*api.Batch // the newest first
	limit = int(min(uint64(limit), last-first+1))
	for r, err := range v.numbered(s, first, last) {
		var b *api.Batch
		if err == nil {
			b, err = message[api.Batch](r, batchPrefixBytes)
		}
		if err != nil {
			return nil, err
		}
		// A story may be stored before or after the block that decided it, and more than once.
		if at, seen := slices.BinarySearchFunc(found, b, func(x, y *api.Batch) int { return cmp.Compare(y.Number, x.Number) }); !seen {
			found = slices.Insert(found, at, b)[:min(len(found)+1, limit)]
		}
		if len(found) < limit {
			continue
		} else if found[limit-1].Number+uint64(limit) > last {
			break
		}
		stored, err := v.Blocks(r.Height, r.Height)
		if err != nil {
			return nil, err
		} else if len(stored) > 0 && stored[0].FinalBatch <= found[limit-1].Number {
			break
		}
	}
	slices.Reverse(found)
	return found, nil
}

// Dispute returns the story of a final batch.
func (v View) Dispute(batch uint64) (*api.GetDisputeResponse, error) {
	found, err := messages[api.GetDisputeResponse](v.numbered(disputes, batch, batch), batchPrefixBytes, 1)
	if err != nil {
		return nil, err
	} else if len(found) == 0 {
		return nil, ErrNotFound
	}
	return found[0], nil
}

func (v View) numbered(s series, first, last uint64) iter.Seq2[*segmentlog.Record, error] {
	if last = min(last, 1<<32-1); first > last {
		return func(func(*segmentlog.Record, error) bool) {}
	}
	return v.FindNewest(s.term(first), s.term(last))
}

func only(records segmentlog.Records, wanted func(*segmentlog.Record) bool) segmentlog.Records {
	return func(yield func(*segmentlog.Record, error) bool) {
		for r, err := range records {
			if (err != nil || wanted(r)) && !yield(r, err) {
				return
			}
		}
	}
}

// messageOf is a pointer to a message.
type messageOf[T any] interface {
	*T
	proto.Message
}

func message[T any, M messageOf[T]](r *segmentlog.Record, prefix int) (M, error) {
	decoded := M(new(T))
	if err := proto.Unmarshal(r.Payload[min(prefix, len(r.Payload)):], decoded); err != nil {
		return nil, fmt.Errorf("history of block %d: %w: %w", r.Height, disk.ErrDamaged, err)
	}
	return decoded, nil
}

// messages decodes up to limit records that come newest first, and returns them oldest first.
func messages[T any, M messageOf[T]](records segmentlog.Records, prefix, limit int) (found []M, _ error) {
	for r, err := range records {
		var decoded M
		if err == nil {
			decoded, err = message[T, M](r, prefix)
		}
		if err != nil {
			return nil, err
		}
		found = append(found, decoded)
		if len(found) >= limit { // looking for one more could take the archive
			break
		}
	}
	slices.Reverse(found)
	return found, nil
}
