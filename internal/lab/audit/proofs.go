package audit

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/state"
)

// checkProofsOf checks the proofs that name a batch, with the model at its end.
func (j *judge) checkProofsOf(batch uint64) {
	for _, c := range j.proofs[batch] {
		j.exercise(ProofsHold, 1)
		if wrong := j.faultInProof(as[*api.ProveBalanceRequest](c.Request), as[*api.ProveBalanceResponse](c.Response)); wrong != "" {
			j.violate(ProofsHold, "%v proved {%v} in batch %d with %s", c, c.Request, batch, wrong)
		}
	}
	delete(j.proofs, batch)
}

func (j *judge) faultInProof(request *api.ProveBalanceRequest, got *api.ProveBalanceResponse) string {
	root := j.game.batches[got.GetBatch()].root
	if got.GetRoot() != root.String() {
		return fmt.Sprintf("the root %.8s, where a clean replay has %s", got.GetRoot(), root.Short())
	} else if !j.exchange.HasAccount(request.GetAccount()) {
		return noSuchAccount
	}
	var cells []exchange.ProvedCell
	for _, told := range slices.Concat(got.GetCells(), got.GetListedCells()) {
		cell, top := climb(told)
		if top != root {
			return fmt.Sprintf("a cell %#x that does not hash to the root", told.GetIndex())
		}
		cells = append(cells, cell)
	}
	// Only the rules know the cells' layout. What they read from them is compared with the model.
	account, _, err := exchange.VerifyAccount(root, request.GetAccount(), cells[:len(got.GetCells())])
	listed, _, unlisted := exchange.VerifyListed(root, request.GetAccount(), cells[len(got.GetCells()):])
	if err := cmp.Or(err, unlisted); err != nil {
		return err.Error()
	}
	for _, b := range listed {
		account.Balances = append(account.Balances, b.Balance)
	}
	var proved []*api.Balance
	for _, b := range account.Balances {
		proved = append(proved, &api.Balance{Asset: uint32(b.Asset), Available: b.Available, Held: b.Held})
	}
	want, asked := j.balances(request.GetAccount()), &api.Balance{Asset: request.GetAsset()}
	if at := slices.IndexFunc(want, func(b *api.Balance) bool { return b.Asset == asked.Asset }); at >= 0 {
		asked = want[at]
	}
	return cmp.Or(differ([]*api.Balance{got.GetBalance()}, []*api.Balance{asked}), differ(proved, want))
}

// climb hashes a cell up to its root, as the API's schema tells any client to.
func climb(told *api.CellProof) (cell exchange.ProvedCell, top [sha256.Size]byte) {
	content, _ := hex.DecodeString(told.GetCell()) // a bad one gives another root
	cell.Index, top = state.Index(told.GetIndex()), sha256.Sum256(content)
	copy(cell.Cell[:], content)
	for i, text := range told.GetSiblings() {
		var sibling [sha256.Size]byte
		decoded, _ := hex.DecodeString(text)
		copy(sibling[:], decoded)
		if cell.Siblings = append(cell.Siblings, sibling); told.GetIndex()>>i&1 == 1 {
			top = sha256.Sum256(slices.Concat(sibling[:], top[:]))
		} else {
			top = sha256.Sum256(slices.Concat(top[:], sibling[:]))
		}
	}
	return cell, top
}

// checkProofIsFinal holds that a proof's batch was the last final one at its position.
func (j *judge) checkProofIsFinal(c Call, got *api.ProveBalanceResponse) {
	final, height := uint64(0), got.GetPosition().GetHeight()
	for number, b := range j.game.batches {
		if b.decided != 0 && b.decided <= height {
			final = uint64(number)
		}
	}
	if got.GetBatch() != final {
		j.violate(ProofsHold, "%v proved a balance in batch %d, and the last final one in block %d is %d", c, got.GetBatch(), height, final)
	}
}
