//go:build !guest

package rules

import (
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// ProvedCell is a cell with the siblings that tie it to a root.
type ProvedCell struct {
	Index    state.Index
	Cell     state.Cell
	Siblings []merkle.Hash
}

// AccountCells returns the cells that hold all of an account's balances: one
// for most accounts, and never more than 18.
func (v View) AccountCells(number uint64) []state.Index {
	var indexes []state.Index
	readAccount(number, func(i state.Index) *state.Cell {
		indexes = append(indexes, i)
		return v.store.Get(i)
	})
	return indexes
}

// ProveAccount proves all of an account's balances, or that it does not exist,
// against the store's root.
func (v View) ProveAccount(number uint64) []ProvedCell {
	var proof []ProvedCell
	for _, i := range v.AccountCells(number) {
		proof = append(proof, ProvedCell{Index: i, Cell: *v.store.Get(i), Siblings: v.store.Prove(i)})
	}
	return proof
}

// ErrBadProof means that a proof does not show what it claims.
var ErrBadProof = errors.New("the account proof is wrong")

// VerifyAccount checks a proof from [View.ProveAccount] against a root, and
// returns what it shows. A proof that leaves out any balance is refused.
func VerifyAccount(root merkle.Hash, number uint64, proof []ProvedCell) (account Account, exists bool, err error) {
	account, exists = readAccount(number, func(i state.Index) *state.Cell {
		switch {
		case err != nil:
		case len(proof) == 0 || proof[0].Index != i:
			err = fmt.Errorf("%w: it lacks cell %#x", ErrBadProof, uint64(i))
		case !state.VerifyCell(root, i, &proof[0].Cell, proof[0].Siblings):
			err = fmt.Errorf("%w: cell %#x is not under root %s", ErrBadProof, uint64(i), root)
		default:
			proved := &proof[0].Cell
			proof = proof[1:]
			return proved
		}
		return new(state.Cell)
	})
	if err == nil && len(proof) != 0 {
		err = fmt.Errorf("%w: it has %d cells too many", ErrBadProof, len(proof))
	}
	if err != nil {
		return Account{}, false, err
	}
	return account, exists, nil
}
