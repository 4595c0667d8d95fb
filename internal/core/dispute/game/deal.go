package game

// deal seats a list of stakes at tables, and returns their duels as pairs of
// places in the list (R4). The list runs root by root, and sizes has the stakes
// behind each root, the largest first. Place i sits at table i mod tables.
//
// It uses the fewest tables that give at most room duels, and at most each to one
// stake. If that would leave a table with no duel, it runs only the first duels.
func deal(sizes []int, room, each int) (duels [][2]int, tables int) {
	n := 0
	for _, size := range sizes {
		n += size
	}
	others := n - sizes[0]
	fits := func(tables int) bool { return ceilDiv(n, tables)-1 <= each && countDuels(sizes, n, tables) <= room }
	tables = min(others, n/2)
	if fits(tables) {
		for tables = ceilDiv(n, each+1); !fits(tables); {
			tables++
		}
	}
	room = min(room, each*others)
	place, end := 0, 0
	for _, size := range sizes {
		for end += size; place < end; place++ {
			first := place + ceilDiv(end-place, tables)*tables // the next at its table with another root
			for rival := first; rival < n; rival += tables {
				duels = append(duels, [2]int{place, rival})
				if len(duels) == room {
					return duels, tables
				}
			}
		}
	}
	return duels, tables
}

func countDuels(sizes []int, n, tables int) int {
	count := pairsSeated(n, tables)
	for _, size := range sizes {
		if size <= tables {
			break // no two of these, or of any later root, share a table
		}
		count -= pairsSeated(size, tables)
	}
	return count
}

// pairsSeated counts the pairs that share a table, among n stakes dealt in a row.
func pairsSeated(n, tables int) int {
	each, extra := n/tables, n%tables
	return tables*pairsOf(each) + extra*each
}
