package oldblocks

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// sourcePatience is how many times the archive's patience a source gets for each block. It may have to ask its own archive.
const sourcePatience = 3

var (
	errNoSource = errors.New("no ledger node was asked for them")
	errNotGiven = errors.New("no ledger node gives them")
	errEnough   = errors.New("no more blocks are wanted")
)

// Source gives checked blocks, as a [ledgerclient.Client] does.
type Source interface {
	Block(ctx context.Context, height uint64) (ledgerclient.Block, error)
	Follow(ctx context.Context, from uint64, use func(ledgerclient.Block) error) error
	Statuses(context.Context) []ledgerclient.NodeStatus
}

// Pull passes use a source's blocks from a height on, while that asks for more. It gives up on a source that has stopped.
func Pull(ctx context.Context, source Source, from uint64, patience time.Duration, use func(ledgerclient.Block) (more bool, _ error)) error {
	if source == nil {
		return errNoSource
	}
	pulling, stop := context.WithCancel(ctx)
	defer stop()
	watchdog := time.AfterFunc(patience, stop)
	defer watchdog.Stop()
	var failure error
	err := source.Follow(pulling, from, func(b ledgerclient.Block) error {
		watchdog.Stop()
		var more bool
		if more, failure = use(b); !more || failure != nil {
			return errEnough
		}
		watchdog.Reset(patience)
		return nil
	})
	switch {
	case errors.Is(err, errEnough):
		return failure
	case ctx.Err() == nil && (pulling.Err() != nil || errors.Is(err, ledgerclient.ErrPruned)):
		return errNotGiven
	}
	return err
}

// Patience returns how long a source may take over a block.
func (s *Store) Patience() time.Duration { return sourcePatience * s.Archive.Patience }

// fetch stores the source's blocks from a height to the last that is wanted, and returns their entries, newest first.
func (s *Store) fetch(ctx context.Context, from uint64, w Want) (entries []Entry, _ error) {
	for next := from; next <= w.Through; {
		e, err := s.fetchVolume(ctx, next, w)
		if errors.Is(err, errNotGiven) && next == from {
			if oldest := oldestAt(ctx, w.Source); from < oldest && oldest <= w.Through { // they have pruned part of the run
				return s.fetch(ctx, oldest, w)
			}
		}
		if errors.Is(err, errNotGiven) || errors.Is(err, errNoSource) {
			return nil, &LackError{next, w.Through, err}
		} else if err != nil {
			return nil, err
		}
		if next > from && !e.Parent.admits(entries[0].End) || e.Through == w.Through && !w.End.admits(e.End) {
			return nil, fmt.Errorf("blocks %d to %d of the other nodes are of another history", e.From, e.Through)
		}
		entries, next = slices.Insert(entries, 0, e), e.Through+1
	}
	return entries, nil
}

// oldestAt returns the lowest block that any of a source's nodes offers, or 0.
func oldestAt(ctx context.Context, source Source) (oldest uint64) {
	for _, node := range source.Statuses(ctx) {
		if node.Err == nil && (oldest == 0 || node.Status.OldestHeight < oldest) {
			oldest = node.Status.OldestHeight
		}
	}
	return oldest
}

// fetchVolume gathers the blocks in a file with no name, which nothing can leave behind.
func (s *Store) fetchVolume(ctx context.Context, from uint64, w Want) (Entry, error) {
	if err := disk.MkdirAll(s.Dir); err != nil {
		return Entry{}, err
	}
	path := filepath.Join(s.Dir, rand.Text()+".tmp")
	file, err := disk.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return Entry{}, err
	}
	defer file.Close()
	if err := disk.Remove(path); err != nil {
		return Entry{}, err
	}
	var d Draft
	err = Pull(ctx, w.Source, from, s.Patience(), func(b ledgerclient.Block) (bool, error) {
		pieces := net.Buffers{signed.EncodeRecord(b.Record.Commit, b.Record.Parts())}
		if err := d.Add(b.Record, len(pieces[0])); err != nil {
			return false, err
		}
		for _, chunk := range b.Data {
			pieces = append(pieces, chunk.Pieces()...)
		}
		if free, err := disk.FreeBytes(s.Dir); err == nil && uint64(free) < 2*d.bytes {
			return false, fmt.Errorf("the disk of %s is too full to gather blocks on", s.Dir)
		}
		_, err := pieces.WriteTo(file)
		return b.Height < w.Through && !s.Full(&d), err
	})
	if err != nil {
		return Entry{}, err
	}
	return s.Put(ctx, &d, func(w io.Writer) error {
		_, err := io.Copy(w, io.NewSectionReader(file, 0, int64(d.bytes)))
		return err
	})
}
