package player

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// behind is a pace at block 500, with so many blocks waiting that each weigh 2.
func behind(lag uint64) Pace {
	return Pace{Tip: 500, Replayed: 500 - lag, Excess: 500 * game.FloorBlock, ExcessReplayed: (500 - lag) * game.FloorBlock, Sure: true}
}

func TestWhenAPlayerThatHasJustStartedBrakes(t *testing.T) {
	for name, c := range map[string]struct {
		lag    uint64
		change func(*Pace)
		want   bool
	}{
		"old high blocks on a quiet chain":       {100, func(*Pace) {}, false},
		"too few nodes say that it is quiet":     {100, func(p *Pace) { p.Sure = false }, true},
		"far behind under the floor":             {100, func(p *Pace) { p.Sure, p.ExcessReplayed = false, p.Excess }, false},
		"far behind, and a brake runs":           {20, func(p *Pace) { p.BrakedThrough = 510 }, true},
		"a stranger brakes under the floor":      {100, func(p *Pace) { p.BrakedThrough, p.ExcessReplayed = 510, p.Excess }, false}, // GM111
		"nearly caught up, and a brake runs":     {19, func(p *Pace) { p.BrakedThrough = 510 }, false},
		"a sum that the lag does not bear out":   {5, func(p *Pace) { p.Sure, p.Excess = false, 1<<60 }, false},
		"far behind, and a standby keeps up":     {100, func(p *Pace) { p.Sure, p.Standby = false, 490 }, false},
		"far behind, and the standby has ceased": {100, func(p *Pace) { p.Sure, p.Standby = false, 489 }, true},
	} {
		pace := behind(c.lag)
		c.change(&pace)
		brake := new(Braker).Step(game.DefaultParams(), pace)
		if require.Equal(t, c.want, brake != nil, name); c.want {
			require.EqualValues(t, 520, brake.Through, name)
		}
	}
}

func TestWhenAPlayerBrakesWhileHighBlocksCome(t *testing.T) {
	for name, c := range map[string]struct {
		lags []uint64
		want string // B for each look at which it brakes
	}{
		"it slips from keeping pace":     {[]uint64{0, 10, 19, 20, 25, 11, 10, 19}, "...BBB.."},
		"it starts behind, and gains":    {[]uint64{39, 39, 30, 20, 10, 0}, "......"},
		"it starts too far behind":       {[]uint64{40, 40, 20, 10}, ".BB."},
		"it starts behind, and loses":    {[]uint64{30, 39, 40}, "..B"},
		"it gains, and then loses a lot": {[]uint64{30, 10, 29, 30}, "...B"},
	} {
		var b Braker
		got := ""
		for i, lag := range c.lags {
			pace, more := behind(lag), uint64(i)*game.FloorBlock
			pace.Excess, pace.ExcessReplayed = pace.Excess+more, pace.ExcessReplayed+more
			got += map[bool]string{false: ".", true: "B"}[b.Step(game.DefaultParams(), pace) != nil]
		}
		require.Equal(t, c.want, got, name)
	}
}

func TestAPauseCountsAsAnOutageAndNotAsSlipping(t *testing.T) {
	for lag, want := range map[uint64]bool{38: false, 39: true} {
		var b Braker
		b.Step(game.DefaultParams(), Pace{Tip: 500 - lag, Replayed: 500 - lag})
		b.Step(game.DefaultParams(), behind(lag))
		next := behind(lag)
		next.Tip, next.Excess = next.Tip+1, next.Excess+game.FloorBlock
		require.Equal(t, want, b.Step(game.DefaultParams(), next) != nil, lag)
	}
}

func TestAStandbyExcusesOnlyArrearsThatAreBeingWorkedOff(t *testing.T) {
	// brakesAfter returns how many blocks pass before a player brakes beside a standby, or -1.
	brakesAfter := func(arrears func(block int) int) int {
		var b Braker
		for block := range 2000 {
			tip, lag := uint64(1000+block), uint64(max(arrears(block), 0)/2)
			pace := Pace{Tip: tip, Replayed: tip - lag, Excess: tip * game.FloorBlock, ExcessReplayed: (tip - lag) * game.FloorBlock}
			pace.Sure, pace.Standby = true, tip
			if b.Step(game.DefaultParams(), pace) != nil {
				return block
			}
		}
		return -1
	}
	require.Equal(t, -1, brakesAfter(func(block int) int { return 400 - block/3 }), "it gains")
	require.Equal(t, 157, brakesAfter(func(int) int { return 400 }), "it holds level")
	require.Equal(t, 40, brakesAfter(func(block int) int { return block }), "it is too slow")
}
