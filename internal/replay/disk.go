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

	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/state"
)

// The directory holds these files, each written whole or not at all:
//
//	N-K.part   part K of batch N
//	N.batch    batch N's checkpoint, written after its parts
//	N.roots    batch N's survey, if it has had one
//	snapshot   every cell at the end of some batch, written after its checkpoint
//
// So whatever a file refers to is already on disk, and without a snapshot the
// directory counts as empty. Each file starts with the chain and its own
// numbers, so one that is out of place is noticed like one that is damaged.
var (
	partFormat     = durable.Format{Name: "replay-part", Version: 1}
	batchFormat    = durable.Format{Name: "replay-batch", Version: 1}
	rootsFormat    = durable.Format{Name: "replay-roots", Version: 1}
	snapshotFormat = durable.Format{Name: "replay-state", Version: 1}
)

const snapshotName = "snapshot"

type disk Config

type label struct {
	Chain       frame.ChainID
	Batch, Part uint64
}

type batchHeader struct {
	Height, Final uint64
	Root          merkle.Hash
	Parts         uint32
}

func (d disk) snapshotPath() string { return filepath.Join(d.Dir, snapshotName) }

func (d disk) batchPath(batch uint64) string {
	return filepath.Join(d.Dir, fmt.Sprintf("%010d.batch", batch))
}

func (d disk) rootsPath(batch uint64) string {
	return filepath.Join(d.Dir, fmt.Sprintf("%010d.roots", batch))
}

func (d disk) partPath(batch uint64, number int) string {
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
		return fmt.Errorf("%w: %w", durable.ErrDamaged, err)
	}
	return nil
}

func (d disk) readLabel(r io.Reader) (l label, err error) {
	if err = get(r, &l); err == nil && l.Chain != d.Chain {
		err = fmt.Errorf("it belongs to chain %x, and this is chain %x", l.Chain[:], d.Chain[:])
	}
	return l, err
}

// read reads a file that must exist and carry the given numbers.
func (d disk) read(format durable.Format, path string, batch uint64, part int, read func(io.Reader) error) error {
	return mustExist(path, format.Read(path, func(r *bufio.Reader) error {
		if err := d.checkLabel(r, batch, part); err != nil {
			return err
		}
		return read(r)
	}))
}

func (d disk) checkLabel(r io.Reader, batch uint64, part int) error {
	l, err := d.readLabel(r)
	if err == nil && (l.Batch != batch || l.Part != uint64(part)) {
		err = fmt.Errorf("%w: it holds part %d of batch %d", durable.ErrDamaged, l.Part, l.Batch)
	}
	return err
}

func mustExist(path string, err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s: %w: it is missing", path, durable.ErrDamaged)
	}
	return err
}

func (d disk) writePart(batch uint64, number int, p *part) error {
	return partFormat.Write(d.partPath(batch, number), func(w io.Writer) error {
		if err := put(w, label{d.Chain, batch, uint64(number)}); err != nil {
			return err
		}
		return p.encode(w)
	})
}

func (d disk) readPart(b *batch, number int) (p *part, err error) {
	path, info, labelBytes := d.partPath(b.Batch, number), b.parts[number], binary.Size(label{})
	p = partToReadInto(labelBytes + int(info.Bytes))
	if p.encoded, err = partFormat.ReadInto(p.encoded, path); err != nil {
		return nil, mustExist(path, err)
	}
	if err = d.checkLabel(bytes.NewReader(p.encoded), b.Batch, number); err == nil {
		err = p.decode(p.encoded[labelBytes:], info)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

func (d disk) writeBatch(b *batch, blob []byte) error {
	return batchFormat.Write(d.batchPath(b.Batch), func(w io.Writer) error {
		return put(w, label{Chain: d.Chain, Batch: b.Batch}, batchHeader{b.Height, b.final, b.Root, uint32(len(b.parts))}, b.parts, blob)
	})
}

func (d disk) readBatch(number uint64) (b *batch, blob []byte, err error) {
	b = newBatch(number)
	close(b.written)
	err = d.read(batchFormat, d.batchPath(number), number, 0, func(r io.Reader) error {
		var header batchHeader
		if err := get(r, &header); err != nil {
			return err
		}
		b.Height, b.final, b.Root, b.parts = header.Height, header.Final, header.Root, make([]partInfo, header.Parts)
		if err := get(r, b.parts); err != nil {
			return err
		}
		blob, err = io.ReadAll(r)
		return err
	})
	return b, blob, err
}

func (d disk) readCheckpoint(number uint64) (Checkpoint, error) {
	b, blob, err := d.readBatch(number)
	b.Blob = blob
	return b.Checkpoint, err
}

func (d disk) writeSurvey(b *batch) error {
	return rootsFormat.Write(d.rootsPath(b.Batch), func(w io.Writer) error {
		return put(w, label{Chain: d.Chain, Batch: b.Batch}, b.roots, b.leaves)
	})
}

// readSurvey leaves a batch as it is if it has none.
func (d disk) readSurvey(b *batch) error {
	if _, err := os.Stat(d.rootsPath(b.Batch)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return d.read(rootsFormat, d.rootsPath(b.Batch), b.Batch, 0, func(r io.Reader) error {
		b.roots, b.leaves = make([]merkle.Hash, b.frames()+1), make([]merkle.Hash, b.frames())
		if err := errors.Join(get(r, b.roots), get(r, b.leaves)); err != nil {
			return err
		}
		if b.roots[b.frames()] != b.Root {
			return fmt.Errorf("%w: it does not end with the batch's root", durable.ErrDamaged)
		}
		b.tree, b.surveyed = merkle.NewTree(b.leaves), true
		return nil
	})
}

// writeSnapshot returns the size of the file.
func (d disk) writeSnapshot(s *snapshot) (int, error) {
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

func (d disk) readSnapshot() (batch uint64, store *state.Store, err error) {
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
func (d disk) files() (map[string]uint64, error) {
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
func (d disk) lastCheckpoint() (last uint64, err error) {
	files, err := d.files()
	for name, batch := range files {
		if filepath.Ext(name) == ".batch" {
			last = max(last, batch)
		}
	}
	return last, err
}

// remove deletes the files of each batch that is unwanted.
func (d disk) remove(unwanted func(batch uint64) bool) error {
	files, err := d.files()
	for name, batch := range files {
		if unwanted(batch) {
			err = errors.Join(err, os.Remove(filepath.Join(d.Dir, name)))
		}
	}
	return err
}
