package challenger

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// funds returns what the key may lock as one stake. The game takes one bond of it.
func (s *Scheduler) funds(state *ledger.State) uint64 {
	balance := state.Balance(genesis.Address(s.owner), genesis.BondAsset)
	return min(balance, cmp.Or(s.limit, balance))
}

// shortOfNextBond says why the key could not stake after a decree that is pending, or the notice of a move, if it could not.
func (s *Scheduler) shortOfNextBond(state *ledger.State) string {
	next, pending := state.Amendment()
	hold, held := state.Hold()
	if hold.Amendment != nil {
		next, pending = *hold.Amendment, true
		next.Height = max(state.BackingFrom(), state.Height())
	}
	if from := state.BackingFrom(); state.Height() < from && !held {
		next = ledger.Amendment{Height: from, Terms: state.Terms()}
	} else if !pending || next.Game == state.Game().Params() {
		return ""
	}
	wealth := state.AfterSwitch(genesis.Address(s.owner))
	return s.shortOf(state, next.Game.MinBond, wealth, fmt.Sprintf("this node will not be able to back the true roots after block %d", next.Height))
}

// lacksNextImage says so if an upgrade will stop this build.
func lacksNextImage(state *ledger.State) string {
	if hold, on := state.Hold(); on && state.CheckImage() != nil {
		return fmt.Sprintf("this node defends no batch after %d, and will stop once that is final: install the release that has image %s", hold.Through, state.Image().Short())
	}
	next, pending := state.Upgrade()
	if !pending || state.HasImage(next.Image) {
		return ""
	}
	return fmt.Sprintf("this node will check and defend nothing after block %d: install the release that has image %s", next.Height, next.Image.Short())
}

// shortOf explains why wealth does not buy a bond, if it does not.
func (s *Scheduler) shortOf(state *ledger.State, bond, wealth uint64, what string) string {
	asset := state.Genesis().Assets[genesis.BondAsset]
	money := func(units uint64) string {
		value, _ := new(big.Rat).SetString(fmt.Sprintf("%de-%d", units, asset.Decimals)) // always a number
		return value.FloatString(int(asset.Decimals)) + " " + asset.Symbol
	}
	if s.limit != 0 && s.limit < bond {
		return fmt.Sprintf("%s: a bond is %s (%d units), and its `stake` setting allows %s", what, money(bond), bond, money(s.limit))
	} else if wealth < bond {
		return fmt.Sprintf("%s: a bond is %s, and its key %s has %s", what, money(bond), genesis.Address(s.owner).Checksummed(), money(wealth))
	}
	return ""
}

// backing returns the backing that is due, if one is, and notes what keeps the key from backing.
func (s *Scheduler) backing(b Block) *game.Back {
	if s.fuse.blown {
		s.trouble = "a step proof beat this node, so its replay and the ledger's machine disagree; " +
			"it will lock no more stakes until it is restarted"
		return nil
	}
	g := b.State.Game()
	funds := s.funds(b.State)
	backing, err := player.Backing(g, s.owner, funds, b.backable)
	const cannot = "this node cannot back the true roots"
	if errors.Is(err, player.ErrUnfunded) {
		s.trouble = s.shortOf(b.State, g.Params().MinBond, funds, cannot)
		return nil
	} else if err != nil {
		s.trouble = cannot + ": " + err.Error()
		return nil
	}
	s.trouble = ""
	if g.Crowded() && outpaced(b) {
		return nil
	}
	if backing != nil && b.MayBack != nil && backing.Tag == player.NextTag(g, s.owner) {
		backing.Tag = player.NextLentTag(g, s.owner)
	}
	return player.AtTip(g, backing, b.backable, b.Tip)
}

// releases returns the stakes to take back. While the key could lock a new stake, they wait until it has. A new
// stake's tag follows from the old ones', so a backing on its way and one signed after a release would lock two bonds.
func (s *Scheduler) releases(b Block) []*game.Release {
	g := b.State.Game()
	if _, staked := player.Current(g, s.owner); !staked && s.trouble == "" && s.funds(b.State) >= g.Params().MinBond {
		return nil
	}
	return player.Releases(g, s.owner)
}

// backable returns the node's root of a batch that is final, or that it may back.
func (b Block) backable(batch uint64) (merkle.Hash, bool) {
	if b.MayBack != nil && batch > b.State.Final().Batch && !b.MayBack(batch) {
		return merkle.Hash{}, false
	}
	return b.Roots(batch)
}

// outpaced reports whether the node lacks a root that it is too late to defend. In a crowd it
// then signs no backing. Another machine with its key may have a longer one waiting, and a faulty
// proposer could land each short one in its place, which sends the stake to the back of the queue.
func outpaced(b Block) bool {
	g, lacksFrom := b.State.Game(), b.State.Height()
	for number := g.Next(); number <= g.LastOpen(); number = g.After(number) {
		if _, replayed := b.Roots(number); !replayed {
			batch, _ := b.State.Batch(number)
			lacksFrom = batch.Height
			break
		}
	}
	return lacksFrom+g.Params().Window <= b.Tip+game.Reaction
}

// fuse keeps a damaged node from losing one bond after another. A sound node
// never loses to a step proof. But its key may have, in an earlier life whose
// blocks it replays. So only a duel in which it made all its side's moves counts.
type fuse struct {
	made  map[game.DuelID]int // landed moves that are the ones that this node worked out
	blown bool
}

func (f *fuse) ended(e game.DuelEnded, owner game.Key) {
	made := f.made[e.Duel.ID]
	delete(f.made, e.Duel.ID)
	for i, side := range e.Duel.Sides {
		// Side i moves at depths i, i+2 and so on, through the proof's.
		if e.Reason == game.ByProof && side.Stake == e.Loser && side.Owner == owner && made == (e.Duel.Depth-i)/2+1 {
			f.blown = true
		}
	}
}
