package sig

const (
	// sumOverhead is the fixed cost of one multi-scalar multiplication, in units
	// of what one more signature adds to it.
	sumOverhead = 6
	// waryChecks is how many checks after a false aggregate skip the joint test.
	waryChecks = 32
)

// testAggregates marks the false ones. Only the operator can post one, and could
// make halving useless, so if one is false then each is tested alone: for a frame
// of some size that costs about twice its share of the joint test. An operator
// who has done it once may go on, and must not make us pay for both each time.
func (c *Checker) testAggregates(claims []uint32) {
	if len(claims) == 0 || c.wary == 0 && c.hold(claims) {
		return
	}
	c.wary = max(0, c.wary-1)
	c.testAlone(claims)
	for _, n := range claims {
		if !c.valid[n] {
			c.wary = waryChecks
		}
	}
}

func (c *Checker) testAlone(claims []uint32) {
	for i, n := range claims {
		c.valid[n] = c.hold(claims[i : i+1])
	}
}

// testSingles marks the false ones, which anyone can send. Halving finds a few
// for little more than one further pass. If most are false it would cost a pass
// for every level, so it may spend half of what testing each alone costs, and
// then the rest are tested alone.
func (c *Checker) testSingles(singles []uint32) {
	if len(singles) == 0 || c.hold(singles) {
		return
	}
	budget := len(singles) * (1 + sumOverhead) / 2
	for suspects := [][]uint32{singles}; len(suspects) > 0; suspects = suspects[1:] {
		group := suspects[0]
		if len(group) == 1 {
			c.valid[group[0]] = false
			continue
		}
		if len(group)+2*sumOverhead > budget {
			c.testAlone(group)
			continue
		}
		left, right := group[:len(group)/2], group[len(group)/2:]
		budget -= len(left) + sumOverhead
		if c.hold(left) {
			suspects = append(suspects, right)
			continue
		}
		suspects = append(suspects, left)
		if budget -= len(right) + sumOverhead; !c.hold(right) {
			suspects = append(suspects, right)
		}
	}
}
