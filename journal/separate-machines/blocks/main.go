// Command blocks reads a running chain back from its signed blocks. It prints a
// line for each block, each decided batch and each key that has staked.
//
//	go run ./journal/separate-machines/blocks CLUSTER_FOLDER
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/user/network"
)

// player is what one key did in the game.
type player struct {
	moves, outByClock, outOtherwise, removed int
	wait, clock, forfeited                   uint64
}

type players map[game.Key]*player

func (all players) of(key game.Key) *player {
	if all[key] == nil {
		all[key] = &player{}
	}
	return all[key]
}

func (all players) moved(key game.Key, waited, used uint64) {
	p := all.of(key)
	p.moves, p.wait, p.clock = p.moves+1, max(p.wait, waited), max(p.clock, used)
}

func (all players) take(event game.Event, height uint64) {
	switch e := event.(type) {
	case game.Locked:
		all.of(e.Stake.Owner)
	case game.Split:
		all.moved(e.Duel.Splitter().Owner, e.Waited, e.Duel.Splitter().Used)
	case game.Stepped:
		all.moved(e.Duel.Mover().Owner, e.Waited, e.Duel.Mover().Used+e.Waited)
	case game.Out:
		if p := all.of(e.Stake.Owner); e.Stake.Out == game.ByClock {
			p.outByClock++
		} else {
			p.outOtherwise++
		}
	case game.Removed:
		all.of(e.Owner).removed++
	case game.Forfeited:
		all.of(e.Stake.Owner).forfeited += e.Stake.Amount
	case game.Finalized:
		fmt.Printf("final batch=%d opened=%d at=%d by_rank=%v\n", e.Batch, e.Opened, height, e.ByRank)
	}
}

func (all players) print(s *ledger.State) {
	for key, p := range all {
		var staked uint64
		for _, stake := range s.Game().StakesOf(key) {
			if !stake.Forfeited {
				staked += stake.Amount
			}
		}
		fmt.Printf("player key=%s free=%d staked=%d %+v\n", key, s.Balance(genesis.Address(key), genesis.BondAsset), staked, *p)
	}
}

var errAtTip = errors.New("at the tip")

func run(ctx context.Context, folder string) error {
	n, err := network.Load(folder)
	if err != nil {
		return err
	}
	up, err := ledgerclient.New(n.Genesis, n.Ledger)
	if err != nil {
		return err
	}
	defer up.Close()
	s, err := ledger.New(n.Genesis)
	if err != nil {
		return err
	}
	up.Statuses(ctx)
	tip, all, posted := up.Tip().Height, players{}, uint64(0)
	err = up.FollowState(ctx, s, func(b ledgerclient.Block, e *ledger.Effects) error {
		fmt.Printf("block height=%d time=%d round=%d bytes=%d slots=%d posted=%d game_slots=%d duels=%d\n", b.Height, b.Time.UnixMilli(),
			b.Record.Commit.Round, len(b.Record.Body), len(b.Txs), s.Posted()-posted, e.Lanes[ledger.GameLane].Slots, s.Game().Counts().Duels)
		for _, event := range e.Game {
			all.take(event, b.Height)
		}
		if posted = s.Posted(); b.Height >= tip {
			return errAtTip
		}
		return nil
	})
	if !errors.Is(err, errAtTip) {
		return err
	}
	all.print(s)
	return nil
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give the cluster's folder")
	}
	if err := run(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}
