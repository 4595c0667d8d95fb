package disk

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"syscall"
	"time"
)

// roomPoll is how often a patient write looks for room.
const roomPoll = 200 * time.Millisecond

// Patience makes a write wait while the disk is full, as it would if the disk were frozen. A nil one never waits.
type Patience struct {
	until <-chan struct{}
	log   *slog.Logger
}

// NewPatience returns one that lasts as long as ctx.
func NewPatience(ctx context.Context, log *slog.Logger) *Patience { return &Patience{ctx.Done(), log} }

// Do repeats a change until it finds room. A sync must not be repeated, since one that has failed may have dropped its data.
func (p *Patience) Do(change func() error) error {
	for warned := false; ; warned = true {
		err := change()
		if p == nil || !Full(err) || errors.Is(err, syscall.EFBIG) { // no room that is freed lifts a limit on file size
			return err
		}
		if !warned {
			p.log.Error("the disk is full; this node goes on from memory for as long as it can, so free some space now", "error", err)
		}
		select {
		case <-p.until:
			return err
		case <-time.After(roomPoll):
		}
	}
}

// Write is [Format.Write].
func (p *Patience) Write(f Format, path string, write func(io.Writer) error) error {
	return p.replace(path, 0o644, func(file io.Writer) error { return f.write(file, bufferBytes, write) })
}
