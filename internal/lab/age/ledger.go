// Package age makes a chain look as old as a benchmark asks.
package age

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const (
	// At 40,000 a second, a span of blocks makes four volumes, and a block names so many chunks.
	volumeBlocks   = oldblocks.Span / 4
	chunksPerBlock = 13
	// writers wait for their syncs side by side.
	writers = 32
)

// Ledger is a devnet's ledger, made to look old. Its archive has as many volumes as 40,000 transactions a second
// would leave, each with its whole index. To fit a disk, only one block of each has any bytes.
type Ledger struct {
	// State is the ledger's after its last block.
	State *ledger.State
	// Archive is the folder that its nodes share.
	Archive string
	Volumes uint64

	validators *signed.Validators
	keys       []ed25519.PrivateKey
}

// NewLedger fills the new homes of all g's validators, in their order, so that they go on from the block that sealed final.
// They have no catalog yet, like nodes that have just joined.
func NewLedger(ctx context.Context, g *genesis.Genesis, homes []string, final ledger.Final) (*Ledger, error) {
	state, err := ledger.Aged(g, final, final.SealedAt*chunksPerBlock)
	if err != nil {
		return nil, err
	}
	onDisk := (final.SealedAt - min(final.SealedAt, g.Game.Window)) / oldblocks.Span * oldblocks.Span
	l := &Ledger{State: state, Archive: filepath.Join(homes[0], archive.DefaultDir), Volumes: onDisk / volumeBlocks, validators: signed.NewValidators(g)}
	for i, dir := range homes {
		key, err := keyfile.Read(filepath.Join(dir, home.KeyFile))
		if err == nil && i > 0 {
			err = os.Symlink(l.Archive, filepath.Join(dir, archive.DefaultDir))
		}
		if err != nil {
			return nil, err
		}
		l.keys = append(l.keys, key)
	}
	recent, err := l.emptyBlocks(max(onDisk, 1), final.SealedAt)
	if err != nil {
		return nil, err
	}
	a, err := archive.Open(archive.Config{}, homes[0])
	if err != nil {
		return nil, err
	}
	store, err := oldblocks.Open(oldblocks.Options{Archive: a, Genesis: g})
	if err != nil {
		return nil, err
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(writers)
	checkpoint := ledgerclient.Checkpoint{State: state, NextStart: time.Now()}
	for _, dir := range homes {
		if err := validator.Plant(dir, checkpoint, recent); err != nil {
			return nil, err
		}
	}
	for volume := range l.Volumes {
		writes.Go(func() error { return l.writeVolume(ctx, store, volume) })
	}
	return l, writes.Wait()
}

// madeUpID names a block that has no bytes.
func madeUpID(height uint64) types.BlockID {
	var hash merkle.Hash
	binary.BigEndian.PutUint64(hash[:], height)
	return types.BlockID{Hash: hash[:], PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash[:]}}
}

func (l *Ledger) emptyBlocks(first, last uint64) (blocks []comet.Block, _ error) {
	parent := madeUpID(first - 1)
	for height := first; height <= last; height++ {
		record, err := l.validators.Sign(l.keys, types.Header{Height: int64(height), Time: time.Now().UTC(), LastBlockID: parent}, nil)
		if err != nil {
			return nil, err
		}
		block, err := comet.Encode(record)
		if err != nil {
			return nil, err
		}
		blocks, parent = append(blocks, block), record.Commit.BlockID
	}
	return blocks, nil
}

// sample returns the height of a volume's whole block, and the chunk that it names.
func sample(volume uint64) (height uint64, _ *ledger.Data) {
	height = volume*volumeBlocks + volumeBlocks/2
	content := binary.BigEndian.AppendUint64(frame.Header{Length: 8, Signatures: 1, Work: 1}.Append(nil), height)
	return height, (&ledger.Chunk{Number: height * chunksPerBlock, Frames: [][]byte{content}}).Data()
}

func (l *Ledger) writeVolume(ctx context.Context, store *oldblocks.Store, volume uint64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	whole, chunk := sample(volume)
	reference := ledger.Label{Summary: chunk.Summary}.Append([]byte{byte(ledger.KindReference)})
	record, err := l.validators.Sign(l.keys, types.Header{Height: int64(whole), LastBlockID: madeUpID(whole - 1)}, types.Txs{reference})
	if err != nil {
		return err
	}
	encoded := signed.EncodeRecord(record.Commit, record.Parts())
	var draft oldblocks.Draft
	hollow := &signed.Record{Block: new(types.Block), Commit: new(types.Commit)}
	for height := max(volume*volumeBlocks, 1); height < (volume+1)*volumeBlocks && err == nil; height++ {
		if height == whole {
			err = draft.Add(record, len(encoded))
			continue
		}
		hollow.Block.Height, hollow.Block.LastBlockID, hollow.Commit.BlockID = int64(height), madeUpID(height-1), madeUpID(height)
		if height == whole+1 {
			hollow.Block.LastBlockID = record.Commit.BlockID
		}
		err = draft.Add(hollow, 0)
	}
	if err != nil {
		return err
	}
	_, err = store.Put(ctx, &draft, func(w io.Writer) error {
		_, err := w.Write(slices.Concat(encoded, slices.Concat(chunk.Pieces()...)))
		return err
	})
	return err
}

// AwaitHistory returns once the node at an address votes, and serves every block.
func (l *Ledger) AwaitHistory(ctx context.Context, address string) error {
	up, err := ledgerclient.New(l.State.Genesis(), []string{address})
	if err != nil {
		return err
	}
	defer up.Close()
	for clock.Sleep(ctx, 10*time.Millisecond) {
		if s := up.Statuses(ctx)[0].Status; s.GetVoting() && s.OldestHeight == 1 {
			return nil
		}
	}
	return ctx.Err()
}

// Read fetches old blocks of random volumes from the node at an address, and returns how long each took and how many were wrong.
func (l *Ledger) Read(ctx context.Context, address string, random *rand.Rand, count int) (waits []time.Duration, wrong int, _ error) {
	const patience = 30 * time.Second // the client asks again for as long as an answer fails its checks
	up, err := ledgerclient.New(l.State.Genesis(), []string{address})
	if err != nil {
		return nil, 0, err
	}
	defer up.Close()
	for len(waits) < count && l.Volumes > 0 {
		height, want := sample(random.Uint64N(l.Volumes))
		began := time.Now()
		try, cancel := context.WithTimeout(ctx, patience)
		block, err := up.Block(try, height)
		cancel()
		if err != nil {
			return waits, wrong + 1, fmt.Errorf("old block %d: %w", height, err)
		}
		waits = append(waits, time.Since(began))
		if len(block.Data) != 1 || !bytes.Equal(slices.Concat(block.Data[0].Pieces()...), slices.Concat(want.Pieces()...)) {
			wrong++
		}
	}
	return waits, wrong, nil
}
