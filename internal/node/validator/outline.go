package validator

import (
	"context"
	"errors"
	"fmt"
	"io"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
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
	done, err := s.headerLoads.Take(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	if outline, kept := s.outlines.Get(r.Height); kept { // all who waited for the block woke together
		return outline, nil
	}
	outline := new(api.LedgerGetOutlineResponse)
	err = s.store.stream(int64(r.Height), func(record storedRecord) error {
		encoded := make([]byte, record.size)
		if _, err := io.ReadFull(record, encoded); err != nil {
			return err
		}
		return fillOutline(outline, encoded)
	})
	if errors.Is(err, errPruned) {
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("%w; its oldest is %d", err, s.store.oldestHeight()))
	} else if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, s.readFailed(err))
	}
	s.outlines.Add(r.Height, outline)
	return outline, nil
}

func fillOutline(outline *api.LedgerGetOutlineResponse, encoded []byte) error {
	record, err := signed.DecodeRecord(encoded)
	if err != nil {
		return err
	}
	outline.SignedHeader = signed.EncodeHeader(&record.Block.Header, record.Commit)
	for _, tx := range record.Block.Txs {
		outline.Hashes = append(outline.Hashes, tx.Hash())
		outline.InboxItems = append(outline.InboxItems, uint32(ledger.InboxItemsOf(tx)))
	}
	return nil
}
