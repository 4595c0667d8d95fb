package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
	"github.com/tidewell/quayside/internal/sys/archive"
)

const (
	// surveyBlocks pass between two listings of the archive.
	surveyBlocks = 300
	// mendingSpell is how long the keeper mends before it lists again. Someone may be copying the files back.
	mendingSpell = time.Minute
)

// archiveHealth is what reads and listings have found.
type archiveHealth struct {
	mu          sync.Mutex
	unreadable  error
	tried       oldblocks.Entry // what could not be read
	lost        map[oldblocks.Entry]error
	lostThrough uint64 // the highest block of those
	example     error
}

// note takes the result of using a volume, and reports whether that is news.
func (h *archiveHealth) note(e oldblocks.Entry, err error) (news bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case archive.Lost(err):
		news = h.lost[e] == nil
		h.lose(e, err)
	case archive.Failed(err):
		news, h.unreadable, h.tried = h.unreadable == nil, err, e
	}
	return news
}

func (h *archiveHealth) lose(e oldblocks.Entry, err error) {
	if h.lost == nil {
		h.lost = map[oldblocks.Entry]error{}
	}
	h.lost[e] = err
	if e.Through > h.lostThrough {
		h.lostThrough, h.example = e.Through, fmt.Errorf("blocks %d to %d: %w", e.From, e.Through, err)
	}
}

// revise forgets the losses that are over, and adds those that a listing has found.
func (h *archiveHealth) revise(missing []oldblocks.Entry, over func(oldblocks.Entry, error) bool) (lost []oldblocks.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	before := h.lost
	h.unreadable, h.lost, h.lostThrough = nil, nil, 0
	for e, err := range before {
		if !over(e, err) {
			h.lose(e, err)
		}
	}
	for _, e := range missing {
		h.lose(e, archive.ErrMissing)
	}
	return slices.Collect(maps.Keys(h.lost)) // in no order, so that one which nobody has holds up no other
}

// survey lists the archive, and tries again the file that could not be read.
func (k *keeper) survey(ctx context.Context) (missing []oldblocks.Entry, _ error) {
	k.health.mu.Lock()
	tried := k.health.tried
	k.health.mu.Unlock()
	missing, err := k.Missing(ctx)
	if err == nil && tried.From > 0 {
		if again := k.Archive.Probe(ctx, k.File(tried.Volume)); !archive.Lost(again) {
			err = again
		}
	}
	k.health.note(tried, err)
	return missing, err
}

// mend lists the archive, and replaces each volume that is missing or damaged: by another that is there, or from the peers.
func (k *keeper) mend(ctx context.Context) error {
	missing, err := k.survey(ctx)
	if err != nil {
		return err
	}
	// What a read has missed stays lost, though it is listed. Only a listing gives the bare error.
	lost := k.health.revise(missing, func(_ oldblocks.Entry, err error) bool { return errors.Unwrap(err) == nil })
	if len(lost) == 0 {
		return nil
	}
	mended := map[oldblocks.Entry]bool{}
	defer k.health.revise(nil, func(e oldblocks.Entry, _ error) bool { return mended[e] })
	began := time.Now()
	for _, e := range lost {
		if time.Since(began) > mendingSpell {
			k.mending.wake.Notify()
			break
		}
		if err := k.Mend(ctx, e, k.peers); err != nil {
			return err
		}
		mended[e] = true
		k.mended.Add(1)
		k.log.Warn("the archive had lost or damaged some blocks, and has them again", "from", e.From, "through", e.Through)
	}
	return nil
}

// trouble says what is wrong with the archive, if anything, and from which block on the node can serve all despite that.
func (k *keeper) trouble() (problem string, servesFrom uint64) {
	h := &k.health
	h.mu.Lock()
	defer h.mu.Unlock()
	unfilled := k.filling.failed()
	if !archive.Failed(unfilled) {
		unfilled = nil // the gap shows by itself
	}
	switch unwritten := cmp.Or(k.moving.failed(), unfilled, k.mending.failed()); {
	case h.unreadable != nil:
		return fmt.Sprintf("it cannot read old blocks from %s: %v", k.Archive, h.unreadable), k.Top() + 1
	case len(h.lost) > 0:
		return fmt.Sprintf("%d of its files in %s are missing or damaged (%v). It fetches them if a peer has them; if the archive has moved, copy the old one there",
			len(h.lost), k.Archive, h.example), h.lostThrough + 1
	case unwritten != nil:
		return fmt.Sprintf("it cannot put old blocks in %s: %v", k.Archive, unwritten), 1
	case k.copying.failed() != nil:
		return fmt.Sprintf("it cannot put new blocks in %s, so a restore would lose those after %d: %v", k.Archive, max(k.copied.Load(), k.Top()), k.copying.failed()), 1
	}
	return "", 1
}
