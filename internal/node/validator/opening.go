package validator

import (
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// opening is the block with which an act begins its era. It holds that act alone, and no other block holds one.
// The ledger's rules would take any act with enough votes, even one that was abandoned.
type opening struct {
	acts        []era.Act // nil if no act began the era
	from, opens era.Era
}

func (n *node) openingOf(e era.Era) opening {
	return opening{acts: n.actsOf(e), from: n.eras.list().At(e.First - 1), opens: e}
}

func (o opening) at(height uint64) bool { return o.acts != nil && height == o.opens.First }

func (o opening) check(txs [][]byte, height uint64) error {
	acts, isAct := ledger.ActsOf(txs)
	if !o.at(height) {
		if isAct {
			return errors.New("it holds an act, and begins no era")
		}
		return nil
	}
	opened, err := o.from.Follow(acts) // as readers will, who have not seen an era with no block
	if err != nil || opened.ID != o.opens.ID {
		return errors.Join(fmt.Errorf("it must hold act %d alone", o.opens.Number), err)
	}
	return nil
}
