package ledger

import (
	"testing"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Until the upgrade, a block must be valid exactly when the first release finds it so, and have the same leaves.
func TestEdition0TakesNoNewEncodingsAndTagsNoHeights(t *testing.T) {
	w := newWorld(t, func(g *genesis.Genesis) { g.Image = firstImage })
	forced := func(lastBlock uint64, reference string) []byte {
		ops := []frame.Op{{Kind: frame.Transfer, Amount: 1, Reference: frame.NewReference(reference)}}
		return w.sign(alice, &Inbox{Forced: [][]byte{frame.SignExpiring(alice, w.id, frame.DomainForced, 0, 0, lastBlock, ops)}})
	}
	w.refuses(ErrMalformed, forced(9, ""))
	w.refuses(ErrMalformed, forced(0, "INV-7"))
	expect(t, "the height under edition 0", w.block(w.chunk(0, testFrame(50, 1, 1))).Frames[0].Height, 0)

	_, decree := w.schedule(secondImage, 700)
	w.block(decree)
	w.finalize(merkle.Hash{5})
	w.runUntil(func() bool { return w.Image() == secondImage })
	e := w.block(forced(9, "INV-7"))
	var item frame.UpgradeItem
	expect(t, "the upgrade's frame decodes", item.Decode(e.Frames[0].Bytes), true)
	expect(t, "the upgrade", item, frame.UpgradeItem{Image: secondImage, TradesFrom: e.Height + 60, DayBlocks: 43_200, ReferenceRoom: 1 << 24})
	expect(t, "the height under edition 1", e.Frames[0].Height, e.Height)
	expect(t, "the forced transaction is taken", len(e.Inbox), 1)
}

var firstImage, secondImage = merkle.Hash(retired.Images()[0].Hash), merkle.Hash(retired.Images()[1].Hash)

var thirdImage = merkle.Hash(retired.Images()[2].Hash)

// successor returns an image that may follow the genesis's.
func (w *world) successor() merkle.Hash {
	if w.genesis.Image == secondImage {
		return thirdImage
	}
	return newImage
}
