package history

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
	"github.com/tidewell/quayside/internal/sys/archive"
)

// adoptedTransactions make a gap worth a lender's files, which come whole. A smaller one is sent block by block.
const adoptedTransactions = 100_000_000

// Lender is another verifier, whose word is taken for history until a [Checker] has computed the same.
type Lender interface {
	volumes.Peer
	Catalog(context.Context) (Catalog, error)
	// Blocks yields the records of a span's first blocks, of at least one. They belong to the caller.
	Blocks(context.Context, Gap) iter.Seq2[segmentlog.Record, error]
	// LowestStory is [View.LowestStory].
	LowestStory(ctx context.Context, after, below uint64) (uint64, error)
	// Story returns a final batch's, as history has it.
	Story(ctx context.Context, batch uint64) (*api.GetDisputeResponse, error)
}

// Catalog is what a lender has: some blocks, and the files of its archive that have the older ones.
type Catalog struct {
	Held segmentlog.Spans
	Refs []volumes.Ref
}

// Catalog returns what the store can lend.
func (s *Store) Catalog() Catalog {
	c := Catalog{Held: s.View().Sound()}
	if s.archiver != nil {
		c.Refs = s.archiver.library.Own()
	}
	return c
}

// ReadFile reads from one of the files that a catalog leads to.
func (s *Store) ReadFile(ctx context.Context, f archive.File, offset, size int64) ([]byte, error) {
	if s.archiver == nil {
		return nil, volumes.ErrForeign
	}
	return s.archiver.library.ReadFile(ctx, f, offset, size)
}

// borrow fills some of the gaps from the first lender that can.
func (a *archiver) borrow(ctx context.Context) (bool, error) {
	a.borrowing.Lock()
	defer a.borrowing.Unlock()
	if len(a.Lenders) == 0 || a.library.Distrusts() {
		return false, nil
	} else if len(a.store.Gaps()) == 0 {
		return false, a.borrowStories(ctx)
	}
	var failure error
	for range a.Lenders {
		o, err := volumes.Ask(ctx, &a.rota, a.Lenders, a.offerOf)
		if refusal, refused := errors.AsType[*lenderError](err); refused {
			return false, refusal
		} else if err != nil {
			break
		}
		if err := a.take(ctx, o); err != nil {
			failure = &lenderError{o.lender, err}
			a.rota.Pass()
			continue
		}
		return true, nil
	}
	return false, failure
}

type lenderError struct {
	lender Lender
	cause  error
}

func (e *lenderError) Error() string {
	return fmt.Sprintf("history cannot be had from %v: %v", e.lender, e.cause)
}

func (e *lenderError) Unwrap() error { return e.cause }

// offer is a span that a lender has, and the store lacks.
type offer struct {
	lender Lender
	span   Gap
	refs   []volumes.Ref
}

var errNoOffer = errors.New("it has none of the blocks that are lacking")

func (a *archiver) offerOf(ctx context.Context, lender Lender) (offer, error) {
	offered, err := lender.Catalog(ctx)
	if err != nil {
		return offer{}, &lenderError{lender, err}
	}
	for _, gap := range a.store.Gaps() {
		if held := offered.Held.Within(gap); len(held) > 0 {
			return offer{lender, held[0], offered.Refs}, nil
		}
	}
	return offer{}, errNoOffer
}

func (a *archiver) take(ctx context.Context, o offer) error {
	if adopted, err := a.adopt(o.refs, o.span); adopted || err != nil {
		return err
	}
	filler := a.store.log.Load().Filler()
	return errors.Join(a.fetch(ctx, o.lender, o.span, filler), filler.Flush())
}

// adopt takes those of a lender's files that have a span's blocks.
func (a *archiver) adopt(refs []volumes.Ref, span Gap) (bool, error) {
	if span.From.Height > 0 && span.To.Transactions-span.From.Transactions < adoptedTransactions {
		return false, nil
	}
	refs = volumes.Within(refs, segmentlog.Spans{span}.Without(a.library.Archived().Spans))
	if len(refs) == 0 {
		return false, nil
	}
	return true, a.library.Adopt(refs)
}

// fetch fills in the first blocks of a span.
func (a *archiver) fetch(ctx context.Context, lender Lender, span Gap, filler *segmentlog.Filler) error {
	if err := a.library.Trust(span); err != nil {
		return err
	}
	at, next := span.From, span.From.Transactions
	var block []segmentlog.Record
	for r, err := range lender.Blocks(ctx, span) {
		if err != nil {
			return err
		}
		ends := r.Kind == segmentlog.BlockEnd
		last := ends && r.Height == span.To.Height
		if !span.Has(r.Height) || r.Height != at.Height+1 || r.First != next || r.Next() > span.To.Transactions || ends && r.Count > 0 || last && next != span.To.Transactions {
			return fmt.Errorf("its block %d does not fit between %+v and %+v", r.Height, at, span.To)
		}
		block, next = append(block, r), r.Next()
		if ends {
			if err := filler.Append(at, block); err != nil {
				return err
			}
			at, block = Position{Height: r.Height, Transactions: next}, block[:0]
		}
	}
	if at == span.From {
		return errors.New("it sent no block")
	}
	return a.Node.GiveWay(ctx)
}
