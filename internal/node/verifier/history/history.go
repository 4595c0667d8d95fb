// Package history remembers what replay did, for lookups, statements and feeds.
//
// The state says what is, and history says how it came to be. None of it is
// needed to check a root or win a duel, and all of it can be made again from
// the ledger's blocks. So it is written after replay and apart from it. Only the
// latest stays on the node's disk, and the rest moves to an archive, as package volumes describes.
//
// A block becomes a few records in a [segmentlog.Log]:
//
//	pages     up to 256 transactions each: bodies, outcomes and events, but no signatures
//	batches   the story of each batch that the block made final
//	deeds     the withdrawals that it sold, and the sold ones that it paid
//	tallies   each market's trades in the block, and in each interval that ended before it
//	summary   the block's rates and slots
//
// A page is indexed by its transactions' ids and sequence numbers, and by the
// balances and orders that it changed. To find a transaction is to look a short hash of
// its id up in each index, read the one page that matches, and hash its bodies.
// Feeds read the same pages in order, so a feed holds no queue: its whole state
// is the number of the next transaction, which means the same on every node.
package history

import (
	"context"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
)

// Position is a point between two ledger blocks.
type Position = segmentlog.Position

// ErrDropped means that what was asked for is older than the oldest block kept.
var ErrDropped = segmentlog.ErrDropped

// ErrArchived means that a read needs the archive, and that its view is not from [View.WithArchive].
var ErrArchived = segmentlog.ErrArchived

// The kinds of record, besides [segmentlog.BlockEnd], which holds the summary.
const (
	pageRecord segmentlog.Kind = iota + 1
	batchRecord
	disputeRecord
	deedsRecord
	tallyRecord
)

// ListedRoots is the most roots that a batch has in a list of batches.
const ListedRoots = 16

// Block is one replayed ledger block.
type Block struct {
	// Summary has the height, the time and the run of transaction numbers.
	// [Store.Append] fills in its counts of operations and trades.
	Summary *api.BlockSummary
	Batch   uint64 // that its frames belong to
	Frames  []frame.Placed
	// SigningID is that of Frames, unless it is the chain's id.
	SigningID *frame.ChainID
	Results   *exchange.Recorder // of running Frames; nil if there are none
	Decided   []*api.GetDisputeResponse
	Deeds     []ledger.Bought
}

func (b *Block) before() Position { return positionBefore(b.Summary) }

func positionBefore(b *api.BlockSummary) Position {
	return Position{Height: b.Height - 1, Transactions: b.FirstTransaction}
}

func positionAfter(b *api.BlockSummary) Position {
	return Position{Height: b.Height, Transactions: b.FirstTransaction + uint64(b.Transactions)}
}

// encode returns all of a block's records, which last until the next call.
func (e *blockEncoder) encode(b *Block) ([]segmentlog.Record, error) {
	summary, before := b.Summary, b.before()
	records, next := e.pages(b)
	after := segmentlog.Record{Height: summary.Height, First: before.Transactions + uint64(summary.Transactions)}
	if next != after.First {
		return nil, fmt.Errorf("block %d has %d transactions by the ledger's count and %d by replay's",
			summary.Height, summary.Transactions, next-before.Transactions)
	}
	var err error
	for _, story := range b.Decided {
		if records, err = appendStory(records, after, story); err != nil {
			return nil, err
		}
	}
	records = e.tallier.append(appendDeedRecords(records, after, b.Deeds), after, b)
	return appendMessage(records, after, segmentlog.BlockEnd, nil, summary)
}

// appendMessage adds a record at the position of another.
func appendMessage(records []segmentlog.Record, at segmentlog.Record, kind segmentlog.Kind, prefix []byte, message proto.Message) (_ []segmentlog.Record, err error) {
	at.Kind = kind
	at.Payload, err = proto.MarshalOptions{}.MarshalAppend(prefix, message)
	return append(records, at), err
}

func appendStory(records []segmentlog.Record, at segmentlog.Record, story *api.GetDisputeResponse) ([]segmentlog.Record, error) {
	records, err := appendMessage(records, at, batchRecord, batchPrefix(story.Batch), Listed(story.Batch))
	if err != nil {
		return nil, err
	}
	return appendMessage(records, at, disputeRecord, batchPrefix(story.Batch), story)
}

// A batch's records start with its number and its count of invalid roots, for the indexer.
const batchPrefixBytes = 12

func batchPrefix(b *api.Batch) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, b.Number), b.InvalidRoots)
}

// Listed returns a copy of b with no more than [ListedRoots] roots.
func Listed(b *api.Batch) *api.Batch {
	listed := proto.CloneOf(b)
	listed.Roots = listed.Roots[:min(len(listed.Roots), ListedRoots)]
	return listed
}

// View is history at one moment. It never changes, and any goroutine may read it.
type View struct {
	*segmentlog.View
	chain frame.ChainID
}

// WithArchive returns a view that may wait for the archive until ctx ends. Any other gives [ErrArchived] in place of that.
// If before is not nil, it is called first each time, and its error ends the read.
func (v View) WithArchive(ctx context.Context, before func() error) View {
	v.View = v.View.WithArchive(ctx, before)
	return v
}

// Between returns a view whose reads look only in the blocks after one height and through another.
func (v View) Between(after, through uint64) View {
	v.View = v.View.Between(after, through)
	return v
}
