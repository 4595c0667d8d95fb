package replay

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// An export is a header, the checkpoint's blob, a CRC-32 of both, a proof of
// the state's size, and the cells. The checksum of the last two is the root.
type exportHeader struct {
	Name                     [12]byte
	Version                  uint32
	Chain                    frame.ChainID
	Batch, Height, BlobBytes uint64
	Root                     merkle.Hash
}

// sizeProof ties the state's counters to its root. The root of the cells is known
// only once all are in memory, so without it a false export could take any amount.
type sizeProof struct {
	Counters state.Cell
	Siblings [state.Depth]merkle.Hash
}

func proveSize(s *state.Store) sizeProof {
	return sizeProof{*s.Get(exchange.CountersCell), [state.Depth]merkle.Hash(s.Prove(exchange.CountersCell))}
}

// extents checks the cells that say how large the state is. The proof's lowest siblings are their hashes.
func (p *sizeProof) extents(head *state.Store) ([]state.Extent, error) {
	siblings := head.Prove(exchange.CountersCell)[:exchange.HeadBits]
	if *head.Get(exchange.CountersCell) != p.Counters || !slices.Equal(siblings, p.Siblings[:exchange.HeadBits]) {
		return nil, fmt.Errorf("%w: the snapshot's first cells are not those in its proof of its size", ErrWrongRoot)
	}
	return exchange.NewView(head).Extents(), nil
}

const (
	exportVersion = 2
	// maxBlobBytes keeps a false length from taking all memory. It is a ledger's state with 21 million balances.
	maxBlobBytes      = 1 << 30
	exportBufferBytes = 256 << 10
)

// ErrNoMemory means that an export could cost the node its life, or a duel.
var ErrNoMemory = errors.New("this node has no memory to spare for a copy of its final state")

var exportName = [12]byte([]byte("qs-snapshot\x00"))

// Export writes the final state and its checkpoint, for [ReadExport]. A slow
// writer holds up nothing else.
func (e *Engine) Export(w io.Writer) error {
	export, err := e.CopyFinal()
	if err != nil {
		return err
	}
	return export(w)
}

// CopyFinal is [Engine.Export] in two steps. What it returns can be called once.
func (e *Engine) CopyFinal() (export func(io.Writer) error, _ error) {
	if !e.mayCopyState() {
		return nil, ErrNoMemory
	}
	var at Checkpoint
	var cells *state.Image
	var lostBlob error
	var size sizeProof
	err := e.ReadFinal(func(c Checkpoint, s *state.Store) {
		at, cells, lostBlob = c, s.Image().Detach(), e.final.lostBlob
		size = proveSize(s)
	})
	return func(w io.Writer) error { return e.writeExport(w, at, size, cells) }, cmp.Or(err, lostBlob)
}

// CopyRecent is [Engine.CopyFinal] for the last image, if that is later. No root of the ledger's vouches for it.
func (e *Engine) CopyRecent() (export func(io.Writer) error, _ error) {
	m := e.catalog.marks()
	last, _ := e.catalog.imageBy(m.saved)
	if last.batch <= m.decided || !e.mayCopyState() {
		return e.CopyFinal()
	}
	store := e.newCursor().store
	at, err := e.disk.readCheckpoint(last.batch)
	if err == nil {
		err = e.loadImage(store, last.batch)
	}
	return func(w io.Writer) error { return e.writeExport(w, at, proveSize(store), store.Image()) }, err
}

func (e *Engine) writeExport(w io.Writer, at Checkpoint, size sizeProof, cells *state.Image) error {
	buffered, sum := bufio.NewWriterSize(w, exportBufferBytes), crc32.NewIEEE()
	header := exportHeader{exportName, exportVersion, e.disk.Chain, at.Batch, at.Height, uint64(len(at.Blob)), at.Root}
	if err := put(io.MultiWriter(buffered, sum), header, at.Blob); err != nil {
		return err
	}
	if err := put(buffered, sum.Sum32(), size); err != nil {
		return err
	}
	if err := cells.DrainSnapshot(buffered); err != nil {
		return err
	}
	return buffered.Flush()
}

// ReadExport reads anyone's export. It first calls trust, which must return an
// error unless the ledger vouches for all of the checkpoint: that its root is final,
// and its height and blob are right. The cells must then have that root. False
// cells are given no more memory than the true ones need.
func ReadExport(r io.Reader, chain frame.ChainID, trust func(Checkpoint) error) (*state.Store, Checkpoint, error) {
	buffered := bufio.NewReaderSize(r, exportBufferBytes)
	at, size, err := beginExport(buffered, chain, trust)
	if err != nil {
		return nil, at, err
	}
	store, err := state.ReadSnapshotWithin(buffered, 1<<exchange.HeadBits, size.extents)
	if err != nil {
		return nil, at, err
	}
	return store, at, checkRoot(store, at)
}

// CheckExport is [ReadExport] for one who has no use for the cells, or no memory.
func CheckExport(r io.Reader, chain frame.ChainID, trust func(Checkpoint) error) error {
	buffered := bufio.NewReaderSize(r, exportBufferBytes)
	at, size, err := beginExport(buffered, chain, trust)
	if err != nil {
		return err
	}
	root, err := state.HashSnapshotWithin(buffered, 1<<exchange.HeadBits, size.extents)
	if err == nil && root != at.Root {
		return fmt.Errorf("%w: the snapshot's cells have the root %v, and not %v", ErrWrongRoot, root, at.Root)
	}
	return err
}

// beginExport reads and checks all that comes before the cells.
func beginExport(r io.Reader, chain frame.ChainID, trust func(Checkpoint) error) (at Checkpoint, size sizeProof, err error) {
	if at, err = readExportHeader(r, chain); err != nil {
		return at, size, fmt.Errorf("reading the snapshot: %w", err)
	}
	if err := trust(at); err != nil {
		return at, size, err
	}
	if err := get(r, &size); err != nil {
		return at, size, fmt.Errorf("reading the snapshot: %w", err)
	}
	if !state.VerifyCell(at.Root, exchange.CountersCell, &size.Counters, size.Siblings[:]) {
		return at, size, fmt.Errorf("%w: the snapshot's proof of its size does not lead to %v", ErrWrongRoot, at.Root)
	}
	return at, size, nil
}

func readExportHeader(r io.Reader, chain frame.ChainID) (at Checkpoint, err error) {
	var header exportHeader
	sum := crc32.NewIEEE()
	summed := io.TeeReader(r, sum)
	switch err := binary.Read(summed, binary.LittleEndian, &header); {
	case err != nil || header.Name != exportName:
		return at, fmt.Errorf("%w: it does not start like a Quayside snapshot", disk.ErrDamaged)
	case header.Version != exportVersion:
		return at, fmt.Errorf("%w: it is version %d, and this release reads version %d", disk.ErrVersion, header.Version, exportVersion)
	case header.Chain != chain:
		return at, fmt.Errorf("it belongs to chain %x, and this is chain %x", header.Chain[:], chain[:])
	case header.BlobBytes > maxBlobBytes:
		return at, fmt.Errorf("%w: its ledger state has %d bytes, and the limit is %d", disk.ErrDamaged, header.BlobBytes, maxBlobBytes)
	}
	blob, err := io.ReadAll(io.LimitReader(summed, int64(header.BlobBytes)))
	if err != nil {
		return at, err
	}
	var stored uint32
	if err := get(r, &stored); err != nil {
		return at, err
	}
	if stored != sum.Sum32() {
		return at, fmt.Errorf("%w: its checksum does not match", disk.ErrDamaged)
	}
	return Checkpoint{Batch: header.Batch, Height: header.Height, Root: header.Root, Blob: blob}, nil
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
