package follow

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A replica's checkpoint is two lengths, the caller's note, the ledger's state and the cells.
var replicaFormat = disk.Format{Name: "replica", Version: 1}

// Replica is most of a plain [Machine]: one state, with no journal, and one checkpoint file.
type Replica struct {
	Genesis *genesis.Genesis
	Path    string
	Cores   int // the most to use
	// Note is the caller's own state, which is saved and resumed with the rest.
	Note []byte

	cells *state.Store
	rules *execute.Executor
}

// Resume implements [Machine].
func (r *Replica) Resume(context.Context) (base *ledger.State, _ error) {
	err := replicaFormat.Read(r.Path, func(in *bufio.Reader) error {
		var lengths [2]uint64
		if err := binary.Read(in, binary.LittleEndian, &lengths); err != nil {
			return err
		}
		both := make([]byte, lengths[0]+lengths[1])
		_, err := io.ReadFull(in, both)
		if err != nil {
			return err
		}
		if base, err = ledger.Unmarshal(r.Genesis, both[lengths[0]:]); err != nil {
			return err
		}
		cells, err := state.ReadSnapshot(in)
		if err == nil {
			r.install(cells, both[:lengths[0]])
		}
		return err
	})
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", r.Path, ErrEmpty)
	}
	return base, err
}

// Adopt implements [Machine].
func (r *Replica) Adopt(_ context.Context, start Start) error {
	r.install(start.Cells, nil)
	return nil
}

func (r *Replica) install(cells *state.Store, note []byte) {
	cells.Throttle(func(n int, task func(int)) { parallel.ForOn(r.Cores, n, task) })
	r.cells, r.rules, r.Note = cells, execute.New(cells), note
}

// Run checks a block's signatures and runs its frames. It appends what happened to recorder, which may be nil.
func (r *Replica) Run(b *Block, recorder *exchange.Recorder) {
	r.rules.Cores = r.Cores
	for _, span := range frame.Spans(b.Effects.Frames) {
		r.rules.Run(span, replay.AuthenticateOn(r.Cores, b.Effects.SigningID, r.cells, span), recorder)
	}
}

// Root returns the root of the state after the last block that was run.
func (r *Replica) Root() merkle.Hash { return r.cells.Root() }

// Save writes a checkpoint after b, the last block that was run.
func (r *Replica) Save(b *Block) error {
	encoded := b.State.Marshal()
	return replicaFormat.Write(r.Path, func(w io.Writer) error {
		for _, part := range []any{[2]uint64{uint64(len(r.Note)), uint64(len(encoded))}, r.Note, encoded} {
			if err := binary.Write(w, binary.LittleEndian, part); err != nil {
				return err
			}
		}
		return r.cells.WriteSnapshot(w)
	})
}
