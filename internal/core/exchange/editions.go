// Package exchange runs and reads the exchange under any edition of its rules.
//
// A state says which edition is in force, and an upgrade's frame names the guest image of the next.
// Each edition lives in a package that never asks which one runs: rules is the present one, and
// edition2 and frozen have those before it. So one release replays a chain from its genesis through every
// upgrade, and can be installed before its own rules come into force.
package exchange

import (
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/exchange/edition2"
	"github.com/tidewell/quayside/internal/core/exchange/frozen"
	"github.com/tidewell/quayside/internal/core/exchange/host"
	"github.com/tidewell/quayside/internal/core/exchange/rules"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/state"
)

// Edition numbers the rules of this release, and is how many images are retired.
const Edition = rules.Edition

// runner is one edition's rules, over one state.
type runner interface {
	Apply(f *decoded.Frame, p *frame.Placed, authentic bool)
	Try(f *decoded.Frame, txs []frame.Tx, height, paid uint64)
	NewBlock()
	SignerKey(first bool, index uint64, public *[32]byte) bool
}

// turner is the runner of an edition that has turns.
type turner interface {
	TryTurn(f *decoded.Frame, txs []frame.Tx, height, paid uint64, unposted *rules.Unposted, order []int) (_ []int, turn int)
}

// editions has the native twin of each guest image, by [retired.Edition].
var editions = [Edition + 1]struct {
	runner func(*host.Base) runner
	// takeOver converts an opening state of the edition before. It is nil if package frozen writes this one's.
	takeOver func(*host.Base, Setup)
}{
	0: {runner: frozenRunner},
	1: {runner: frozenRunner},
	2: {
		runner:   func(base *host.Base) runner { return edition2.NewHost(base) },
		takeOver: func(base *host.Base, setup Setup) { edition2.NewHost(base).TakeOver(setup.Width) },
	},
	3: {
		runner:   func(base *host.Base) runner { return rules.NewHost(base) },
		takeOver: func(base *host.Base, setup Setup) { rules.NewHost(base).TakeOver(setup.Width) },
	},
}

func frozenRunner(base *host.Base) runner { return frozen.NewHost(base) }

// editionFor returns the edition that runs a frame: the one in force, unless the frame starts another.
func editionFor(p *frame.Placed, inForce uint32) uint32 {
	var item frame.UpgradeItem
	if p.Kind != frame.Upgrade || !item.Decode(p.Bytes) {
		return inForce
	}
	if next := retired.Edition(item.Image); item.Bare == (next == 0) {
		return next
	}
	return inForce
}

// EditionFor returns the edition of the rules that runs a frame, given a witness of what it touches.
func EditionFor(p frame.Placed, witness *state.Partial) uint32 {
	return editionFor(&p, rules.EditionIn(witness.Get(rules.ParamsCell)))
}

// Open writes the opening state into an empty store. Accounts may be nil. It
// does not check their keys, which [WriteOpening] does once for every reader.
// After an error the store is of no use.
func Open(store *state.Store, setup Setup, accounts iter.Seq[OpeningAccount]) (Summary, error) {
	if err := setup.Validate(); err != nil {
		return Summary{}, err
	}
	if setup.Edition > Edition {
		return Summary{}, fmt.Errorf("this release has no edition %d of the rules", setup.Edition)
	}
	if accounts == nil {
		accounts = func(func(OpeningAccount) bool) {}
	}
	first := setup
	for editions[first.Edition].takeOver != nil {
		first.Edition--
	}
	summary, err := frozen.Open(store, first, accounts)
	if err != nil {
		return Summary{}, err
	}
	for _, later := range editions[first.Edition+1 : setup.Edition+1] {
		later.takeOver(host.On(store, nil), setup)
	}
	return summary, nil
}

// OpenFrom is [Open] with the accounts of an opening file, which it reads to the end.
func OpenFrom(store *state.Store, setup Setup, r io.Reader) (Summary, error) {
	var readErr error
	summary, err := Open(store, setup, func(yield func(OpeningAccount) bool) { readErr = ReadOpening(r, yield) })
	if err := errors.Join(readErr, err); err != nil {
		return Summary{}, err
	}
	return summary, nil
}
