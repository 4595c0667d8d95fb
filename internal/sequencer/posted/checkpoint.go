package posted

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sequencer/peer"
	"github.com/tidewell/quayside/internal/state"
	"github.com/tidewell/quayside/internal/uplink"
)

// Effort counts about a microsecond for each operation run, so the difference
// between two counts is roughly the time that it takes to replay from one to the other.
const (
	blockEffort = 2000
	// DefaultSaveEffort keeps the replay at a restart to a few seconds.
	DefaultSaveEffort = 4_000_000

	checkpointProtocol peer.Protocol = "checkpoint"
	// copySilence is how long either end of a copy waits for the other.
	copySilence    = 10 * time.Second
	maxLedgerState = 1 << 30
	openingRetry   = 200 * time.Millisecond
)

var (
	checkpointFormat = durable.Format{Name: "seq-posted", Version: 1}
	le               = binary.LittleEndian
)

// A checkpoint is this, the last chunks taken, the ledger's state and the cells.
type checkpointHead struct {
	Effort      uint64 // since genesis
	Taken       uint64
	LedgerBytes uint64
}

// capture returns a function that writes the present state, and must be
// called once. The caller holds whole.
func (v *View) capture() func(io.Writer) error {
	taken, ledger, cells := v.Ran().Taken, v.chain.Marshal(), v.host.State.BranchCells()
	head := checkpointHead{v.effort, uint64(len(taken)), uint64(len(ledger))}
	return func(w io.Writer) error {
		defer cells.Release()
		for _, part := range []any{head, taken, ledger} {
			if err := binary.Write(w, le, part); err != nil {
				return err
			}
		}
		return cells.WriteSnapshot(w)
	}
}

func (v *View) restore(r *bufio.Reader) error {
	var head checkpointHead
	if err := binary.Read(r, le, &head); err != nil {
		return err
	}
	if head.Taken > keptChunks || head.LedgerBytes > maxLedgerState {
		return fmt.Errorf("a checkpoint lists %d chunks and %d bytes of ledger state", head.Taken, head.LedgerBytes)
	}
	taken, encoded := make([]Taken, head.Taken), make([]byte, head.LedgerBytes)
	if err := errors.Join(binary.Read(r, le, taken), binary.Read(r, le, encoded)); err != nil {
		return err
	}
	ledger, err := chain.Unmarshal(v.Genesis, encoded)
	if err != nil {
		return err
	}
	cells, err := state.ReadSnapshot(r)
	if err == nil {
		v.install(ledger, cells, taken, head.Effort)
	}
	return err
}

func (v *View) install(ledger *chain.State, cells *state.Store, taken []Taken, effort uint64) {
	v.whole.Lock()
	defer v.whole.Unlock()
	v.cells.Lock()
	v.host = rules.NewHost(cells)
	v.host.Recorder = &rules.Recorder{NoEvents: true}
	v.cells.Unlock()
	v.chain, v.effort, v.saved, v.savedAt = ledger, effort, effort, ledger.Height()
	head := headOf(ledger, taken)
	v.head.Store(head)
	v.ran.Store(head)
	v.Advanced.Notify()
	v.Executed.Notify()
}

// load starts from the newest of this node's checkpoint, a peer's state and the opening file.
func (v *View) load(ctx context.Context) error {
	err := checkpointFormat.Read(v.Path, v.restore)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w; if the file is damaged, delete it and start the node again, and it will be rebuilt", err)
	}
	if v.copyFromPeer(ctx, 2*v.SaveEffort) || err == nil {
		return nil
	}
	opening, err := v.Ledger.Opening(ctx)
	for ; errors.Is(err, uplink.ErrUnreachable) && ctx.Err() == nil; opening, err = v.Ledger.Opening(ctx) {
		time.Sleep(openingRetry)
	}
	if err != nil {
		return err
	}
	cells := state.New()
	if _, err := rules.OpenFrom(cells, v.Genesis.Setup(), bytes.NewReader(opening)); err != nil {
		return fmt.Errorf("the opening file: %w", err)
	}
	ledger, err := chain.New(v.Genesis)
	if err == nil {
		v.install(ledger, cells, nil, 0)
	}
	return err
}

// saveIfDue begins to write a checkpoint if enough has happened, or a window has
// passed: a ledger that prunes keeps only two. The caller holds whole.
func (v *View) saveIfDue() {
	if float64(v.effort-v.saved) >= v.stagger*float64(max(v.SaveEffort, rules.NewView(v.host.State).KeyCount())) ||
		float64(v.chain.Height()-v.savedAt) >= v.stagger*float64(v.Genesis.Game.Window) {
		v.save()
	}
}

func (v *View) save() {
	if !v.saving.CompareAndSwap(false, true) {
		return
	}
	write := v.capture()
	v.saved, v.savedAt = v.effort, v.chain.Height()
	v.writers.Go(func() {
		defer v.saving.Store(false)
		if err := checkpointFormat.Write(v.Path, write); err != nil {
			v.Stop(fmt.Errorf("cannot write a checkpoint: %w", err))
		}
	})
}

// copyFromPeer takes the state of a peer that is more than lead ahead, if there is one.
func (v *View) copyFromPeer(ctx context.Context, lead uint64) bool {
	for _, name := range v.Network.Others() {
		conn, err := v.Network.Dial(ctx, name, checkpointProtocol)
		if err != nil {
			continue
		}
		release := context.AfterFunc(ctx, func() { _ = conn.Close() })
		if err = binary.Write(impatient{conn}, le, v.effort+lead); err == nil {
			err = v.restore(bufio.NewReaderSize(impatient{conn}, 1<<20))
		}
		release()
		_ = conn.Close()
		if err == nil {
			v.Log.Info("copied the posted state from a peer", "peer", name, "height", v.chain.Height())
			v.whole.Lock()
			defer v.whole.Unlock()
			v.save()
			return true
		}
	}
	return false
}

// serveCheckpoint sends the state if its effort is above the one asked for, and otherwise hangs up.
func (v *View) serveCheckpoint(_ context.Context, conn net.Conn) {
	var above uint64
	if err := binary.Read(impatient{conn}, le, &above); err != nil || v.Ran() == nil {
		return
	}
	var write func(io.Writer) error
	v.whole.Lock()
	if v.effort > above {
		write = v.capture()
	}
	v.whole.Unlock()
	if write != nil {
		_ = write(impatient{conn}) // the peer sees a short stream, and asks another
	}
}

// impatient is a connection on which each read or write has a deadline.
type impatient struct{ net.Conn }

func (c impatient) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(copySilence))
	return c.Conn.Read(p)
}

func (c impatient) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(copySilence))
	return c.Conn.Write(p)
}
