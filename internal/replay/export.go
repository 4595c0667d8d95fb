package replay

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/state"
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

const (
	exportVersion = 2
	// maxBlobBytes keeps a false length from taking all memory. It is a ledger's state with 6 million balances.
	maxBlobBytes      = 256 << 20
	exportBufferBytes = 256 << 10
)

var exportName = [12]byte([]byte("qs-snapshot\x00"))

// Export writes the final state and its checkpoint, for [Import]. A slow
// writer holds up nothing else.
func (e *Engine) Export(w io.Writer) error {
	var at Checkpoint
	var store *state.Store
	var size sizeProof
	err := e.ReadFinal(func(c Checkpoint, s *state.Store) {
		at, store = c, s.BranchCells()
		size = sizeProof{*s.Get(rules.CountersCell), [state.Depth]merkle.Hash(s.Prove(rules.CountersCell))}
	})
	if err != nil {
		return err
	}
	defer store.Release()
	buffered, sum := bufio.NewWriterSize(w, exportBufferBytes), crc32.NewIEEE()
	header := exportHeader{exportName, exportVersion, e.disk.Chain, at.Batch, at.Height, uint64(len(at.Blob)), at.Root}
	if err := put(io.MultiWriter(buffered, sum), header, at.Blob); err != nil {
		return err
	}
	if err := put(buffered, sum.Sum32(), size); err != nil {
		return err
	}
	if err := store.WriteSnapshot(buffered); err != nil {
		return err
	}
	return buffered.Flush()
}

// Import starts an engine, in a directory that holds none, from anyone's
// export. It first calls trust, which must return an error unless the ledger
// vouches for all of the checkpoint: that its root is final, and its height and
// blob are right. The cells must then have that root. If not, nothing is written.
// False cells are given no more memory than the true ones need.
func Import(cfg Config, r io.Reader, trust func(Checkpoint) error) (*Engine, error) {
	buffered := bufio.NewReaderSize(r, exportBufferBytes)
	at, err := readExportHeader(buffered, cfg.Chain)
	if err != nil {
		return nil, fmt.Errorf("reading the snapshot: %w", err)
	}
	if err := trust(at); err != nil {
		return nil, err
	}
	var size sizeProof
	if err := get(buffered, &size); err != nil {
		return nil, fmt.Errorf("reading the snapshot: %w", err)
	}
	if !state.VerifyCell(at.Root, rules.CountersCell, &size.Counters, size.Siblings[:]) {
		return nil, fmt.Errorf("%w: the snapshot's proof of its size does not lead to %v", ErrWrongRoot, at.Root)
	}
	store, err := state.ReadSnapshotWithin(buffered, rules.Extents(size.Counters))
	if err != nil {
		return nil, err
	}
	return Create(cfg, store, at)
}

func readExportHeader(r io.Reader, chain frame.ChainID) (at Checkpoint, err error) {
	var header exportHeader
	sum := crc32.NewIEEE()
	summed := io.TeeReader(r, sum)
	switch err := binary.Read(summed, binary.LittleEndian, &header); {
	case err != nil || header.Name != exportName:
		return at, fmt.Errorf("%w: it does not start like a Quayside snapshot", durable.ErrDamaged)
	case header.Version != exportVersion:
		return at, fmt.Errorf("%w: it is version %d, and this release reads version %d", durable.ErrVersion, header.Version, exportVersion)
	case header.Chain != chain:
		return at, fmt.Errorf("it belongs to chain %x, and this is chain %x", header.Chain[:], chain[:])
	case header.BlobBytes > maxBlobBytes:
		return at, fmt.Errorf("%w: its ledger state has %d bytes, and the limit is %d", durable.ErrDamaged, header.BlobBytes, maxBlobBytes)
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
		return at, fmt.Errorf("%w: its checksum does not match", durable.ErrDamaged)
	}
	return Checkpoint{Batch: header.Batch, Height: header.Height, Root: header.Root, Blob: blob}, nil
}
