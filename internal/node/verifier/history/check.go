package history

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// ErrFalse means that history which was taken on another's word is not what replay gives. None of it is then read any more.
var ErrFalse = errors.New("history that was taken on trust is false")

// Checker compares the blocks that a store has on another's word with a replay of them, for one goroutine.
type Checker struct {
	store   *Store
	encoder blockEncoder
	checked segmentlog.Spans // since the last commit
	awaited uint64           // the last batch that it [Checker.Awaits], or 0
}

// Checker returns a checker. A store may have one at a time.
func (s *Store) Checker() *Checker { return &Checker{store: s} }

// Distrusts reports whether history that was taken on trust has ever proved false. The store then takes no more.
func (s *Store) Distrusts() bool { return s.archiver != nil && s.archiver.library.Distrusts() }

// Check compares a block, if that is on trust.
func (c *Checker) Check(ctx context.Context, b *Block) error {
	span, view := Gap{From: positionBefore(b.Summary), To: positionAfter(b.Summary)}, c.store.View().WithArchive(ctx, nil)
	if unchecked, _ := c.store.Borrowed(); !unchecked.Covers(span) {
		return nil
	}
	b = new(*b)
	b.Summary = proto.CloneOf(b.Summary) // encoding adds to its counts
	own, err := digestOf(c.encoder.recordsOf(b))
	if err != nil {
		return err
	}
	stored, err := digestOf(view.Records(span))
	if err == nil && !stored.matches(own) {
		err = fmt.Errorf("%w: block %d differs", ErrFalse, span.To.Height)
	}
	if err == nil {
		err = view.checkTallies(span)
	}
	if err == nil && stored.lastStory > b.Batch {
		err = fmt.Errorf("%w: block %d tells of a batch that was not sealed", ErrFalse, span.To.Height)
	}
	if err != nil {
		return c.fail(err)
	}
	c.checked = c.checked.With(span)
	if stored.lastStory > b.Summary.FinalBatch {
		c.awaited = max(c.awaited, stored.lastStory)
	}
	return nil
}

// CheckStories compares every copy of the stories that a block decided, wherever it is stored, while any history is on trust.
func (c *Checker) CheckStories(ctx context.Context, decided []*api.GetDisputeResponse) error {
	unchecked, _ := c.store.Borrowed()
	view := View{c.store.View().Lasting(), c.store.chain}.WithArchive(ctx, nil)
	for _, story := range decided {
		if len(unchecked) > 0 {
			if err := view.checkStory(story.Batch); err != nil {
				return c.fail(err)
			}
		}
		if story.Batch.Number >= c.awaited {
			c.awaited = 0
		}
	}
	return nil
}

// Awaits reports whether a compared block has the story of a batch that the replay has not yet seen decided.
func (c *Checker) Awaits() bool { return c.awaited != 0 }

func (v View) checkStory(own *api.Batch) error {
	for _, s := range []series{batches, disputes} {
		for r, err := range v.numbered(s, own.Number, own.Number) {
			if err != nil {
				return err
			}
			if told, ok := batchIn(r); !ok || !sameRoots(told, own) {
				return fmt.Errorf("%w: batch %d differs", ErrFalse, own.Number)
			}
		}
	}
	return nil
}

// batchIn returns the batch of either of a story's records, and whether that is the one that it is indexed as.
func batchIn(r *segmentlog.Record) (*api.Batch, bool) {
	b, err := message[api.Batch](r, batchPrefixBytes)
	if r.Kind == disputeRecord {
		var story *api.GetDisputeResponse
		story, err = message[api.GetDisputeResponse](r, batchPrefixBytes)
		b = story.GetBatch()
	}
	return b, err == nil && b != nil && bytes.HasPrefix(r.Payload, batchPrefix(b))
}

// Commit checks the indexes of the blocks that have been compared, and takes them off trust, unless it awaits a decision.
func (c *Checker) Commit(ctx context.Context) error {
	if len(c.checked) == 0 || c.Awaits() {
		return nil
	}
	checked := c.checked
	c.checked = nil
	return c.fail(c.store.archiver.library.Checked(ctx, checked))
}

// fail disowns all that is on trust, if an error is the lender's fault.
func (c *Checker) fail(err error) error {
	if errors.Is(err, volumes.ErrMalformed) {
		err = fmt.Errorf("%w: %w", ErrFalse, err)
	} else if errors.Is(err, disk.ErrDamaged) {
		err = errors.Join(err, c.store.Mend(err))
	}
	if !errors.Is(err, ErrFalse) {
		return err
	}
	a := c.store.archiver
	a.borrowing.Lock()
	defer a.borrowing.Unlock()
	c.checked = nil
	for _, span := range a.library.Unchecked() {
		if failure := c.store.beside(func(log *segmentlog.Log) error { return log.Reopen(span) }); failure != nil {
			return errors.Join(err, failure)
		}
	}
	return errors.Join(err, a.library.Disown())
}

// digest is what a block's records say, however they are cut into pages.
type digest struct {
	summary   *api.BlockSummary
	lastStory uint64 // the highest batch that it tells of
	// later is of what the first releases did not record, and is zero if the block has none of that.
	core, later [sha256.Size]byte
}

func (d digest) matches(own digest) bool {
	if d.later == [sha256.Size]byte{} {
		d.later = own.later
	}
	if d.summary.InboxPlaced == 0 {
		d.summary.InboxPlaced = own.summary.InboxPlaced
	}
	return d.core == own.core && d.later == own.later && proto.Equal(d.summary, own.summary)
}

func digestOf(records segmentlog.Records) (digest, error) {
	d, core, later := digest{summary: new(api.BlockSummary)}, sha256.New(), sha256.New()
	var p page
	var old, recent []byte
	for r, err := range records {
		if err != nil {
			return d, err
		}
		old, recent = old[:0], recent[:0]
		switch r.Kind {
		case segmentlog.BlockEnd:
			err = proto.Unmarshal(r.Payload, d.summary)
			d.summary.LagBlocks, d.summary.ReplayMs = 0, 0
		case pageRecord:
			err = p.decode(r)
			old, recent = p.appendFacts(old, recent)
		case batchRecord, disputeRecord:
			told, ok := batchIn(r)
			d.lastStory = max(d.lastStory, told.GetNumber())
			if !ok {
				err = ErrFalse
			}
		case deedsRecord:
			old = append(old, r.Payload...)
		}
		if err != nil {
			return d, fmt.Errorf("%w: a record of block %d does not decode", ErrFalse, r.Height)
		}
		core.Write(old)
		if len(recent) > 0 {
			later.Write(recent)
			later.Sum(d.later[:0])
		}
	}
	core.Sum(d.core[:0])
	return d, nil
}

func (p *page) appendFacts(core, later []byte) (_, _ []byte) {
	for i := range p.txs {
		tx := &p.txs[i]
		events := p.eventsOf(tx)
		for _, n := range [...]uint64{
			p.first + uint64(i), uint64(p.timeMs), p.batch, uint64(tx.kind), uint64(tx.effect), tx.account,
			uint64(len(p.signingID)), uint64(len(tx.body)), uint64(len(tx.outcomes)), uint64(len(events)),
		} {
			core = binary.AppendUvarint(core, n)
		}
		core = append(append(append(core, p.signingID...), tx.body...), tx.outcomes...)
		for j := range events {
			core = appendEvent(core, 0, &events[j].Event)
		}
		if tx.signatureTag != nil || tx.inboxNumber != 0 {
			later = append(binary.AppendUvarint(binary.AppendUvarint(later, p.first+uint64(i)), tx.inboxNumber), tx.signatureTag...)
		}
	}
	return core, later
}
