//go:build !guest

package rules

// Controls is a copy of what limits a key and what it has approved. Both depend on the block that is asked about.
type Controls struct {
	allowance allowanceCell // of a paying key
	approval  approvalCell  // of any other
	terms     terms
}

// Controls returns a key's. They are empty if there is no such key.
func (v View) Controls(index uint64) (c Controls) {
	key, exists := v.Key(index)
	switch c.terms = *read[terms](v, termsIndex); {
	case !exists:
	case key.Paying:
		c.allowance = *read[allowanceCell](v, controlIndex(index))
	default:
		c.approval = *read[approvalCell](v, controlIndex(index))
		if sender, _ := v.Key(uint64(c.approval.sender) - 1); key.Revoked || sender.Revoked {
			clear(c.approval.hash[:])
		}
	}
	return c
}

// Allowance is what a paying key may spend in a day, and has spent in one.
type Allowance struct {
	Asset            uint16
	Amount, Fees     uint64
	Spent, FeesSpent uint64
	NextDay          uint64 // the block in which its count starts anew
}

// Allowance returns a paying key's, for the block at height. The ledger's clock can have begun the next day ahead of that.
func (c Controls) Allowance(height uint64) (Allowance, bool) {
	a := &c.allowance
	if a.amount == 0 {
		return Allowance{}, false
	}
	day := max(c.terms.day(height), a.day)
	spent, fees := a.on(day)
	return Allowance{a.asset, a.amount, a.fees, spent, fees, (uint64(day) + 1) * uint64(c.terms.dayBlocks)}, true
}

// Approval is a step that one key lets another send.
type Approval struct {
	Hash      [32]byte
	Sender    uint64
	LastBlock uint64
}

// Approval returns the one that the key has given, if it could be used in the block at height.
func (c Controls) Approval(height uint64) (Approval, bool) {
	a, sender := &c.approval, uint64(c.approval.sender)-1
	if a.hash == [32]byte{} || !a.isOpenTo(sender, height, &c.terms) {
		return Approval{}, false
	}
	return Approval{a.hash, sender, uint64(a.lastBlock)}, true
}

// LastStep returns the number of the last approved step that the key has sent, or 0.
func (c Controls) LastStep() uint64 { return c.approval.lastStep }
