// Package defence plays the challenger's scheduler against the real ledger, with no clock, socket or file.
//
// Package gamesim tests the game's rules with an ideal player. This tests the
// player that ships: it follows signed blocks late, takes time over its moves,
// crashes, comes back with an old or empty disk, and shares its key with a second
// machine. Liars attack it, two validators in seven censor it, and pools forget.
//
// A seed decides all of that, so it replays a failure. Within the game's
// assumptions, no false root may be final and no honest key may lose a cent.
package defence

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/gamesim"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/sys/home"
)

const (
	validators, censors = 7, 2
	window, batchBlocks = 60, 4
	bond                = 1000
	honestFunds         = 3 * bond
	clock               = 40
)

var toy = gamesim.Toy{Real: 1 << 40}

// Scenario is one run.
type Scenario struct {
	Seed    uint64
	Batches int // of data
	Attack  cast.Attack
	// Keys lists the honest keys, each as the machines that play with it.
	Keys [][]Machine
}

// Machine is what goes wrong with one honest node.
type Machine struct {
	// It is down from this block, for this long. 0 blocks is a restart.
	CrashesAt, Outage uint64
	EmptyDisk         bool   // it comes back with no checkpoint
	Lag               uint64 // blocks that each step of its work takes, beyond what the game allows for
	// Damaged makes its replay wrong until its crash.
	Damaged bool
}

// Random returns a scenario within the game's assumptions: each key has one
// machine that keeps pace, and is down for no longer than the clock's spare.
func Random(seed uint64) Scenario {
	r := rand.New(rand.NewPCG(seed, 0))
	s := Scenario{Seed: seed, Batches: 1 + r.IntN(3)}
	styles := []cast.Style{cast.Prompt, cast.Silent, cast.Slow, cast.Stall, cast.Jam, cast.Ambush, cast.Throw, cast.Copy, cast.Wild}
	r.Shuffle(len(styles), func(i, j int) { styles[i], styles[j] = styles[j], styles[i] })
	s.Attack = cast.Attack{
		Count: 1 + r.IntN(5), Styles: styles[:1+r.IntN(3)], Arrival: cast.Arrivals()[r.IntN(len(cast.Arrivals()))],
		Batches: 1 + r.IntN(s.Batches), Spread: r.IntN(2) == 0,
	}
	if r.IntN(8) == 0 {
		s.Attack.Count, s.Attack.Styles = 24, append(slices.Repeat([]cast.Style{cast.Crowd}, 11), styles[0])
	}
	for range 1 + r.IntN(4)/3 {
		sound := Machine{CrashesAt: 1 + r.Uint64N(busyBlocks), Outage: r.Uint64N(s.spare() + 1), EmptyDisk: r.IntN(2) == 0}
		machines := []Machine{sound}
		if r.IntN(3) == 0 {
			// Its twin may be as slow, and as long away, as it likes.
			machines = append(machines, Machine{
				CrashesAt: 1 + r.Uint64N(busyBlocks), Outage: r.Uint64N(4 * window), Lag: r.Uint64N(2) * r.Uint64N(window),
			})
		}
		s.Keys = append(s.Keys, machines)
	}
	return s
}

// busyBlocks is about how long there is something to miss.
const busyBlocks = 3 * window / 2

// spare is the longest outage that cannot lose a duel, less the blocks that a node takes to start.
func (s Scenario) spare() uint64 {
	g := s.genesis()
	return g.Game.Clock - g.Game.ClockNeeded(g.Ledger()) - game.Reaction
}

func keyOf(role string, n int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, role, n))
	return ed25519.NewKeyFromSeed(seed[:])
}

func addressOf(key ed25519.PrivateKey) genesis.Address {
	return genesis.Address(key.Public().(ed25519.PublicKey))
}

var (
	operatorKey, gangKey = keyOf("operator", 0), keyOf("gang", 0)
	validatorKeys        = func() (keys []ed25519.PrivateKey) {
		for i := range validators {
			keys = append(keys, keyOf("validator", i))
		}
		return keys
	}()
	toyImage = merkle.Hash{1}
)

func (s Scenario) genesis() *genesis.Genesis {
	g := home.NewGenesis()
	g.Nonce, g.Created, g.Image, g.Operator = merkle.Hash{}, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), toyImage, addressOf(operatorKey)
	for _, key := range validatorKeys {
		g.Validators = append(g.Validators, addressOf(key))
	}
	g.Assets = []genesis.Asset{{Symbol: "USD", Supply: genesis.MaxSupply}}
	g.Opening = genesis.Opening{Root: toy.Root(0), Hash: merkle.Hash{2}, Totals: []uint64{0}}
	g.Balances = []genesis.Balance{{Address: addressOf(gangKey), Amount: (2*s.Attack.Bonds() + 1) * bond}}
	for i := range s.Keys {
		g.Balances = append(g.Balances, genesis.Balance{Address: addressOf(keyOf("honest", i)), Amount: honestFunds})
	}
	g.Limits.BatchBlocks, g.Limits.InboxBlocks = batchBlocks, window/2
	g.Game.Window, g.Game.MinBond, g.Limits.Floor = window, bond, genesis.Floor{}
	g.UseOpenGame()
	// Tables are small, so that a few liars take several rounds.
	g.Game.Clock, g.Game.Tables.Seats, g.Game.Tables.Duels, g.Game.Tables.SideDuels = clock, 4, 4, 1
	if slices.Contains(s.Attack.Styles, cast.Crowd) { // so that a few stakes make one
		g.Game.Tables.Stakes, g.Game.Tables.Backings = 64, 2
	}
	return g
}
