package replay

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/follow/delta"
)

// A checkpoint's blob is the ledger's state, which has a balance for everyone who
// has ever withdrawn, and of which a batch changes little. So a large blob is
// written whole only now and then, as a base, and each checkpoint holds a delta from that.
const (
	// inlineBlobBytes is the largest blob that goes whole into its checkpoint's file.
	inlineBlobBytes = 4 << 10
	noBase          = ^uint64(0)
	// indexesPerShelf is how many times a shelf's index is written as it fills.
	indexesPerShelf = 32
)

// Checkpoint is the end of a batch. Batch 0 is the opening state.
type Checkpoint struct {
	Batch  uint64
	Height uint64 // of the last ledger block applied before the batch was sealed
	Root   merkle.Hash
	Blob   []byte // the caller's own state at that point
}

// Checkpoint returns once a restart would resume from the end of the sealed
// batch, with blob. It must be called for every batch, in order, and does not
// hold up Publish if another goroutine calls it.
func (e *Engine) Checkpoint(number uint64, blob []byte) error {
	e.checkpointing.Lock()
	defer e.checkpointing.Unlock()
	written, sealed := e.unsaved.Load(number)
	if err := e.Err(); err != nil && !sealed {
		return err // which is why it is not sealed
	}
	if last := e.catalog.marks().saved; !sealed || number != last+1 {
		return fmt.Errorf("cannot save batch %d: it must be sealed, and follow batch %d", number, last)
	}
	select {
	case <-written.(chan struct{}):
	case <-e.Done():
	}
	if err := e.Err(); err != nil {
		return err
	}
	var r record
	e.catalog.with(func() {
		b := e.catalog.find(number)
		b.Final = min(e.catalog.decided, number)
		r = b.record
	})
	err := e.disk.writeCheckpoint(number, r, blob, &e.blobs)
	if err == nil && (number+1)%max(1, e.disk.shelfSize()/indexesPerShelf) == 0 {
		err = e.writeIndex(number)
	}
	if err != nil {
		e.stop(err)
		return err
	}
	e.unsaved.Delete(number)
	e.catalog.with(func() { e.catalog.saved = number })
	signal(e.final.wake)
	return nil
}

// writeIndex writes the records of a shelf, as far as a saved batch.
func (e *Engine) writeIndex(last uint64) error {
	index := file{indexFormat, e.disk.indexPath(last), label{Chain: e.disk.Chain}, e.disk.Patience}
	var records []record
	e.catalog.with(func() {
		index.Batch = max(e.catalog.batches[0].number, e.disk.shelfOf(last))
		for n := index.Batch; n <= last; n++ {
			records = append(records, e.catalog.find(n).record)
		}
	})
	return index.write(encode(records))
}

// readRecords lists the batches from first to last, or as many as it can. It reads the checkpoints of those that no index has.
func (d folder) readRecords(to *catalog, first, last uint64) error {
	var indexed []record
	var from uint64
	for n := first; n <= last; n++ {
		if n == first || n == d.shelfOf(n) {
			var body []byte
			from, body, _ = d.readLabelled(indexFormat, d.indexPath(n)) // it only saves time
			indexed = make([]record, len(body)/binary.Size(record{}))
			take(&body, indexed)
		}
		if n-from < uint64(len(indexed)) {
			to.add(n, indexed[n-from], false)
		} else if r, _, err := d.readBatch(n); err == nil {
			to.add(n, r, false)
		} else {
			return err
		}
	}
	return nil
}

// storedBlob is a blob as its checkpoint's file has it.
type storedBlob struct {
	base  uint64 // the batch whose blob this is a delta from, or noBase if it is whole
	bytes []byte
}

// blobWriter chooses between a delta and a new base.
type blobWriter struct {
	base  []byte
	batch uint64 // of the base
	spent int    // bytes of deltas from it
}

// store writes a new base once the deltas have cost as much as one, and on each shelf.
func (w *blobWriter) store(d folder, batch uint64, blob []byte) (storedBlob, error) {
	if len(blob) <= inlineBlobBytes {
		*w = blobWriter{}
		return storedBlob{base: noBase, bytes: blob}, nil
	}
	if w.base != nil && w.batch >= d.shelfOf(batch) {
		change := delta.Make(w.base, blob)
		w.spent += len(change)
		if w.spent < len(blob) {
			return storedBlob{base: w.batch, bytes: change}, nil
		}
	}
	*w = blobWriter{base: blob, batch: batch}
	return storedBlob{base: batch, bytes: delta.Make(blob, blob)}, d.baseFile(batch).write(blob)
}

func (d folder) writeCheckpoint(number uint64, r record, blob []byte, blobs *blobWriter) error {
	stored, err := blobs.store(d, number, blob)
	if err != nil {
		return err
	}
	return d.batchFile(number).write(encode(r, stored.base), stored.bytes)
}

// rewriteCheckpoint replaces one that is damaged, and its base if it has one of its own.
func (d folder) rewriteCheckpoint(b batch, blob []byte) error {
	if _, stored, err := d.readBatch(b.number); err == nil && stored.base == b.number {
		return d.baseFile(b.number).write(blob)
	}
	return d.batchFile(b.number).write(encode(b.record, noBase), blob)
}

func (d folder) readBatch(number uint64) (r record, blob storedBlob, err error) {
	err = d.batchFile(number).read(nil, func(body []byte) bool {
		blob.bytes = body
		return take(&blob.bytes, &r, &blob.base)
	})
	return r, blob, err
}

func (d folder) readCheckpoint(number uint64) (Checkpoint, error) {
	r, stored, err := d.readBatch(number)
	if err != nil {
		return Checkpoint{}, err
	}
	blob, err := stored.whole(d.baseFile(stored.base))
	return Checkpoint{number, r.Height, r.Root, blob}, err
}

func (s storedBlob) whole(base file) (blob []byte, _ error) {
	if s.base == noBase {
		return slices.Clip(s.bytes), nil
	}
	err := base.read(nil, func(body []byte) bool {
		var mismatch error
		blob, mismatch = delta.Apply(body, s.bytes)
		return mismatch == nil
	})
	return blob, err
}
