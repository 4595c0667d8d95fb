package spread

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// nodeTxs a second fill a node.
const nodeTxs = 1e6

type sender struct {
	load  float64 // in nodes
	order []int   // in which it tries them
	turn  int
}

func (s *sender) node() int { return s.order[s.turn%len(s.order)] }

// crowd returns senders that have some load in all, and that begin at one of four nodes.
func crowd(count int, load float64, first int) (senders []*sender) {
	for n := range count {
		order := rand.New(rand.NewPCG(uint64(n), 1)).Perm(4)
		senders = append(senders, &sender{load: load / float64(count), order: order, turn: slices.Index(order, first)})
	}
	return senders
}

// play runs four nodes for some rounds, and returns their last loads and how many moves were made.
func play(senders []*sender, rounds int) (loads []float64, moves int) {
	nodes := make([]*Spread, 4)
	for i := range nodes {
		nodes[i] = New(func() float64 { return 0 })
		nodes[i].secret, nodes[i].random = uint64(i), rand.New(rand.NewPCG(uint64(i), 2))
	}
	for range rounds {
		loads = make([]float64, len(nodes))
		for n, s := range senders {
			if nodes[s.node()].Served(fmt.Sprint(n, ":", s.turn), 0) {
				s.turn, moves = s.turn+1, moves+1
			}
			nodes[s.node()].Served(fmt.Sprint(n, ":", s.turn), int(s.load*nodeTxs))
			loads[s.node()] += s.load
		}
		for i, node := range nodes {
			node.Hear("sequencer", swamped-slices.Min(loads))
			node.draw(min(loads[i], swamped))
		}
	}
	return loads, moves
}

func TestABusyNodePassesClientsToIdleOnes(t *testing.T) {
	for _, count := range []int{24, 2000} {
		loads, moves := play(crowd(count, 2.4, 0), 10)
		require.Less(t, slices.Max(loads), 0.9, "of %d senders", count)
		require.Less(t, moves, count*3/2)
	}
}

func TestNobodyMovesWhileNoNodeIsBusyOrNoneHasRoom(t *testing.T) {
	for name, senders := range map[string][]*sender{
		"none is busy":     crowd(100, 0.7, 0),
		"all are":          slices.Concat(crowd(100, 1, 0), crowd(100, 0.9, 1), crowd(100, 0.9, 2), crowd(100, 1, 3)),
		"all are swamped":  slices.Concat(crowd(100, 5, 0), crowd(100, 2, 1), crowd(100, 2, 2), crowd(100, 1.4, 3)),
		"one fills a node": crowd(1, 1, 0),
	} {
		_, moves := play(senders, 20)
		require.Zero(t, moves, name)
	}
}

func TestAHeavySenderStaysAndItsNeighboursGo(t *testing.T) {
	heavy := crowd(1, 0.85, 0)
	loads, _ := play(slices.Concat(heavy, crowd(10, 0.4, 0), crowd(10, 0.4, 1), crowd(10, 0.4, 2), crowd(10, 0.4, 3)), 30)
	require.Zero(t, heavy[0].node())
	require.InDelta(t, 0.85, loads[0], 0.05)
}
