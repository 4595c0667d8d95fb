package sig

import "slices"

// sumOverhead is the fixed cost of one multi-scalar multiplication, in units
// of what one more signature adds to it.
const sumOverhead = 6

// findFalse marks the false ones among claims, of which there is at least one.
//
// Anyone can send a false signature, so whole signatures are set apart and
// searched by halving. Only the operator can post a false aggregate, and could
// make halving useless, so if one is false then each is tested alone. For a
// frame of some size that costs only about twice its share of the whole sum.
func (c *Checker) findFalse(claims []uint32) {
	isAggregate := func(n uint32) bool { return c.claims[n].aggregate }
	singles := slices.DeleteFunc(slices.Clone(claims), isAggregate)
	aggregates := slices.DeleteFunc(claims, func(n uint32) bool { return !isAggregate(n) })
	switch {
	case len(aggregates) == 0:
		c.halve(singles)
	case len(singles) == 0 || c.hold(singles):
		c.testAlone(aggregates)
	default:
		if c.halve(singles); !c.hold(aggregates) {
			c.testAlone(aggregates)
		}
	}
}

func (c *Checker) testAlone(claims []uint32) {
	for i, n := range claims {
		c.valid[n] = c.hold(claims[i : i+1])
	}
}

// halve finds a few false signatures for little more than one further pass. If
// most are false it would cost a pass for every level, so it may spend half of
// what testing each alone costs, and then tests the rest alone.
func (c *Checker) halve(singles []uint32) {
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
