package volumes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/archive"
)

const (
	// copyBytes of a file are asked of a peer at once.
	copyBytes = 4 << 20
	// copyStretch is the most copying that a restart loses, besides one file.
	copyStretch = 10 * time.Second
)

// each passes visit every volume and directory that has some of the blocks, parents first.
// If one cannot be opened, visit gets only its ref, and the cause.
func (l *Library) each(ctx context.Context, refs []Ref, blocks segmentlog.Spans, visit func(*node, error) error) error {
	for _, ref := range refs {
		if len(blocks.Within(ref.Span)) == 0 {
			continue
		}
		n, failure := l.open(ctx, ref)
		if failure != nil {
			n = &node{Ref: ref}
		}
		if err := visit(n, failure); err != nil {
			return err
		}
		if err := l.each(ctx, Within(n.children, segmentlog.Spans{ref.Span}), blocks, visit); err != nil {
			return err
		}
	}
	return nil
}

var errStretchOver = errors.New("it is time to save what has been copied")

// Copy brings some of the uncopied blocks' files from peers to the node's own archive, and reports whether any were left.
// If it is told to give up, the blocks that nobody can supply become a gap, until somebody does.
func (l *Library) Copy(ctx context.Context, giveUp bool) (bool, error) {
	s, began := l.state.Load(), time.Now()
	if len(s.Uncopied) == 0 {
		return false, nil
	}
	var copied, lost segmentlog.Spans
	var cause error
	err := l.each(ctx, s.Refs, s.Uncopied, func(n *node, err error) error {
		if n.Level == 0 && len(copied) > 0 && time.Since(began) > copyStretch {
			return errStretchOver
		}
		files := n.allFiles()
		for i := 0; i < len(files) && err == nil; i++ {
			if err = l.Archive.Probe(ctx, files[i]); archive.Lost(err) {
				err = l.copyFile(ctx, files[i], err)
			}
		}
		if err == nil && n.Level == 0 {
			copied = copied.With(n.Span)
		} else if archive.Lost(err) || errors.Is(err, ErrMalformed) {
			lost, cause, n.children = lost.With(n.Span), err, nil
			return nil
		}
		return err
	})
	if errors.Is(err, errStretchOver) {
		err = nil
	}
	if !giveUp {
		lost = nil
	}
	if len(copied)+len(lost.Without(s.lost)) == 0 {
		return true, errors.Join(cause, err)
	}
	return true, errors.Join(cause, err, l.change(func(s *state) {
		s.Uncopied, s.lost = s.Uncopied.Without(copied), s.lost.Without(copied)
		for _, span := range lost {
			s.lost = s.lost.With(s.Uncopied.Within(span)...)
		}
	}))
}

// copyFile stores a file that some peer has. If none does, it returns why the file is wanted.
func (l *Library) copyFile(ctx context.Context, f archive.File, why error) error {
	if !l.owns(f) {
		return fmt.Errorf("%w: it names %s", ErrMalformed, f.Key())
	}
	first := int(l.rota.first.Load())
	for turn := range l.Peers {
		peer := l.Peers[(first+turn)%len(l.Peers)]
		refusal, err := l.copyFrom(ctx, peer, f)
		if refusal == nil || err != nil {
			return err
		}
		l.rota.Pass()
		why = fmt.Errorf("%w; from %v: %s", why, peer, refusal.Error())
	}
	return why
}

func (l *Library) copyFrom(ctx context.Context, peer Peer, f archive.File) (refusal, _ error) {
	local, err := l.newScratch(ctx)
	if err != nil {
		return nil, err
	}
	defer local.discard()
	for offset := int64(0); offset < f.Size; offset += copyBytes {
		data, refusal := peer.ReadFile(ctx, f, offset, min(copyBytes, f.Size-offset))
		if err := l.giveWay(ctx); refusal != nil || err != nil {
			return refusal, err
		}
		if _, err := local.Write(data); err != nil {
			return nil, err
		}
	}
	if got, err := archive.Describe(f.Name, local.content(f.Size)); err != nil || got != f {
		return errors.New("it sent another file"), err
	}
	_, err = l.store(ctx, f.Name, local.content(f.Size))
	return nil, err
}

func (l *Library) suspect(ref Ref, f archive.File) {
	if len(l.Uncopied().Within(ref.Span)) == 0 {
		l.suspects.Store(f, ref)
	}
}

// Mend looks at the files that reads have found lost. Those that are lost still, it copies from a peer. Failing that, it writes
// a directory anew from its children, and makes a gap of a volume, until the file is back or the gap is filled.
func (l *Library) Mend(ctx context.Context) error {
	failure := l.takeReport()
	l.suspects.Range(func(key, value any) bool {
		f, ref := key.(archive.File), value.(Ref)
		blocks, before := segmentlog.Spans{ref.Span}, l.state.Load()
		err := l.mend(ctx, before, ref, f)
		if lost := archive.Lost(err); (lost || err == nil) && lost != before.lost.Covers(ref.Span) {
			err = errors.Join(err, l.change(func(s *state) {
				s.lost = s.lost.Without(blocks)
				if lost && slices.Equal(Within(s.Refs, blocks), Within(before.Refs, blocks)) {
					s.lost = s.lost.With(blocks...)
				}
			}))
		}
		if err == nil {
			l.suspects.Delete(f)
		} else {
			failure = err
		}
		return ctx.Err() == nil
	})
	return failure
}

func (l *Library) mend(ctx context.Context, s *state, ref Ref, f archive.File) error {
	var used *node
	var unopened error
	err := l.each(ctx, s.Refs, firstBlockOf(ref.Span), func(n *node, err error) error {
		if n.Ref != ref {
			return nil
		}
		used, unopened = n, err
		return l.Archive.Check(ctx, f)
	})
	if archive.Lost(err) {
		err = l.copyFile(ctx, f, err)
	}
	if archive.Lost(err) && ref.Level > 0 && unopened == nil {
		if kept := Within(used.children, segmentlog.Spans{ref.Span}); len(kept) < len(used.children) { // the others have been replaced, and may be gone
			return l.change(func(now *state) {
				if blocks := spansOf(kept); slices.Equal(Within(now.Refs, blocks), Within(s.Refs, blocks)) {
					now.replace(blocks, kept...)
				}
			})
		}
		if _, err := l.writeDirectory(ctx, used.children); err != nil {
			return fmt.Errorf("%s is lost, and cannot be written anew for now: %s", f.Key(), err.Error())
		}
		return nil
	}
	return err
}
