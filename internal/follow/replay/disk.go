package replay

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// The directory holds these files, each written whole or not at all:
//
//	N-K.part   part K of batch N
//	N.batch    batch N's checkpoint, written after its parts
//	N.base     batch N's blob, if it is large and later checkpoints hold deltas from it
//	N.roots    batch N's survey, if it has had one
//	N.final    says that batch N is final, before those that lead to it are deleted
//	snapshot   every cell at the end of some batch, written after its checkpoint
//
// So whatever a file refers to is already on disk, and without a snapshot the
// directory counts as empty. Each file starts with the chain and its own
// numbers, so one that is out of place is noticed like one that is damaged.
var (
	partFormat     = disk.Format{Name: "replay-part", Version: 2}
	batchFormat    = disk.Format{Name: "replay-batch", Version: 2}
	rootsFormat    = disk.Format{Name: "replay-roots", Version: 2}
	finalFormat    = disk.Format{Name: "replay-final", Version: 1}
	snapshotFormat = disk.Format{Name: "replay-state", Version: 1}
)

// wholeBatchFormat is the released one, which has the whole blob and names no base.
var wholeBatchFormat = disk.Format{Name: batchFormat.Name, Version: 1}

const snapshotName = "snapshot"

type folder Config

type label struct {
	Chain       frame.ChainID
	Batch, Part uint64
}

type batchHeader struct {
	Height, Final uint64
	Root          merkle.Hash
	Parts         uint32
}

func (d folder) snapshotPath() string { return filepath.Join(d.Dir, snapshotName) }

func (d folder) batchPath(batch uint64) string {
	return filepath.Join(d.Dir, fmt.Sprintf("%010d.batch", batch))
}

func (d folder) rootsPath(batch uint64) string {
	return filepath.Join(d.Dir, fmt.Sprintf("%010d.roots", batch))
}

func (d folder) finalPath(batch uint64) string {
	return filepath.Join(d.Dir, fmt.Sprintf("%010d.final", batch))
}

func (d folder) partPath(batch uint64, number int) string {
	return filepath.Join(d.Dir, fmt.Sprintf("%010d-%d.part", batch, number))
}

func put(w io.Writer, values ...any) error {
	for _, value := range values {
		if err := binary.Write(w, binary.LittleEndian, value); err != nil {
			return err
		}
	}
	return nil
}

func get(r io.Reader, value any) error {
	if err := binary.Read(r, binary.LittleEndian, value); err != nil {
		return fmt.Errorf("%w: %w", disk.ErrDamaged, err)
	}
	return nil
}

func (d folder) readLabel(r io.Reader) (l label, err error) {
	if err = get(r, &l); err == nil && l.Chain != d.Chain {
		err = fmt.Errorf("it belongs to chain %x, and this is chain %x", l.Chain[:], d.Chain[:])
	}
	return l, err
}

// read reads a file that must exist and carry the given numbers.
func (d folder) read(format disk.Format, path string, batch uint64, part int, read func(io.Reader) error) error {
	return mustExist(path, format.Read(path, func(r *bufio.Reader) error {
		if err := d.checkLabel(r, batch, part); err != nil {
			return err
		}
		return read(r)
	}))
}

func (d folder) checkLabel(r io.Reader, batch uint64, part int) error {
	l, err := d.readLabel(r)
	if err == nil && (l.Batch != batch || l.Part != uint64(part)) {
		err = fmt.Errorf("%w: it holds part %d of batch %d", disk.ErrDamaged, l.Part, l.Batch)
	}
	return err
}

func mustExist(path string, err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s: %w: it is missing", path, disk.ErrDamaged)
	}
	return err
}

func (d folder) writePart(batch uint64, number int, p *part, spread func(int, func(int))) error {
	return partFormat.Write(d.partPath(batch, number), func(w io.Writer) error {
		if err := put(w, label{d.Chain, batch, uint64(number)}); err != nil {
			return err
		}
		return p.encode(w, spread)
	})
}

func (d folder) readPart(b *batch, number int) (*part, error) {
	p, path := readParts.Get().(*part), d.partPath(b.Batch, number)
	encoded, err := partFormat.ReadInto(p.encoded, path)
	decode := p.decode
	if errors.Is(err, disk.ErrVersion) {
		encoded, err = releasedPartFormat.ReadInto(p.encoded, path)
		decode = p.decodeReleased
	}
	if err != nil {
		return nil, mustExist(path, err)
	}
	if err = d.checkLabel(bytes.NewReader(encoded), b.Batch, number); err == nil {
		p.encoded, err = encoded, decode(encoded[binary.Size(label{}):], b.parts[number])
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

func (d folder) writeBatch(b *batch, blob []byte, blobs *blobWriter) error {
	stored, err := blobs.store(d, b.Batch, blob)
	if err != nil {
		return err
	}
	return batchFormat.Write(d.batchPath(b.Batch), func(w io.Writer) error {
		header := batchHeader{b.Height, b.final, b.Root, uint32(len(b.parts))}
		return put(w, label{Chain: d.Chain, Batch: b.Batch}, header, b.parts, b.lean, stored.base, stored.bytes)
	})
}

func (d folder) readBatch(number uint64) (*batch, storedBlob, error) {
	b, blob, err := d.readBatchAs(batchFormat, number)
	if errors.Is(err, disk.ErrVersion) {
		return d.readBatchAs(wholeBatchFormat, number)
	}
	return b, blob, err
}

func (d folder) readBatchAs(format disk.Format, number uint64) (b *batch, blob storedBlob, err error) {
	b, blob.base = newBatch(number), noBase
	close(b.written)
	err = d.read(format, d.batchPath(number), number, 0, func(r io.Reader) error {
		var header batchHeader
		if err := get(r, &header); err != nil {
			return err
		}
		b.Height, b.final, b.Root, b.parts = header.Height, header.Final, header.Root, make([]partInfo, header.Parts)
		if err := get(r, b.parts); err != nil {
			return err
		}
		if b.roots[uint32(b.frames())] = b.Root; b.frames() > 0 {
			b.skip(0, b.frames())
		}
		if format != wholeBatchFormat {
			if err := errors.Join(get(r, &b.lean), get(r, &blob.base)); err != nil {
				return err
			}
		}
		blob.bytes, err = io.ReadAll(r)
		return err
	})
	return b, blob, err
}

func (d folder) readCheckpoint(number uint64) (Checkpoint, error) {
	b, stored, err := d.readBatch(number)
	if err == nil {
		b.Blob, err = d.readBlob(stored)
	}
	if err != nil {
		return Checkpoint{}, err
	}
	return b.Checkpoint, nil
}

// writeSnapshot returns the size of the file.
func (d folder) writeSnapshot(s *snapshot) (int, error) {
	err := snapshotFormat.Write(d.snapshotPath(), func(w io.Writer) error {
		if err := put(w, label{Chain: d.Chain, Batch: s.batch}); err != nil {
			return err
		}
		return s.cells.WriteSnapshot(w)
	})
	if err != nil {
		return 0, err
	}
	info, err := os.Stat(d.snapshotPath())
	if err != nil {
		return 0, err
	}
	return int(info.Size()), nil
}

func (d folder) readSnapshot() (batch uint64, store *state.Store, err error) {
	err = snapshotFormat.Read(d.snapshotPath(), func(r *bufio.Reader) error {
		l, err := d.readLabel(r)
		if batch = l.Batch; err == nil {
			store, err = state.ReadSnapshot(r)
		}
		return err
	})
	return batch, store, err
}

// files returns the batch of each file but the snapshot, whole or half written, by name.
func (d folder) files() (map[string]uint64, error) {
	entries, err := os.ReadDir(d.Dir)
	batches := make(map[string]uint64, len(entries))
	for _, entry := range entries {
		name := entry.Name()
		if end := strings.IndexAny(name, "-."); end > 0 {
			if number, err := strconv.ParseUint(name[:end], 10, 64); err == nil {
				batches[name] = number
			}
		}
	}
	return batches, err
}

// lastCheckpoint returns the highest batch that has one.
func (d folder) lastCheckpoint() (last uint64, err error) {
	files, err := d.files()
	for name, batch := range files {
		if filepath.Ext(name) == ".batch" {
			last = max(last, batch)
		}
	}
	return last, err
}

// keepOnly deletes the files that the batches from first up to end do not need.
func (d folder) keepOnly(first, end uint64) error {
	files, err := d.files()
	var base uint64 // the last that the first batch can refer to
	for name, batch := range files {
		if filepath.Ext(name) == baseExtension && batch <= first {
			base = max(base, batch)
		}
	}
	for name, batch := range files {
		isBase := filepath.Ext(name) == baseExtension && batch == base
		if batch >= end || batch < first && !isBase {
			err = errors.Join(err, disk.Remove(filepath.Join(d.Dir, name)))
		}
	}
	return err
}
