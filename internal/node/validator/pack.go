package validator

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// backupPatience is how long a backup waits for a block.
const backupPatience = time.Minute

// Backup copies a running ledger through its client ports, and checks all that it gets as any reader does.
type Backup struct {
	Genesis *genesis.Genesis
	Ledger  *ledgerclient.Client
	// Archive, if set, takes the old blocks, and is sent only those that it lacks. With Recheck, those that it has are read too.
	Archive *archive.Archive
	Recheck bool
	// AtLeast is the last block of the backup that this one is to replace.
	AtLeast uint64
	// Progress is told of heights as they are reached. Span is for tests, as in [Hooks].
	Progress func(height uint64)
	Span     uint64
}

// Write writes a tar file for [Unpack]. After an error, what it has written is of no use.
func (b Backup) Write(ctx context.Context, w io.Writer) (c Contents, _ error) {
	checkpoint, err := b.checkpoint(ctx)
	if err != nil {
		return c, err
	}
	c = Contents{Chain: b.Genesis.ID(), First: 1, Last: max(b.Ledger.Tip().Height, checkpoint.State.Height()+1)}
	if c.Last < b.AtLeast {
		return c, fmt.Errorf("the last backup ends at block %d, and the ledger at %d; keep that backup under another name", b.AtLeast, c.Last)
	}
	if span := cmp.Or(b.Span, oldblocks.Span); b.Archive != nil {
		c.First = max(neededFrom(checkpoint.State)/span*span, 1)
	}
	p := packer{tar: tar.NewWriter(w)}
	// The mark keeps a node from going on as if nothing were lost, even if the backup is unpacked by hand.
	if err := p.tar.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: "./" + root.restoredMark() + "/", Mode: 0o755, ModTime: time.Now().Truncate(time.Second)}); err != nil {
		return c, err
	}
	if err := p.add(root.checkpoint(), checkpointFormat, savedState{oldest: int64(c.First), encoded: checkpoint.Encode()}.body(b.Genesis.ID())); err != nil {
		return c, err
	}
	next := c.First
	if err := oldblocks.Pull(ctx, b.Ledger, next, backupPatience, func(block ledgerclient.Block) (bool, error) {
		if next == c.First {
			c.parent = oldblocks.ParentOf(block.Record)
		}
		b.Progress(next)
		next++
		return next <= c.Last, p.addBlock(block)
	}); err != nil {
		return c, fmt.Errorf("it lacks blocks from %d on: %w", next, err)
	}
	eras := b.Ledger.Eras.List()
	if err := p.add(root.erasFile(), erasFormat, func(w io.Writer) error {
		_, err := w.Write(eras.Encode())
		return err
	}); err != nil {
		return c, err
	}
	c.Files = p.files
	return c, cmp.Or(b.cover(ctx, c, eras, oldblocks.Want{Source: b.Ledger, Thorough: b.Recheck}), p.tar.Close())
}

// checkpoint also finds the ledger's tip.
func (b Backup) checkpoint(ctx context.Context) (ledgerclient.Checkpoint, error) {
	statuses := b.Ledger.Statuses(ctx)
	if b.Ledger.Tip().Height == 0 {
		return ledgerclient.Checkpoint{}, errors.Join(errors.New("no ledger node shows a block"), statuses[0].Err)
	}
	c, err := b.Ledger.Checkpoint(ctx, ledger.BuiltIn(), 0)
	if err != nil && b.Ledger.Tip().Height < oldblocks.Span { // a young chain may have none
		c.NextStart = b.Genesis.Created
		c.State, err = ledger.New(b.Genesis)
	}
	return c, err
}

// CheckArchive reads, from the archive alone, every block before a backup's first.
func (b Backup) CheckArchive(ctx context.Context, c Contents) (err error) {
	eras := era.NewList(b.Genesis)
	if c.eras != nil {
		if eras, err = era.DecodeList(b.Genesis, c.eras); err != nil {
			return err
		}
	}
	var refused error
	if err := b.cover(ctx, c, eras, oldblocks.Want{Thorough: true, Refused: func(err error) { refused = err }}); err != nil {
		return errors.Join(refused, err)
	}
	return nil
}

// cover sees that the archive has the blocks before a backup's first. It needs its catalog only meanwhile.
func (b Backup) cover(ctx context.Context, c Contents, eras era.List, w oldblocks.Want) error {
	dir, err := os.MkdirTemp("", "quayside-backup-")
	if err != nil {
		return err
	}
	defer func() { _ = disk.RemoveAll(dir) }()
	store, err := oldblocks.Open(oldblocks.Options{
		Archive: b.Archive, Dir: dir, Genesis: b.Genesis, Eras: func() era.List { return eras }, Span: cmp.Or(b.Span, oldblocks.Span),
	})
	if err != nil {
		return err
	}
	w.From, w.Through, w.End, w.Listed = 1, c.First-1, c.parent, b.Progress
	return store.Cover(ctx, w)
}

// root names the files of a backup.
const root storage = "."

// packer writes the files that a node would.
type packer struct {
	tar    *tar.Writer
	files  int
	buffer bytes.Buffer
}

func (p *packer) add(path string, format disk.Format, body func(io.Writer) error) error {
	p.buffer.Reset()
	if err := format.WriteCopy(&p.buffer, body); err != nil {
		return err
	}
	if err := p.tar.WriteHeader(&tar.Header{Name: "./" + path, Size: int64(p.buffer.Len()), Mode: 0o644, ModTime: time.Now().Truncate(time.Second)}); err != nil {
		return err
	}
	p.files++
	_, err := p.buffer.WriteTo(p.tar)
	return err
}

func (p *packer) addBlock(b ledgerclient.Block) error {
	block, err := comet.Encode(b.Record)
	if err != nil {
		return err
	}
	chunks := data.NewFiles(root.chunks())
	for i, label := range ledger.References(b.Txs) {
		if err := p.add(chunks.Path(label.Number, label.Hash), data.ChunkFormat, data.ChunkBody(label, b.Data[i])); err != nil {
			return err
		}
	}
	return p.add(newBlockStore(root.blocks(), 1, true).path(block.Height), blockFormat, blockBody(block))
}
