package exchange

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// CellsUsed returns those that the guest needs for a frame, until the trial is next used. It only reads the store.
// It runs the frame as if it were authentic, which uses all that a skipped frame would.
func CellsUsed(trial *state.Trial, store *state.Store, f frame.Placed) []state.Index {
	store = trial.Start(store).Store()
	NewView(store).Edition() // which chooses the image, even for a frame that the rules never look at
	var key [32]byte
	host, reader := NewHost(store), frame.NewReader(f.Kind, f.Bytes)
	for tx := (frame.Entry{}); reader.Next(&tx); {
		SignerKey(host, f.First, tx.Key, &key)
	}
	host.Apply(f, true)
	return trial.Used()
}
