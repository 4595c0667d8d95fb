package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/audit/model"
	"github.com/tidewell/quayside/internal/user/network"
)

const callsAhead, blocksAhead = 1024, 4

// Record is all that an audit sees.
type Record struct {
	Genesis *genesis.Genesis
	Opening []byte
	Calls   iter.Seq2[Call, error] // it is read twice
	Blocks  iter.Seq2[Block, error]
}

// Open returns the record in dir.
func Open(dir string) (Record, error) {
	n, err := network.Load(dir)
	if err != nil {
		return Record{}, fmt.Errorf("%s holds no record: %w", dir, err)
	}
	opening, err := readOpening(dir, n.Genesis)
	return Record{Genesis: n.Genesis, Opening: opening, Calls: Calls(dir), Blocks: Blocks(dir, n.Genesis)}, err
}

// JudgeDir audits the record in dir.
func JudgeDir(ctx context.Context, dir string) (*Report, error) {
	record, err := Open(dir)
	if err != nil {
		return nil, err
	}
	return Judge(ctx, record)
}

// judge holds what the passes share.
type judge struct {
	*Report
	genesis  *genesis.Genesis
	chain    frame.ChainID // that the block or the call in hand signs
	seen     history
	exchange *model.Exchange
	hasher   hasher

	reads    map[uint64][]Call // of state, by the height that they name
	order    postedOrder
	game     disputes
	money    books
	talk     receipts
	clock    timeline
	books    bookFeeds
	sieve    filters
	lists    lists
	hints    previews
	bad      hostility
	proofs   map[uint64][]Call // by the batch that they name
	names    []string          // of outcomes, by a feed's code
	accepted int               // receipts that said so
}

// Judge audits a record. An error means that it could not be judged at all.
func Judge(ctx context.Context, record Record) (*Report, error) {
	g := record.Genesis
	j := &judge{
		Report: newReport(), genesis: g, seen: history{signingID: g.ID()}, reads: map[uint64][]Call{},
		order: postedOrder{ends: []int{0}}, game: newDisputes(g), money: newBooks(g), talk: newReceipts(), clock: newTimeline(),
		books: bookFeeds{}, sieve: newFilters(), lists: newLists(), hints: previews{readers: map[string]*previewReader{}}, proofs: map[uint64][]Call{},
	}
	j.bad.chunks, record.Calls = map[merkle.Hash]bool{}, trusted(record.Calls)
	var modelErr, hasherErr error
	j.exchange, modelErr = openModel(g, record.Opening)
	j.hasher, hasherErr = openHasher(g, record.Opening)
	if err := errors.Join(modelErr, hasherErr); err != nil {
		return nil, err
	}
	if err := each(ctx, record.Calls, callsAhead, j.collect); err != nil {
		return nil, err
	}
	j.order.txs = make([]posted, 0, j.accepted+j.accepted/16) // growing it would need twice the memory
	j.exchange.Changed = j.sieve.changed
	j.checkReadsAt(0)
	j.checkProofsOf(0)
	j.checkBookFeeds()
	if err := each(ctx, record.Blocks, blocksAhead, j.block); err != nil {
		return nil, err
	}
	if err := j.seen.check(); err != nil {
		return nil, err
	}
	if j.exchange.Lost {
		return nil, errors.New("a cancel_all answered `more`, and the documents do not say which orders it removed")
	}
	j.endOfBlocks()
	j.chain = j.seen.signingID
	if err := each(ctx, record.Calls, callsAhead, j.call); err != nil {
		return nil, err
	}
	j.endOfReceipts()
	j.endOfPreviews()
	return j.Report, nil
}

// each decodes on another core, up to that many items ahead of their use.
func each[T any](ctx context.Context, all iter.Seq2[T, error], ahead int, use func(T)) error {
	items := make(chan T, ahead)
	var failed error
	go func() {
		defer close(items)
		for item, err := range all {
			if failed = cmp.Or(err, context.Cause(ctx)); failed != nil {
				return
			}
			items <- item
		}
	}()
	for item := range items {
		use(item)
	}
	return failed
}

// positioned is a verifier's answer to a read.
type positioned interface {
	GetPosition() *api.Position
	GetFreshness() *api.Freshness
}

// collect is the first pass.
func (j *judge) collect(c Call) {
	j.Calls++
	j.bad.collect(c)
	j.seen.collect(c)
	j.sieve.collect(c.Request)
	if request, ok := c.Request.(*api.FindKeysRequest); ok {
		j.lists.keys[publicKeyIn(request)] = nil
	}
	switch response := c.Response.(type) {
	case *api.SubmitResponse:
		for _, receipt := range response.GetReceipts() {
			if receipt.GetStatus() == api.Receipt_ACCEPTED {
				j.accepted++
			}
		}
	case *api.WatchBookResponse:
		j.books.collect(c, response)
	case *api.ProveBalanceResponse:
		j.proofs[response.GetBatch()] = append(j.proofs[response.GetBatch()], c)
	case *api.GetChainResponse:
		j.names = response.GetOutcomeNames()
	case *api.NextSequenceResponse:
		request, _ := c.Request.(*api.NextSequenceRequest)
		for _, key := range request.GetKeys() {
			j.talk.asked[key] = nil
		}
	case *api.LedgerGetStatusResponse:
		j.reads[response.GetHeight()] = append(j.reads[response.GetHeight()], c)
		j.clock.noteStatus(c, response)
	case positioned:
		height := response.GetPosition().GetHeight()
		j.reads[height] = append(j.reads[height], c)
	}
}

// block is the second pass.
func (j *judge) block(b Block) {
	j.Blocks = b.Height
	j.chain = b.SigningID
	j.restore(b)
	j.checkBlock(b)
	j.checkInbox(b)
	j.BadFrames += j.bad.mark(b)
	j.replay(b)
	j.checkSales(b)
	j.checkPayouts(b)
	j.checkGame(b)
	j.money.state = b.State
	j.summarise(b)
	j.checkReadsAt(b.Height)
}

func (j *judge) endOfBlocks() {
	j.Transactions, j.Crowded = len(j.order.txs), j.exchange.Crowded
	for height, calls := range j.reads {
		id := ReadsTrue
		if _, ledger := calls[0].Response.(*api.LedgerGetStatusResponse); ledger {
			id = OneLedger
		}
		j.violate(id, "%v answered from block %d, and the ledger ends at %d", calls[0], height, j.Blocks)
	}
}

// call is the third pass.
func (j *judge) call(c Call) {
	switch request := c.Request.(type) {
	case *api.SubmitRequest:
		j.checkSubmit(c, request)
	case *api.LedgerSubmitRequest:
		j.checkLedgerSubmit(c, request)
	case *api.GetTransactionRequest:
		j.checkLookup(c, request)
	}
	switch response := c.Response.(type) {
	case *api.PostedMark:
		j.takeMark(c, response)
	case *api.NextSequenceResponse:
		j.checkNext(c, response)
	case *api.WatchOutcomesResponse:
		j.checkOutcomesFeed(c, response)
	case *api.WatchTransactionsResponse:
		j.checkTransactionsFeed(c, response)
	case *api.WatchTradesResponse:
		j.checkTradesFeed(c, response)
	case *api.WatchBookResponse:
		j.span(c, BooksFollow, as[*api.WatchBookRequest](c.Request).GetFrom(), response.GetNext(), response.GetHeight())
	case *api.ProvisionalUpdate:
		j.checkPreview(c, response)
	case *api.ProveBalanceResponse:
		j.checkProofIsFinal(c, response)
	case *api.ListBatchesResponse:
		j.checkBatches(c, response)
	case *api.LedgerGetStatusResponse:
		j.clock.heights.raise(c.Ended, response.GetHeight())
	}
	j.checkTimes(c)
}
