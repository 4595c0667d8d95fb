//go:build !guest

package rules

// Allowance is what a paying key may spend in a day, and has spent in one.
type Allowance struct {
	Asset            uint16
	Amount, Fees     uint64
	Spent, FeesSpent uint64
	NextDay          uint64 // the block in which its count starts anew
}

// Allowance returns a key's for the block at height, if it is a paying key.
func (v View) Allowance(index, height uint64) (Allowance, bool) {
	if key, _ := v.Key(index); !key.Paying {
		return Allowance{}, false
	}
	a, t := read[allowanceCell](v, controlIndex(index)), read[terms](v, termsIndex)
	spent, fees := a.on(t.day(height))
	return Allowance{a.asset, a.amount, a.fees, spent, fees, (height/uint64(t.dayBlocks) + 1) * uint64(t.dayBlocks)}, true
}

// Approval is a step that one key lets another send.
type Approval struct {
	Hash      [32]byte
	Sender    uint64
	LastBlock uint64
}

// Approval returns the one that a key has given, if it could be used in the block at height.
func (v View) Approval(index, height uint64) (Approval, bool) {
	a := v.approvalCell(index)
	sender := uint64(a.sender) - 1
	open := a.hash != [32]byte{} && a.isOpenTo(sender, height, read[terms](v, termsIndex)) && !v.key(index).Revoked && !v.key(sender).Revoked
	if !open {
		return Approval{}, false
	}
	return Approval{a.hash, sender, uint64(a.lastBlock)}, true
}

// LastStep returns the number of the last approved step that a key has sent, or 0.
func (v View) LastStep(index uint64) uint64 { return v.approvalCell(index).lastStep }

func (v View) approvalCell(index uint64) *approvalCell {
	if key, exists := v.Key(index); !exists || key.Paying {
		return new(approvalCell)
	}
	return read[approvalCell](v, controlIndex(index))
}
