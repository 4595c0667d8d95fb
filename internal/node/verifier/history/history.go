// Package history remembers what replay did, for lookups, statements and feeds.
//
// The state says what is, and history says how it came to be. None of it is
// needed to check a root or win a duel, and all of it can be made again from
// the ledger's blocks. So it is written after replay and apart from it, and
// only as much is kept as fits a budget of disk.
//
// A block becomes a few records in a [segmentlog.Log]:
//
//	pages     up to 256 transactions each: bodies, outcomes and events, but no signatures
//	batches   the story of each batch that the block made final
//	deeds     the withdrawals that it sold, and the sold ones that it paid
//	summary   the block's rates and slots
//
// A page is indexed by its transactions' ids and sequence numbers, and by the
// balances that it changed. To find a transaction is to look a short hash of
// its id up in each segment, read the one page that matches, and hash its bodies.
// Feeds read the same pages in order, so a feed holds no queue: its whole state
// is the number of the next transaction, which means the same on every node.
package history

import (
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

// The kinds of record, besides [segmentlog.BlockEnd], which holds the summary.
const (
	pageRecord segmentlog.Kind = iota + 1
	batchRecord
	disputeRecord
	deedsRecord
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

func (b *Block) before() Position {
	return Position{Height: b.Summary.Height - 1, Transactions: b.Summary.FirstTransaction}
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
	add := func(kind segmentlog.Kind, prefix []byte, message proto.Message) {
		if record := after; err == nil {
			record.Kind = kind
			record.Payload, err = proto.MarshalOptions{}.MarshalAppend(prefix, message)
			records = append(records, record)
		}
	}
	for _, story := range b.Decided {
		add(batchRecord, batchPrefix(story.Batch), Listed(story.Batch))
		add(disputeRecord, batchPrefix(story.Batch), story)
	}
	records = appendDeedRecords(records, after, b.Deeds)
	add(segmentlog.BlockEnd, nil, summary)
	return records, err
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
