package validator

import (
	"context"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
)

// keptOutlines, of about 20 KB each, spare hashing a block again for each sender.
const keptOutlines = 256

type outlines = lru.Cache[uint64, *api.LedgerGetOutlineResponse]

func newOutlines() *outlines {
	cache, _ := lru.New[uint64, *api.LedgerGetOutlineResponse](keptOutlines) // it fails only for no size
	return cache
}

func (s *service) GetOutline(ctx context.Context, r *api.LedgerGetOutlineRequest) (*api.LedgerGetOutlineResponse, error) {
	if err := s.awaitBlock(ctx, r.Height); err != nil {
		return nil, err
	}
	if outline, kept := s.outlines.Get(r.Height); kept {
		return outline, nil
	}
	var outline *api.LedgerGetOutlineResponse
	height := int64(r.Height)
	err := s.either(height, s.readArchived(ctx, height, false, func(b *oldblocks.Block) error {
		outline = outlineOf(b.Record)
		return nil
	}), func() (err error) {
		outline, err = s.outlineOnDisk(ctx, r.Height)
		return err
	})
	if err != nil {
		return nil, s.refusal(err, connect.CodeOutOfRange)
	}
	return outline, nil
}

func (s *service) outlineOnDisk(ctx context.Context, height uint64) (*api.LedgerGetOutlineResponse, error) {
	done, err := s.headerLoads.Take(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	if outline, kept := s.outlines.Get(height); kept { // all who waited for the block woke together
		return outline, nil
	}
	record, err := s.store.record(int64(height))
	if err != nil {
		return nil, err
	}
	outline := outlineOf(record)
	s.outlines.Add(height, outline)
	return outline, nil
}

func outlineOf(record *signed.Record) *api.LedgerGetOutlineResponse {
	outline := new(api.LedgerGetOutlineResponse)
	outline.SignedHeader = signed.EncodeHeader(&record.Block.Header, record.Commit)
	for _, tx := range record.Block.Txs {
		outline.Hashes = append(outline.Hashes, tx.Hash())
		outline.InboxItems = append(outline.InboxItems, uint32(ledger.InboxItemsOf(tx)))
	}
	return outline
}
