package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// moveDue moves the released blocks to the archive, oldest first. After each volume it asks whether to go on.
// A block that cannot be read or fetched stays where it is, and holds up no other.
func (k *keeper) moveDue(ctx context.Context, more func() bool) (skipped error) {
	due := k.loose.due.Load()
	folders, err := numbered(k.loose.dir)
	if err != nil {
		return err
	}
	for _, folder := range below(folders, (due-1)/blocksPerDir+1) {
		files, err := numbered(folders[folder])
		if err != nil {
			return err
		}
		for heights := below(files, due); len(heights) > 0; {
			moved, err := k.moveFirst(ctx, heights)
			if _, unreadable := errors.AsType[unreadableError](err); unreadable && ctx.Err() == nil {
				skipped, moved = cmp.Or(skipped, err), 1
			} else if err != nil || !more() {
				return err
			}
			heights = heights[moved:]
		}
	}
	return skipped
}

// below returns the numbers under a limit, in order.
func below(paths map[int64]string, limit int64) []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(paths)), func(n int64) bool { return n >= limit })
}

// unreadableError is why a block on the node's own disk cannot be moved.
type unreadableError struct{ error }

// moveFirst moves as many of these blocks as make one volume. It removes none that it has not just read back from the archive.
func (k *keeper) moveFirst(ctx context.Context, heights []int64) (moved int, _ error) {
	e, listed, err := k.Find(uint64(heights[0]))
	if listed { // after a crash, or by a volume of another node's
		err = k.Check(ctx, e)
	}
	if listed && err == nil {
		if err := k.Archive.Sync(ctx, k.File(e.Volume)); err != nil {
			return 0, err
		}
		moved, _ = slices.BinarySearch(heights, int64(e.Through)+1)
		return moved, k.remove(heights[:moved])
	} else if err != nil && !archive.Lost(err) {
		return 0, err
	}
	draft, err := k.draft(ctx, heights)
	if draft.Blocks() == 0 {
		return 0, unreadableError{err}
	}
	heights = heights[:draft.Blocks()]
	if e, err = k.Put(ctx, draft, func(w io.Writer) error { return k.copyTo(ctx, w, heights) }); err != nil {
		return 0, err
	}
	switch err := k.Enter(e); {
	case disk.Full(err): // if the node stops in between, it finds the volume by its name
		return len(heights), cmp.Or(k.remove(heights), k.Enter(e))
	case err != nil:
		return 0, err
	}
	return len(heights), k.remove(heights)
}

// draft describes the first run of blocks, and says why it ends if that is early.
func (k *keeper) draft(ctx context.Context, heights []int64) (*oldblocks.Draft, error) {
	d := new(oldblocks.Draft)
	for i, height := range heights {
		if height != heights[0]+int64(i) || k.Full(d) || ctx.Err() != nil {
			break
		}
		if err := k.addTo(d, height); err != nil {
			if k.refetch(ctx, height) != nil || k.addTo(d, height) != nil {
				return d, fmt.Errorf("block %d cannot be read here, and no peer gives it: %w", height, err)
			}
			k.log.Warn("fetched an old block again", "height", height, "cause", err)
		}
	}
	return d, ctx.Err()
}

// addTo checks a block and its chunks as a reader would, and adds it to a draft.
func (k *keeper) addTo(d *oldblocks.Draft, height int64) error {
	return k.loose.read(height, func(r storedRecord) error {
		encoded, err := io.ReadAll(r)
		if err != nil {
			return err
		}
		record, err := k.Record(encoded, uint64(height))
		if err != nil {
			return err
		}
		for label := range slices.Chunk(r.labels, 1) { // on one core
			if _, err := k.chunks.Load(label); err != nil {
				return err
			}
		}
		return d.Add(record, len(encoded))
	})
}

// copyTo writes each block's record, and then its chunks.
func (k *keeper) copyTo(ctx context.Context, w io.Writer, heights []int64) error {
	write := func(_ int, content io.Reader) error {
		_, err := io.Copy(w, content)
		return cmp.Or(err, ctx.Err())
	}
	for _, height := range heights {
		if err := k.loose.read(height, func(r storedRecord) error {
			err := write(r.size, r.Reader)
			for _, label := range r.labels {
				if err == nil {
					err = k.chunks.Stream(label.Number, label.Hash, write)
				}
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// remove takes the chunks first, since only their blocks lead to them.
func (k *keeper) remove(heights []int64) (err error) {
	k.removing.Lock()
	defer k.removing.Unlock()
	var labels []ledger.Label
	for _, height := range heights {
		_ = k.loose.read(height, func(r storedRecord) error { // a damaged one leaves its chunks behind
			labels = append(labels, r.labels...)
			return nil
		})
	}
	if err := k.chunks.Remove(labels); err != nil {
		return err
	}
	for _, height := range heights {
		err = cmp.Or(err, disk.RemoveAll(k.loose.path(height)))
	}
	_ = disk.Remove(filepath.Dir(k.loose.path(heights[0]))) // if it is empty
	return err
}

func (k *keeper) refetch(ctx context.Context, height int64) error {
	if k.peers == nil {
		return errors.New("this node has no peer")
	}
	ctx, cancel := context.WithTimeout(ctx, k.Patience())
	defer cancel()
	b, err := k.peers.Block(ctx, uint64(height))
	if err != nil {
		return fmt.Errorf("no peer gives block %d: %w", height, err)
	}
	k.removing.Lock()
	defer k.removing.Unlock()
	return k.write(b)
}

// write puts a block that consensus will not see on the disk, after its chunks.
func (k *keeper) write(b ledgerclient.Block) error {
	block, err := comet.Encode(b.Record)
	if err != nil {
		return err
	}
	for i, label := range ledger.References(b.Txs) {
		if err := k.chunks.Write(label, b.Data[i]); err != nil {
			return err
		}
	}
	return k.loose.write(block)
}
