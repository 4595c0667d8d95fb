package sig

// sumOverhead is the fixed cost of one multi-scalar multiplication, in units
// of what one more signature adds to it.
const sumOverhead = 6

// findFalse marks the false ones among claims, of which there is at least one.
//
// Halving finds a few false claims for little more than one further pass, but
// if most are false it costs a pass for every level. So halving gets half of
// what it would cost to test each claim alone, and when that is spent the rest
// are tested alone. No mix of claims costs more than the two together.
func (c *Checker) findFalse(claims []uint32) {
	budget := (c.signaturesIn(claims) + sumOverhead*len(claims)) / 2
	for suspects := [][]uint32{claims}; len(suspects) > 0; suspects = suspects[1:] {
		group := suspects[0]
		if len(group) == 1 {
			c.valid[group[0]] = false
			continue
		}
		left, right := group[:len(group)/2], group[len(group)/2:]
		if c.signaturesIn(group)+2*sumOverhead > budget {
			for i, n := range group {
				c.valid[n] = c.hold(group[i : i+1])
			}
			continue
		}
		budget -= c.signaturesIn(left) + sumOverhead
		if c.hold(left) {
			suspects = append(suspects, right)
			continue
		}
		suspects = append(suspects, left)
		if budget -= c.signaturesIn(right) + sumOverhead; !c.hold(right) {
			suspects = append(suspects, right)
		}
	}
}

func (c *Checker) signaturesIn(claims []uint32) (n int) {
	for _, i := range claims {
		n += c.claims[i].size()
	}
	return n
}
