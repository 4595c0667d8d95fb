package replay

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/tidewell/quayside/internal/follow/delta"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A checkpoint's blob is the ledger's state, which has a balance for everyone who
// has ever withdrawn, and of which a batch changes little. So a large blob is
// written whole only now and then, as a base, and each checkpoint holds a delta from that.
const (
	// inlineBlobBytes is the largest blob that goes whole into its checkpoint's file.
	inlineBlobBytes = 64 << 10
	noBase          = ^uint64(0)
	baseExtension   = ".base"
)

var baseFormat = disk.Format{Name: "replay-base", Version: 1}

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

// store writes a new base once the deltas have cost as much as one.
func (w *blobWriter) store(d folder, batch uint64, blob []byte) (storedBlob, error) {
	if len(blob) <= inlineBlobBytes {
		*w = blobWriter{}
		return storedBlob{base: noBase, bytes: blob}, nil
	}
	if w.base != nil {
		change := delta.Make(w.base, blob)
		w.spent += len(change)
		if w.spent < len(blob) {
			return storedBlob{base: w.batch, bytes: change}, nil
		}
	}
	*w = blobWriter{base: blob, batch: batch}
	err := baseFormat.Write(d.basePath(batch), func(w io.Writer) error {
		if err := put(w, label{Chain: d.Chain, Batch: batch}); err != nil {
			return err
		}
		_, err := w.Write(blob)
		return err
	})
	return storedBlob{base: batch, bytes: delta.Make(blob, blob)}, err
}

func (d folder) basePath(batch uint64) string {
	return filepath.Join(d.Dir, fmt.Sprintf("%010d%s", batch, baseExtension))
}

func (d folder) readBlob(stored storedBlob) ([]byte, error) {
	if stored.base == noBase {
		return stored.bytes, nil
	}
	var blob []byte
	err := d.read(baseFormat, d.basePath(stored.base), stored.base, 0, func(r io.Reader) error {
		base, err := io.ReadAll(r)
		if err == nil {
			blob, err = delta.Apply(base, stored.bytes)
		}
		if errors.Is(err, delta.ErrMismatch) {
			return fmt.Errorf("%w: %w", disk.ErrDamaged, err)
		}
		return err
	})
	return blob, err
}
