package validator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
)

// maxArchiveReads bounds the requests of each standing that wait for the archive. Each can take 16 MiB.
const maxArchiveReads = 32

// either uses a block where it lies: in the archive, or on the disk. It may move meanwhile.
func (n *node) either(height int64, archived func(oldblocks.Entry) error, onDisk func() error) error {
	if !n.store.keepsAll {
		return onDisk()
	}
	e, listed, err := n.keeper.Find(uint64(height))
	if !listed && err == nil {
		if err := onDisk(); !errors.Is(err, errPruned) {
			return err
		}
		e, listed, err = n.keeper.Find(uint64(height))
	}
	switch {
	case err != nil:
		return err
	case listed:
		return n.keeper.noted(e, archived(e))
	case height >= n.store.oldestHeight():
		n.keeper.filling.wake.Notify()
	}
	return errPruned
}

// noted passes on the result of reading a volume, as a client is told of it.
func (k *keeper) noted(e oldblocks.Entry, err error) error {
	if k.health.note(e, err) {
		k.mending.wake.Notify()
	}
	if err == nil || connect.CodeOf(err) != connect.CodeUnknown {
		return err
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

// record returns any block that the node has, for its own use.
func (n *node) record(ctx context.Context, height int64) (record *signed.Record, err error) {
	err = n.either(height, func(e oldblocks.Entry) error {
		b, err := n.keeper.Read(ctx, e.Volume, uint64(height), false)
		if err == nil {
			record = b.Record
		}
		return err
	}, func() error {
		record, err = n.store.record(height)
		return err
	})
	return record, err
}

// load returns a block to replay. That is in the archive only if the checkpoint was lost, or an older one put back.
func (k *keeper) load(ctx context.Context, height int64) (block ledgerclient.Block, _ error) {
	e, listed, err := k.Find(uint64(height))
	if err != nil {
		return block, err
	}
	if !listed {
		record, err := k.loose.load(height)
		if err == nil {
			block = ledgerclient.NewBlock(record)
			block.Data, err = k.chunks.Load(ledger.References(block.Txs))
		}
		return block, err
	}
	return k.Load(ctx, e.Volume, uint64(height))
}

// readArchived gives a client's request a seat of its own kind, so that a slow archive keeps nobody from a recent block.
func (n *node) readArchived(ctx context.Context, height int64, withData bool, use func(*oldblocks.Block) error) func(oldblocks.Entry) error {
	return func(e oldblocks.Entry) error {
		leave, err := n.archiveReads.Take(ctx)
		if err != nil {
			return err
		}
		defer leave()
		b, err := n.keeper.Read(ctx, e.Volume, uint64(height), withData)
		if err != nil {
			return err
		}
		return use(b)
	}
}

// refusal is what a client is told of a block that it cannot have.
func (n *node) refusal(err error, pruned connect.Code) *connect.Error {
	if refusal, ok := errors.AsType[*connect.Error](err); ok {
		return refusal
	} else if errors.Is(err, errPruned) {
		return connect.NewError(pruned, fmt.Errorf("%w; its oldest is %d", err, n.store.oldestHeight()))
	} else if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return connect.NewError(connect.CodeDeadlineExceeded, err)
	}
	return connect.NewError(connect.CodeUnavailable, n.readFailed(err))
}

// refuse is [node.refusal] for a download.
func (n *node) refuse(w http.ResponseWriter, err error) {
	if err == nil || w.Header().Get("Content-Length") != "" { // the reader sees an answer that is cut short
		return
	}
	refusal, status := n.refusal(err, connect.CodeNotFound), http.StatusServiceUnavailable
	if refusal.Code() == connect.CodeNotFound {
		status = http.StatusGone
	} else if refusal.Code() == connect.CodeResourceExhausted {
		status = http.StatusTooManyRequests
	}
	http.Error(w, refusal.Message(), status)
}

func (n *node) sendArchived(w http.ResponseWriter, b *oldblocks.Block, withData bool) error {
	record := storedRecord{bytes.NewReader(b.Encoded), len(b.Encoded), b.Labels}
	if !withData || len(b.Labels) == 0 {
		n.send(w, record.size, record)
	} else if n.beginWithData(w, record) {
		return b.Chunks(func(d *ledger.Data) bool { return n.sendData(w, d) })
	}
	return nil
}

// sendArchivedChunk reports whether it has answered.
func (n *node) sendArchivedChunk(w http.ResponseWriter, r *http.Request, number uint64, hash merkle.Hash) bool {
	e, listed, err := n.keeper.FindChunk(number)
	if !listed || !n.store.keepsAll {
		n.refuse(w, err)
		return err != nil
	}
	leave, err := n.archiveReads.Take(r.Context())
	if err != nil {
		n.refuse(w, err)
		return true
	}
	defer leave()
	d, err := n.keeper.Chunk(r.Context(), e.Volume, number, hash)
	if errors.Is(err, oldblocks.ErrNoChunk) {
		return false
	} else if err == nil {
		beginDownload(w, d.Bytes)
		n.sendData(w, d)
	}
	n.refuse(w, n.keeper.noted(e, err))
	return true
}
